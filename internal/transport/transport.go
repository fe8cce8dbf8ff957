// Package transport carries messages between processes over mutual TLS, and
// measures which nodes are up and which are slow.
//
// A message is written at most once, so it is never delivered twice. Each peer
// has one queue, all of which is written as a batch; when a connection breaks,
// stays silent or cannot be made, the queue is dropped. Readers and writers are tasks of the
// process's loop. So a hop wakes no thread, and a batch has all that the tasks before its writer have sent.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// Options configures a Transport. Callbacks may run concurrently for different
// peers, may call Send and UpFor, and must not block.
type Options struct {
	// Name is this process's name, as in its certificate.
	Name string
	TLS  *tls.Config
	// Address returns a node's host and port, or "" for any other name.
	Address func(node string) string
	// Watermark returns how far this node's disk has come. It is nil in a gateway.
	Watermark func() *pb.Watermark
	// Report returns what this node says of its own health, apart from what the transport measures. It may be nil, and must not call the transport.
	Report func() health.Report
	// Receive is given each message, in the order of its connection.
	Receive func(from protocol.Peer, m *pb.Message)
	// Flush, if set, is called before the first message of a connection. It returns once every message that
	// Receive was given has been handled. Unlike the others, it may wait for that.
	Flush func()
	// Changed, if set, is told when a node, this one included, goes up or down.
	Changed func(node string, up bool)
	// Slowed, if set, is told when a node that is up turns slow or overdue.
	Slowed func(node string)
	// Doubled, if set, is told the count of a node that has doubled once more than this one.
	Doubled func(doublings uint32)
	// Heard, if set, is given a node's watermark before the messages that came with it, and whether it is the first of its connection.
	Heard func(node string, watermark *pb.Watermark, first bool)
	// Versions is protocol.WireVersions unless set.
	Versions protocol.Versions
	// Level, if set, returns the cluster's level.
	Level func() uint32
	// Doublings is how often a node has doubled its groups. It talks to no node that differs in that.
	Doublings uint32
	// Health is health.Defaults unless set.
	Health health.Settings
	Log    *slog.Logger
}

// Transport is one process's connections to the others.
type Transport struct {
	opts    Options
	started time.Time
	peers   sync.Map // Name to *peer. Never shrinks: the cluster bounds it.
	self    *peer
	monitor *health.Monitor
	// count is the number of peers.
	count atomic.Int64
	// news wakes announce.
	news      chan struct{}
	heartbeat heartbeat
	// absent is how many peers the last tick was redialling.
	absent atomic.Int64
	// handshakes has an item for each dial whose turn it is.
	handshakes chan struct{}

	ctx  context.Context
	stop context.CancelFunc
	// gate keeps goroutines from starting once Close waits for them.
	gate    sync.Mutex
	running sync.WaitGroup
}

// New returns a transport that is not serving and has no connections yet.
func New(opts Options) *Transport {
	opts.Log = cmp.Or(opts.Log, slog.Default())
	opts.Versions = cmp.Or(opts.Versions, protocol.WireVersions())
	opts.Health = cmp.Or(opts.Health, health.Defaults())
	t := &Transport{opts: opts, started: time.Now(), monitor: health.New(opts.Health), news: make(chan struct{}, 1)}
	t.monitor.OwnBusy = loop.Busy
	t.handshakes = make(chan struct{}, handshakesPerCore*runtime.GOMAXPROCS(0))
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.self = t.peer(opts.Name)
	t.self.pings.liveness = health.Answering
	t.startHeartbeat()
	t.startTask(t.deliverToSelf)
	t.spawn(t.announce)
	return t
}

// Send queues m for a process, which may be this one. It may be lost. Send neither blocks nor calls back.
func (t *Transport) Send(to string, m *pb.Message) { t.peer(to).send(m) }

// UpFor returns how long node has been serving and answering without a break,
// or zero. It dials a node that is not connected, and neither blocks nor calls back.
func (t *Transport) UpFor(node string) time.Duration {
	p := t.peer(node)
	since := p.upSince.Load()
	if since == 0 {
		p.seek()
		return 0
	}
	return max(t.now()-time.Duration(since), 1)
}

// DiskOf returns the disk that node last named, and how long that had been taking over a durable write.
func (t *Transport) DiskOf(node string) (id uint64, syncDelay time.Duration) {
	return t.HeardOf(node).GetDisk(), t.monitor.SyncDelay(node)
}

// Disk returns the id of the disk from which node was last heard, or zero.
func (t *Transport) Disk(node string) uint64 { return t.HeardOf(node).GetDisk() }

// HeardOf returns the watermark that node last sent, or nil.
func (t *Transport) HeardOf(node string) *pb.Watermark { return t.peer(node).watermark.Load() }

