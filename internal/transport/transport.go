// Package transport carries messages between processes over mutual TLS, and
// guesses which nodes are up.
//
// A message is written at most once, so it is never delivered twice. Each peer
// has one queue and one goroutine that writes all of it as a batch; when a
// connection breaks or cannot be made, the queue is dropped. Messages are
// delivered on the goroutine that reads them, so a hop costs one hand-off.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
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
	// Receive is given each message, in the order of its connection.
	Receive func(from protocol.Peer, m *pb.Message)
	// Changed, if set, is told when a node, this one included, goes up or down.
	Changed func(node string, up bool)
	// Heard, if set, is given a node's watermark before the messages that came with it.
	Heard func(node string, watermark *pb.Watermark)
	// Versions is protocol.WireVersions unless set.
	Versions protocol.Versions
	Log      *slog.Logger
}

// Transport is one process's connections to the others.
type Transport struct {
	opts    Options
	started time.Time
	peers   sync.Map // Name to *peer. Never shrinks: the cluster bounds it.
	self    *peer
	// count is the number of peers.
	count atomic.Int64
	// rouse wakes the heartbeat from an idle sleep, and news wakes announce.
	rouse, news chan struct{}
	// roused holds the pairs that the heartbeat has yet to take up.
	rousing sync.Mutex
	roused  []*peer
	// absent is how many peers the last tick was redialling.
	absent atomic.Int64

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
	t := &Transport{opts: opts, started: time.Now(), rouse: make(chan struct{}, 1), news: make(chan struct{}, 1)}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.self = t.peer(opts.Name)
	t.self.answering = true
	t.spawn(t.deliverToSelf)
	t.spawn(t.heartbeat)
	t.spawn(t.announce)
	return t
}

// Send queues m for a process, which may be this one. It may be lost. Send
// neither blocks nor calls back.
func (t *Transport) Send(to string, m *pb.Message) {
	p := t.peer(to)
	if p.enqueue(m); protocol.AwaitsAnswer(m) {
		p.want()
	} else {
		p.use() // Nothing comes back for it, so a ping and its answer would always follow.
	}
}

// UpFor returns how long node has been serving and answering without a break,
// or zero. It dials a node that is not connected, and neither blocks nor calls back.
func (t *Transport) UpFor(node string) time.Duration {
	p := t.peer(node)
	p.want()
	since := p.upSince.Load()
	if since == 0 {
		return 0
	}
	return max(t.now()-time.Duration(since), 1)
}

// SetServing says whether others should count this node as up. Messages flow either way.
func (t *Transport) SetServing(serving bool) {
	t.self.mu.Lock()
	if serving != (t.self.serving.Load() != 0) {
		var spell uint64
		if serving {
			spell = uint64(t.now())
		}
		t.self.serving.Store(spell)
		t.self.judge()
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
	t.running.Wait()
}

func (t *Transport) peer(name string) *peer {
	p, ok := t.peers.Load(name)
	if !ok {
		if p, ok = t.peers.LoadOrStore(name, newPeer(t, name)); !ok {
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

// spawn runs fn on a goroutine that Close waits for, unless it is too late.
func (t *Transport) spawn(fn func()) bool {
	t.gate.Lock()
	defer t.gate.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Go(fn)
	return true
}

func (t *Transport) deliverToSelf() {
	var batch []queued
	for t.wait(t.self.loop) {
		t.self.mu.Lock()
		batch = t.self.take(batch)
		t.self.mu.Unlock()
		from := protocol.Peer{Node: t.opts.Name, Disk: t.watermark().GetDisk()}
		for _, q := range batch {
			t.opts.Receive(from, q.message)
		}
		clear(batch)
	}
}

// announce calls Changed, in order and under no lock. If it falls behind it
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
