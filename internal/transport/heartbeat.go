package transport

import (
	"errors"
	"slices"
	"time"
)

// Silence is counted in ticks that this process has lived through, never by
// the clock, so that its own pause is not taken for a peer's.
const (
	tick = 20 * time.Millisecond
	// A peer is pinged every other tick, unless traffic already shows that round trips work.
	pingTicks = 2
	downTicks = 8
	// A fresh connection recovers sooner than one whose TCP has backed off.
	closeTicks = 50

	// activeFor is how long after its last use a pair's heartbeat stays fast.
	activeFor = 400 * time.Millisecond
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
	wantedAt   time.Duration
}

// heartbeat ticks for all pairs, and sleeps while none is in use.
func (t *Transport) heartbeat() {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		timer.Reset(tick)
		select {
		case <-timer.C:
		case <-t.ctx.Done():
			return
		}
		now, busy := t.now(), false
		for p := range t.others {
			busy = p.tick(now) || busy
		}
		if busy {
			continue
		}
		timer.Reset(idleBeat / 2)
		select {
		case <-timer.C:
		case <-t.rouse:
		case <-t.ctx.Done():
			return
		}
	}
}

// tick reports whether the pair needs the next tick too.
func (p *peer) tick(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted.Swap(false) {
		p.wantedAt = now
	}
	if len(p.conns) == 0 {
		return p.tickUnconnected(now)
	}
	if p.echoed {
		p.echoed, p.answeredAt = false, now
		return p.active(now, activeFor)
	}
	if p.unanswered == 0 && !p.active(now, activeFor) && now-p.answeredAt < idleBeat {
		return false
	}
	arriving := slices.ContainsFunc(p.conns, (*conn).arriving)
	if arriving {
		p.unanswered = 0
	}
	if arriving || p.behind() {
		// The answer may be behind that batch, or waiting here. Show the peer, too, that it is being heard.
		p.heard.Add(1)
		p.wantedAt = now
		p.flush(true)
		return true
	}
	if p.unanswered%pingTicks == 0 {
		p.flush(true)
	}
	p.unanswered++
	switch {
	case p.unanswered > closeTicks:
		p.giveUp(errSilent)
	case p.unanswered > downTicks:
		p.answering = false
		p.judge()
	}
	return true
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
