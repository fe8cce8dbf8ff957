package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
)

// Ordinary traffic is its own heartbeat. A pair is pinged
// only when it is in doubt: a request has gone unanswered, busy traffic has stopped, a role asks, the
// monitor wants a sample, or the pair has long been idle. Package health judges the silence.
const (
	// sweepGap is how often every pair is looked at for a reason to doubt it, or idleSweepGap while none can have one soon.
	sweepGap, idleSweepGap = 250 * time.Millisecond, 2 * time.Second
	// A process with over fewPeers spaces out its dials and samples.
	fewPeers = 16
	// All peers are pinged once one in manyDown has gone down.
	manyDown = 8

	// idleGap is the time between dials, or pings, for a pair that is not in use.
	// Pings are further apart by idleGapPerPeer, so that an idle process's work does not grow with the fleet.
	idleGap        = 8 * time.Second
	idleGapPerPeer = 250 * time.Millisecond
	// A node pings for a sample no more often than sampleGap, however many peers seem slow. In a busy fleet the pings would slow more of them.
	sampleGap = 200 * time.Millisecond
)

// pings is what a pair's present connections have shown.
type pings struct {
	liveness health.Liveness
	// echo is the peer's count of what it has heard from this process. It last rose at answeredAt.
	echo       uint64
	answeredAt time.Duration
	// unheard counts the batches written that echo does not cover yet, and owed those of them up to the ping that began a doubt.
	unheard, owed uint64
	// awaitedAt, unless zero, is when the first request since then was queued.
	awaitedAt time.Duration
	// doubted says that a ping has been sent since then, and silence is how long that has gone unanswered.
	doubted bool
	silence health.Silence
	// nextPing is the silence at which another is sent.
	nextPing time.Duration
	// heldUp counts the ticks in a row in which the silence was this process's fault.
	heldUp int
	// stamp, unless zero, is the oldest of the peer's that has not been echoed, and was read at stampReadAt.
	stamp, stampReadAt time.Duration
}

// round is what one tick finds.
type round struct {
	// next is how soon some pair needs another.
	now, next time.Duration
	// absent counts the peers being redialled, and silenced those that have just gone down.
	absent, silenced int64
}

// heartbeat ticks for the pairs that are in doubt, and otherwise wakes only to sweep.
type heartbeat struct {
	ticker, sweeper *loop.Timer
	// ticking is held during a tick, and guards the next fields. Silenced counts the peers that have gone down since silencedFrom.
	ticking                    sync.Mutex
	doubtedAllAt, silencedFrom time.Duration
	silenced                   int64
	// active says that some pair has been used, or has needed a look, since the last sweep.
	active atomic.Bool
	// sampled counts the peers that a node's monitor wanted samples of at the last sweep.
	sampled atomic.Int64

	mu      sync.Mutex
	watched []*peer
	// soon says that a tick is running, or is due within health.Tick.
	soon bool
}

func (t *Transport) startHeartbeat() {
	h := &t.heartbeat
	h.ticker, h.sweeper = loop.NewTimer(t.tick), loop.NewTimer(t.sweep)
	h.sweeper.Reset(sweepGap)
}

func (t *Transport) tick() {
	if t.ctx.Err() != nil {
		return
	}
	t.heartbeat.ticking.Lock()
	defer t.heartbeat.ticking.Unlock()
	h, r := &t.heartbeat, round{now: t.now(), next: health.SlowestTick}
	h.mu.Lock()
	watched := h.watched
	h.watched, h.soon = nil, true
	h.mu.Unlock()
	watched = slices.DeleteFunc(watched, func(p *peer) bool { return !p.tick(&r) })
	t.absent.Store(r.absent)
	if r.silenced > 0 {
		t.doubtAllIfManyAreDown(&r)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.soon = r.next == health.Tick || len(h.watched) > 0
	h.watched = append(watched, h.watched...)
	if h.soon {
		h.ticker.Reset(health.Tick)
	} else if len(h.watched) > 0 {
		h.ticker.Reset(r.next)
	}
}

// doubtAllIfManyAreDown finds the rest of a zone, which spares each of its groups the wait.
// Nearly every node of a fleet has a peer on any one machine, so that machine's death must not have them all ping each other.
func (t *Transport) doubtAllIfManyAreDown(r *round) {
	h := &t.heartbeat
	if r.now-h.silencedFrom > idleGap {
		h.silenced, h.silencedFrom = 0, r.now
	}
	if h.silenced += r.silenced; h.silenced*manyDown < t.count.Load() || r.now-h.doubtedAllAt <= idleGap {
		return
	}
	h.doubtedAllAt = r.now
	for p := range t.others {
		t.Ping(p.name)
	}
}

// sweep looks at every pair. It comes less often while no pair is in use.
func (t *Transport) sweep() {
	if t.ctx.Err() != nil {
		return
	}
	h := &t.heartbeat
	h.sweeper.Reset(idleSweepGap)
	h.active.Store(false)
	var sampled int64
	for p := range t.others {
		if p.sweep() && t.opts.Watermark != nil && t.count.Load() > fewPeers {
			sampled++
		}
	}
	h.sampled.Store(sampled)
	t.tellTrouble()
	roundTrip.Set(t.RoundTrip().Seconds())
}

// sweepSoon has the next sweep come within sweepGap.
func (t *Transport) sweepSoon() {
	if h := &t.heartbeat; !h.active.Load() && !h.active.Swap(true) {
		h.sweeper.Reset(sweepGap)
	}
}

// watch has the heartbeat tick for the pair until it has no more need.
func (p *peer) watch() {
	if h := &p.t.heartbeat; !p.watched.Swap(true) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.watched = append(h.watched, p)
		if !h.soon {
			h.soon = true
			h.ticker.Reset(health.Tick)
		}
	}
}

