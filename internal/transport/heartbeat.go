package transport

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/wake"
)

// Silence is counted in ticks that this process has lived through, never by
// the clock, so that its own pause is not taken for a peer's.
const (
	tick      = 20 * time.Millisecond
	downTicks = 8
	// A fresh connection recovers sooner than one whose TCP has backed off.
	closeTicks = 50
	// With over fewPeers, one that the peer's kernel still serves is kept for longer. The peer is only
	// paused or short of time, and a fleet's handshakes would starve more peers into silence.
	keepTicks = 30 * closeTicks
	fewPeers  = 16

	// A pair is pinged throughout only if it was used in busyTicks of the last recentTicks:
	// most of a fleet's pairs carry a message now and then, and pings would outnumber those many times.
	recentTicks = 20
	busyTicks   = 6
	// idleBeat is the time between pings, or dials, for a pair that is not in use.
	idleBeat = 8 * time.Second
)

var errSilent = errors.New("no answer to heartbeats")

// pulse is the state of a pair's heartbeat.
type pulse struct {
	// answering says that round trips work.
	answering bool
	// echo is the peer's count of what it has heard from this process.
	echo uint64
	// echoed says that echo has changed since the last tick.
	echoed     bool
	answeredAt time.Duration
	// unanswered counts the ticks since the first ping that has no answer.
	unanswered int
	// heldUp counts the ticks in a row in which the silence was this process's fault.
	heldUp int
}

// usage is how a pair has been used lately. It outlasts connections.
type usage struct {
	usedAt, notedAt time.Duration
	// usedIn has a bit for each of the recentTicks up to notedAt.
	usedIn uint32
}

func (u *usage) note(now time.Duration, used bool) {
	passed := max((now-u.notedAt)/tick, 1) // A pair that needs no ticks gets none.
	if u.notedAt, u.usedIn = now, u.usedIn<<passed&(1<<recentTicks-1); used {
		u.usedAt, u.usedIn = now, u.usedIn|1
	}
}

func (u *usage) busy() bool { return bits.OnesCount32(u.usedIn) >= busyTicks }

// round is what one tick finds.
type round struct {
	now time.Duration
	// absent counts the peers being redialled, and silenced says that one has just stopped answering.
	absent   int64
	silenced bool
}

// heartbeat ticks for the pairs that need it, and sleeps while none does. It looks at the rest twice in an idleBeat.
func (t *Transport) heartbeat() {
	timer, sweep := time.NewTimer(tick), time.NewTicker(idleBeat/2)
	defer timer.Stop()
	defer sweep.Stop()
	var watched []*peer
	var calledAt time.Duration
	for {
		var next <-chan time.Time
		rouse := t.rouse
		if watched = append(watched, t.takeRoused()...); len(watched) > 0 {
			next, rouse = timer.C, nil
			timer.Reset(tick)
		}
		select {
		case <-t.ctx.Done():
			return
		case <-rouse:
		case <-sweep.C:
			for p := range t.others {
				p.watch()
			}
		case <-next:
			r := round{now: t.now()}
			watched = slices.DeleteFunc(append(watched, t.takeRoused()...), func(p *peer) bool { return !p.tick(&r) })
			t.absent.Store(r.absent)
			// Machines and zones fail whole. Finding out about the rest now spares each of their groups the wait.
			if r.silenced && r.now-calledAt > idleBeat {
				calledAt = r.now
				for p := range t.others {
					p.doubted.Store(true)
					p.watch()
				}
			}
		}
	}
}

func (t *Transport) takeRoused() (roused []*peer) {
	t.rousing.Lock()
	defer t.rousing.Unlock()
	roused, t.roused = t.roused, nil
	return roused
}

// watch has the heartbeat tick for the pair until it has no more need.
func (p *peer) watch() {
	if t := p.t; !p.watched.Swap(true) {
		t.rousing.Lock()
		defer t.rousing.Unlock()
		t.roused = append(t.roused, p)
		wake.Signal(t.rouse)
	}
}

// tick reports whether the pair is still watched.
func (p *peer) tick(r *round) bool {
	p.watched.Store(false) // First, so that a use from here on is not missed.
	return p.beat(r) && !p.watched.Swap(true)
}

// beat pings or dials if that is due, and reports whether the pair needs the next tick too.
func (p *peer) beat(r *round) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.note(r.now, p.used.Swap(false))
	if len(p.conns) == 0 {
		return p.beatUnconnected(r)
	}
	// Nobody waits to learn that a gateway is down.
	wanted := p.conns[0].toNode && (p.doubted.Load() || p.busy())
	midBatch := slices.ContainsFunc(p.conns, func(c *conn) bool { return c.midBatch.Load() })
	if p.echoed {
		p.echoed, p.answeredAt, p.heldUp = false, r.now, 0
		return wanted || midBatch
	}
	due := wanted || p.unanswered > 0 || r.now-p.answeredAt >= idleBeat
	if !due && !midBatch {
		return false
	}
	arriving := slices.ContainsFunc(p.conns, (*conn).arriving)
	if arriving {
		p.unanswered = 0
	}
	if arriving || slices.ContainsFunc(p.conns, (*conn).delivering) || due && p.unanswered <= closeTicks && p.behind() {
		// The answer may be behind that batch, or waiting here. If that lasts, show the peer that it is being heard.
		if p.heldUp++; arriving || p.heldUp%2 == 0 {
			p.heard.Add(1)
			p.flush(false)
		}
		return true
	}
	if p.heldUp = 0; !due {
		return true
	}
	// Further pings only help TCP to notice a loss, and a peer that is short of time must answer each.
	if n := p.unanswered; n != 1 && n&(n-1) == 0 {
		p.flush(true)
	}
	p.unanswered++
	switch {
	case p.unanswered%closeTicks == 0 && !p.worthKeeping():
		p.giveUp(errSilent)
	case p.unanswered > downTicks:
		r.silenced = r.silenced || p.answering && p.conns[0].toNode
		p.answering = false
		p.judge()
	}
	return true
}

func (p *peer) worthKeeping() bool {
	return p.unanswered < keepTicks && p.t.count.Load() > fewPeers && p.conns[0].socket.acknowledged()
}

// behind reports whether this process has yet to write its ping or to read what has come.
func (p *peer) behind() bool {
	unwritten := (p.due || p.conns[0].encoding.Load()) && !p.conns[0].socket.writing.Load()
	return unwritten || slices.ContainsFunc(p.conns, (*conn).unread)
}

// hear takes in the header of a batch. It needs mu.
func (p *peer) hear(h *header) {
	p.heard.Add(1)
	if h.heard != p.echo {
		p.echo, p.echoed, p.unanswered, p.answering = h.heard, true, 0, true
		p.doubted.Store(false)
	}
	if h.serving != p.serving.Load() {
		// There was a break, even if this process never saw it.
		p.serving.Store(0)
		p.judge()
		p.serving.Store(h.serving)
	}
	p.judge()
	if h.ping {
		p.flush(false)
	}
}
