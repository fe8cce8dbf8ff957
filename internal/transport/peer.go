package transport

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const (
	// MaxMessageBytes is the size of the largest message. A larger one is dropped.
	MaxMessageBytes = 256 << 20
	// leastQueueBytes holds a few of the largest ordinary messages, however small the memory budget is.
	leastQueueBytes = 24 << 20
	// A message of over slowMessageBytes may still be on its way when its asker repeats it.
	slowMessageBytes = 2 << 20
	// messageOverheadBytes is about what a message holds in memory beyond its encoding.
	messageOverheadBytes = 256
	// rideFor is how long a message that nobody waits for may wait for others to travel with.
	rideFor = 3 * time.Millisecond
	// In a flood, all but the quiet repositories' may wait for floodRide. That is well under rideFor, so the pair still counts as busy.
	floodRide = rideFor / 2
)

// maxQueueBytes bounds a peer's queue, apart from the messages of over half that, which may have MaxMessageBytes together.
func maxQueueBytes() int { return max(int(memory.SendQueues.Bytes()), leastQueueBytes) }

type queued struct {
	message *pb.Message
	size    int
	// quiet has quietMark follow the message, which is shared and must not be changed. Size does not count that.
	quiet bool
}

// mayWait returns how long q may wait for others to travel with.
func (q queued) mayWait(inFlood bool) time.Duration {
	switch {
	case protocol.MayRide(q.message):
		return rideFor
	case inFlood && !q.quiet && !q.message.Quiet:
		return floodRide
	default:
		return 0
	}
}

// repeats reports whether q is the same question, or the same answer, as an earlier message.
func (q queued) repeats(earlier queued) bool {
	a, b := q.message, earlier.message
	return q.size == earlier.size && a.Id == b.Id && a.From == b.From && a.To == b.To && reflect.TypeOf(a.Body) == reflect.TypeOf(b.Body)
}

// peer is all that this process knows of another, or of itself.
type peer struct {
	t    *Transport
	name string
	// queued is set when the queue to this process itself has messages.
	queued loop.Signal

	// slowed says that Slowed has yet to be told of the peer.
	slowed atomic.Bool
	// watched says that the heartbeat has the pair on its list.
	watched atomic.Bool
	// watermark is the latest that the peer has sent.
	watermark atomic.Pointer[pb.Watermark]
	// upSince is zero while the peer is down. Flips counts its changes, so is odd while it is up.
	upSince atomic.Int64
	flips   atomic.Uint64
	// announced is how many flips Changed was told of. Only announce uses it.
	announced uint64
	// serving names the peer's present spell of serving, or is zero. Written under mu.
	serving atomic.Uint64
	// heard rises whenever this process takes in something of the peer's. The
	// peer sees it rise, and so knows that both directions work.
	heard atomic.Uint64
	// clearsAt is when the backlog that the peer last reported will have run, if nothing is added.
	clearsAt atomic.Int64

	// delivering is held while one of the peer's messages is delivered.
	delivering sync.Mutex

	mu         sync.Mutex
	queue      []queued
	queueBytes int
	largeBytes int
	// unsent has the slow messages that are queued or being written.
	unsent []queued
	// overflowed says that messages were dropped since the queue was last emptied.
	overflowed bool
	// dueAt, unless zero, is since when a batch is to be written, even an empty one. Ping says that it asks for one back.
	dueAt time.Duration
	ping  bool
	// batchGap is the mean time between batches, of which the last became due at batchAt.
	batchGap, batchAt time.Duration
	// rider is set for ridesUntil, unless that is zero. It makes a batch due for messages that have waited for one in vain.
	rider      *loop.Timer
	ridesUntil time.Duration
	// usedAt is when this process last had a use for the peer.
	usedAt time.Duration

	// conns has two items if both sides dialled at once. Only the first is written to.
	conns []*conn
	// session changes whenever this side gives up on its connections, so that
	// the other side, when dialled anew, knows that the old ones are dead.
	session uint64
	dialer  dialer
	pings   pings
	outage  outage
	// late is set for when a request that awaits its answer puts the pair in doubt.
	late *loop.Timer
	// told is what the last batch said of this node.
	told health.Trouble
	// liveness is what the monitor was last told: that of pings, unless the peer is not serving or has lost messages.
	liveness health.Liveness
	// verdict is the monitor's last. It outlasts connections.
	verdict health.Verdict
}

func newPeer(t *Transport, name string) *peer {
	p := &peer{
		t: t, name: name, session: rand.Uint64(), batchGap: 8 * rideFor,
		verdict: health.Verdict{Slow: protocol.Steady, PingAfter: health.SlowTick, OverdueAfter: t.opts.Health.DownAfter, DownAfter: t.opts.Health.DownAfter},
	}
	p.rider = loop.NewTimer(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.flush(false)
	})
	p.late = loop.NewTimer(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.conns) > 0 && p.pings.awaitedAt != 0 {
			p.doubt(t.now())
		}
	})
	return p
}

// seek dials the peer if need be.
func (p *peer) seek() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.use(p.t.now())
}