// Health returns how well node has been answering. Like UpFor, it dials.
func (t *Transport) Health(node string) protocol.Health {
	switch {
	case t.UpFor(node) == 0:
		return protocol.Down
	case node != t.opts.Name:
		return t.monitor.Health(t.now(), node)
	case t.monitor.CutOff():
		return protocol.Overdue
	case t.report().Repairing:
		return protocol.Recovering
	default:
		return protocol.Steady
	}
}

// Ping has node show that it is there, unless it just has.
func (t *Transport) Ping(node string) {
	if p := t.peer(node); p != t.self {
		p.mu.Lock()
		defer p.mu.Unlock()
		if now := t.now(); now-p.pings.answeredAt >= health.Tick {
			p.doubt(now)
		}
	}
}

// Backlog returns how long work waits for a thread on node. A report fades, so that an old one holds nothing back.
func (t *Transport) Backlog(node string) time.Duration {
	if p := t.peer(node); p != t.self {
		return max(time.Duration(p.clearsAt.Load())-t.now(), 0)
	}
	return loop.Backlog()
}

// RoundTrip returns how long a slow round trip to the median node takes.
func (t *Transport) RoundTrip() time.Duration { return t.monitor.RoundTrip() }

// SetServing says whether others should count this node as up. Messages flow either way.
func (t *Transport) SetServing(serving bool) {
	t.self.mu.Lock()
	if serving != (t.self.serving.Load() != 0) {
		var spell uint64
		if serving {
			spell = uint64(t.now())
		}
		t.self.serving.Store(spell)
		t.self.updateUp()
	}
	t.self.mu.Unlock()
	for p := range t.others {
		p.mu.Lock()
		p.flush(true)
		p.mu.Unlock()
	}
}

// Close gives queued messages a moment to leave, ends every connection and
// waits for callbacks to return.
func (t *Transport) Close() {
	t.gate.Lock()
	t.stop()
	t.gate.Unlock()
	t.self.queued.Set()
	t.running.Wait()
}

func (t *Transport) peer(name string) *peer {
	p, ok := t.peers.Load(name)
	if !ok {
		p, ok = t.peers.LoadOrStore(name, newPeer(t, name))
		if !ok {
			t.count.Add(1)
		}
	}
	return p.(*peer)
}

func (t *Transport) all(yield func(*peer) bool) {
	t.peers.Range(func(_, p any) bool { return yield(p.(*peer)) })
}

func (t *Transport) others(yield func(*peer) bool) {
	t.all(func(p *peer) bool { return p == t.self || yield(p) })
}

// now reads a monotonic clock that starts far enough from zero for zero to mean long ago.
func (t *Transport) now() time.Duration { return time.Since(t.started) + time.Hour }

// watermark returns nil in a gateway.
func (t *Transport) watermark() *pb.Watermark {
	if t.opts.Watermark == nil {
		return nil
	}
	return t.opts.Watermark()
}

func (t *Transport) report() (r health.Report) {
	if t.opts.Report != nil {
		r = t.opts.Report()
	}
	return r
}

// enter counts something that Close waits for, unless it is too late.
func (t *Transport) enter() bool {
	t.gate.Lock()
	defer t.gate.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Add(1)
	return true
}

// spawn runs fn on a goroutine that Close waits for, unless it is too late.
func (t *Transport) spawn(fn func()) bool {
	if !t.enter() {
		return false
	}
	go func() {
		defer t.running.Done()
		fn()
	}()
	return true
}

// startTask is spawn for a task.
func (t *Transport) startTask(fn func()) bool {
	if !t.enter() {
		return false
	}
	loop.Go(func() {
		defer t.running.Done()
		fn()
	})
	return true
}

func (t *Transport) deliverToSelf() {
	var batch []queued
	for t.self.queued.Wait(); t.ctx.Err() == nil; t.self.queued.Wait() {
		t.self.mu.Lock()
		batch = t.self.take(batch)
		t.self.mu.Unlock()
		from := protocol.Peer{Node: t.opts.Name, Disk: t.watermark().GetDisk()}
		for _, q := range batch {
			t.opts.Receive(from, q.message)
		}
		t.self.sent(batch)
		clear(batch)
	}
}

// announce calls Changed and Slowed, in order and under no lock. If it falls behind it
// skips flaps, but never hides that there was one.
func (t *Transport) announce() {
	for t.wait(t.news) {
		for p := range t.all {
			flips := p.flips.Load()
			for flips-p.announced > 2 {
				p.announced += 2
			}
			for p.announced < flips {
				p.announced++
				if t.opts.Changed != nil {
					t.opts.Changed(p.name, p.announced%2 == 1)
				}
			}
			if p.slowed.Load() && p.slowed.Swap(false) && t.opts.Slowed != nil {
				t.opts.Slowed(p.name)
			}
		}
	}
}

// wait returns true when c is signalled and false when the transport closes.
func (t *Transport) wait(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-t.ctx.Done():
		return false
	}
}