// sweep finds what no message has brought to notice. It reports whether the monitor wants samples.
func (p *peer) sweep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.t.now()
	idle := idleGap + time.Duration(p.t.count.Load())*idleGapPerPeer
	switch {
	case len(p.conns) == 0:
		p.dialAfter(idleGap)
	case p.inOutage():
		p.lookAtOutage(now)
		return false
	case p.midBatch():
		p.watch()
	case now-p.pings.answeredAt >= idle, p.wantsSample(now):
		p.doubt(now)
	}
	if p.verdict.PingGap > 0 || p.midBatch() {
		p.t.sweepSoon()
	}
	return p.verdict.PingGap > 0 && len(p.conns) > 0
}

// tick reports whether the pair is still watched.
func (p *peer) tick(r *round) bool {
	p.watched.Store(false) // First, so that a doubt from here on is not missed.
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns) == 0 {
		return p.beatUnconnected(r) && !p.watched.Swap(true)
	}
	return !p.inOutage() && p.beat(r) && !p.watched.Swap(true)
}

// The methods below need mu.

// await notes a request. If an earlier one is still unanswered, the pair is in doubt.
func (p *peer) await(now time.Duration) {
	if p.isBusy(now) && !p.watched.Load() {
		p.watch()
	}
	if p.pings.awaitedAt == 0 {
		p.pings.awaitedAt = now
		p.late.Reset(p.verdict.PingAfter + health.LateAfter)
	} else if now-p.pings.awaitedAt > p.verdict.PingAfter {
		p.doubt(now)
	}
}

// isBusy reports whether the pair exchanges so much that any gap is a reason for doubt. The ticks then cost little beside the traffic.
func (p *peer) isBusy(now time.Duration) bool {
	return p.batchGap < rideFor && now-p.usedAt < health.SlowTick
}

func (p *peer) wantsSample(now time.Duration) bool {
	return p.verdict.PingGap > 0 && now-p.pings.answeredAt >= max(p.verdict.PingGap, time.Duration(p.t.heartbeat.sampled.Load())*sampleGap)
}

// doubt pings the peer, and counts the silence until it answers.
func (p *peer) doubt(now time.Duration) {
	if len(p.conns) == 0 {
		p.use(now)
	} else if !p.pings.doubted {
		p.pings.doubted, p.pings.owed, p.pings.nextPing = true, p.pings.unheard+1, p.verdict.OverdueAfter
		p.pings.silence.Skip(now)
		p.flush(true)
		p.watch()
	}
}

func (p *peer) midBatch() bool {
	return slices.ContainsFunc(p.conns, func(c *conn) bool { return c.midBatch.Load() })
}