func (p *peer) send(m *pb.Message) {
	size := m.SizeVT()
	q := queued{m, size, tellsOfLoad(m) && loop.IsQuiet(m.Repo)}
	if q.length() > MaxMessageBytes {
		p.t.opts.Log.Error("dropped a message that is too large", "peer", p.name, "repo", m.Repo, "bytes", size)
		dropped.WithLabelValues("too_large").Inc()
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.inOutage():
		droppedInOutage.Inc()
		return
	case size > slowMessageBytes && slices.ContainsFunc(p.unsent, q.repeats):
		// The copies would hold up all else and fill the queue, which takes the peer down and has everything start again.
		return
	case size > maxQueueBytes()/2 && p.largeBytes+size <= MaxMessageBytes:
		p.largeBytes += size
	case p.queueBytes+size > maxQueueBytes():
		dropped.WithLabelValues("overflow").Inc()
		p.overflowed = true
		p.updateUp()
		return
	default:
		p.queueBytes += size + messageOverheadBytes
	}
	p.queue = append(p.queue, q)
	if size > slowMessageBytes && m.Id != 0 {
		p.unsent = append(p.unsent, q)
	}
	if p == p.t.self {
		p.queued.Set()
		return
	}
	now := p.t.now()
	p.use(now)
	// Where batches are rare, the timer would wake this process as well, and save nothing.
	if wait := q.mayWait(loop.InFlood()); wait > 0 && p.dueAt == 0 && p.batchGap < rideFor {
		p.rideUntil(now, now+wait)
	} else {
		p.flush(false)
	}
	if protocol.AwaitsAnswer(m) {
		p.await(now)
	}
}

// sent follows the writing of a batch, whether or not that worked.
func (p *peer) sent(batch []queued) {
	for _, q := range batch {
		if q.size > slowMessageBytes {
			p.mu.Lock()
			p.unsent = slices.DeleteFunc(p.unsent, func(other queued) bool { return other == q })
			p.mu.Unlock()
		}
	}
}

// The methods below need mu.

// use dials the peer if it is not connected, and has the heartbeat go on with that for a while.
func (p *peer) use(now time.Duration) {
	p.usedAt = now
	switch {
	case len(p.conns) > 0 || p == p.t.self:
	case p.willCall():
		p.dialAfter(p.longRedialGap()) // A firewall refuses too.
	default:
		p.dialAfter(p.redialGap())
		p.watch()
	}
}

// rideUntil has a batch become due by then at the latest.
func (p *peer) rideUntil(now, until time.Duration) {
	if p.ridesUntil == 0 || until < p.ridesUntil {
		p.ridesUntil = until
		p.rider.Reset(until - now)
	}
}

// flush has the writer send a batch, if there is a connection.
func (p *peer) flush(ping bool) {
	if p.ridesUntil != 0 {
		p.ridesUntil = 0
		p.rider.Stop()
	}
	if len(p.conns) == 0 {
		return
	}
	if p.dueAt == 0 {
		p.dueAt = p.t.now()
		p.batchGap, p.batchAt = p.batchGap+(min(p.dueAt-p.batchAt, 8*rideFor)-p.batchGap)/8, p.dueAt
		p.conns[0].due.Set()
	}
	p.ping = p.ping || ping
}

// take empties the queue, and lets it reuse spare.
func (p *peer) take(spare []queued) []queued {
	batch := p.queue
	p.queue, p.queueBytes, p.largeBytes = spare[:0], 0, 0
	if p.overflowed {
		p.overflowed = false
		p.updateUp()
	}
	return batch
}

// updateUp brings upSince and the monitor in line with what is known.
func (p *peer) updateUp() {
	liveness := p.pings.liveness
	if p.serving.Load() == 0 || p.overflowed {
		liveness = health.Down
	}
	if liveness == p.liveness {
		return
	}
	wasDown := p.liveness == health.Down
	p.liveness = liveness
	if p != p.t.self {
		p.noteLiveness(p.t.now())
	}
	switch {
	case liveness == health.Down:
		p.upSince.Store(0)
		downs.Inc()
	case wasDown:
		p.upSince.Store(int64(p.t.now()))
	case liveness == health.Overdue:
		overdues.Inc()
		p.announceSlow()
		return
	default:
		return
	}
	p.flips.Add(1)
	wake.Signal(p.t.news)
}

func (p *peer) announceSlow() {
	p.slowed.Store(true)
	wake.Signal(p.t.news)
}

var errReplaced = errors.New("the peer connected anew")

// attach starts to use c.
func (p *peer) attach(c *conn) {
	if slices.ContainsFunc(p.conns, func(old *conn) bool { return old.session != c.session || old.dialled == c.dialled }) {
		p.disconnect(errReplaced)
	}
	if !c.start() {
		c.socket.Close()
		return
	}
	p.conns = append(p.conns, c)
	p.dialer.failures, p.dialer.refusals = 0, 0
	p.heard.Add(1)
	p.doubt(p.t.now())
	p.flush(true)
}

// giveUp disconnects because of a failure on this side of the connection.
func (p *peer) giveUp(why error) {
	p.disconnect(why)
	p.session = rand.Uint64()
}

// disconnect closes the connections, and drops what was queued for them.
func (p *peer) disconnect(why error) {
	if len(p.conns) > 0 && p.t.ctx.Err() == nil {
		p.t.opts.Log.Info("connection ended", "peer", p.name, "reason", why)
	}
	for _, c := range p.conns {
		c.socket.Close()
		c.due.Set()
	}
	p.conns, p.dueAt, p.ping, p.pings, p.outage, p.unsent = nil, 0, false, pings{}, outage{}, nil
	p.updateUp()
	dropped.WithLabelValues("disconnected").Add(float64(len(p.take(nil))))
}

// hearOf may be called from several connections at once.
func (p *peer) hearOf(watermark *pb.Watermark) {
	for known := p.watermark.Load(); !p.watermark.CompareAndSwap(known, protocol.LaterWatermark(known, watermark)); {
		known = p.watermark.Load()
	}
}