// beat counts a tick of silence, and reports whether the pair needs the next one too.
func (p *peer) beat(r *round) bool {
	s := &p.pings
	if busy := p.isBusy(r.now); busy && r.now-s.answeredAt > p.verdict.PingAfter {
		p.doubt(r.now)
	} else if !s.doubted && !p.midBatch() {
		if busy {
			r.next = health.Tick
		}
		return busy
	}
	arriving := slices.ContainsFunc(p.conns, (*conn).arriving)
	if arriving {
		s.silence.Length = 0
	}
	r.next = min(r.next, s.silence.NextTick(&p.verdict))
	if arriving || slices.ContainsFunc(p.conns, (*conn).delivering) || s.doubted && s.silence.Length <= p.outageAfter() && p.behind() {
		// The answer may be behind that batch, or waiting here. If that lasts, show the peer that it is being heard.
		s.silence.Skip(r.now)
		s.heldUp++
		if s.heldUp%2 == 0 || arriving {
			p.heard.Add(1)
			p.flush(false)
		}
		return true
	}
	s.heldUp = 0
	if !s.doubted {
		return true
	}
	s.liveness = min(s.liveness, s.silence.Count(r.now, &p.verdict))
	silence := s.silence.Length
	if silence > p.verdict.DownAfter && p.liveness != health.Down {
		r.silenced++
	}
	// Further pings only help TCP to notice a loss, and a peer that is short of time must answer each.
	if silence > s.nextPing {
		s.nextPing = 2 * silence
		p.flush(true)
	}
	p.updateUp()
	if silence > p.outageAfter() {
		p.beginOutage(r.now)
	}
	return true
}

// behind reports whether this process has yet to write its ping or to read what has come.
func (p *peer) behind() bool {
	unwritten := p.pings.silence.Length == 0 && (p.ping || p.conns[0].encoding.Load()) && !p.conns[0].writing()
	return unwritten || slices.ContainsFunc(p.conns, (*conn).unread)
}

// nextHeader returns the pair's part of the header of the batch that is due.
func (p *peer) nextHeader(messages int) header {
	h := header{heard: p.heard.Load(), messages: uint32(messages), ping: p.ping, stamp: p.dueAt, afterOutage: p.outage.untold}
	if h.stamp != 0 {
		h.echo, h.held = p.pings.stamp, max(h.stamp-p.pings.stampReadAt, 0)
	}
	p.pings.unheard++
	p.dueAt, p.ping, p.pings.stamp, p.outage.untold = 0, false, 0, false
	return h
}

// hear takes in the header of a batch.
func (p *peer) hear(now time.Duration, h *header, fromNode bool) {
	s := &p.pings
	p.heard.Add(1)
	if s.stamp == 0 {
		s.stamp, s.stampReadAt = h.stamp, now
	}
	if p.inOutage() {
		p.endOutage(now)
	}
	if h.heard != s.echo {
		p.heardBack(now, h.heard)
	}
	if fromNode {
		p.measure(now, h)
	}
	if h.serving != p.serving.Load() || p.missedOutage(now, h) {
		// There was a break, even if this process never saw it.
		p.serving.Store(0)
		p.updateUp()
		p.serving.Store(h.serving)
	}
	p.updateUp()
	if h.ping {
		p.flush(false)
	}
}

// heardBack follows a rise of the peer's count. That ends a doubt only if it covers the ping: the first batch
// from a peer that has been idle may tell of what it heard long ago, though nothing reaches it now.
func (p *peer) heardBack(now time.Duration, heard uint64) {
	s := &p.pings
	more := heard - s.echo
	s.echo, s.unheard, s.owed = heard, s.unheard-min(s.unheard, more), s.owed-min(s.owed, more)
	if s.owed > 0 {
		s.silence.Length = 0 // The ping may be behind much else on a slow link.
		return
	}
	if s.awaitedAt != 0 {
		p.late.Stop()
	}
	*s = pings{liveness: health.Answering, echo: heard, unheard: s.unheard, answeredAt: now, stamp: s.stamp, stampReadAt: s.stampReadAt}
}

// measure gives the monitor a sample. A round trip includes the time spent in either side's queue.
func (p *peer) measure(now time.Duration, h *header) {
	was, is := p.verdict, p.t.monitor.Observe(now, p.name, p.roundTripOf(now, h), h.report)
	p.verdict = is
	if is.PingGap > 0 {
		p.t.sweepSoon()
	}
	if is.Slow != was.Slow {
		p.logSlow(was.Slow)
	}
	if is.Worse(&was) {
		p.announceSlow()
	}
}

func (p *peer) logSlow(was protocol.Health) {
	if slowPeer.DeleteLabelValues(p.name, was.String()) {
		slowPeers.Dec()
	}
	v := p.verdict
	if v.Slow == protocol.Steady {
		p.t.opts.Log.Info("node is no longer slow", "peer", p.name)
		return
	}
	slowPeer.WithLabelValues(p.name, v.Slow.String()).Set(1)
	slowPeers.Inc()
	p.t.opts.Log.Warn("node is slow", "peer", p.name, "cause", v.Slow.String(), "takes", v.Delay, "others_take", v.Median)
}
