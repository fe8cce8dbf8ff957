package transport

import (
	"errors"
	"time"

	"quorate/internal/protocol/health"
)

// Silence marks a peer as down, and closes nothing. When a cut heals or a paused peer resumes, the connection
// goes on where it stopped, so a zone's return costs no handshake. A silence that lasts is an outage. Its invariants:
//
//   - Nothing is queued for the peer, which would otherwise return to minutes of questions that nobody waits for.
//   - Both sides see a break, so their roles repeat what may have been dropped. A peer that was paused is told of it.
//   - The heartbeat does not tick for the pair. The sweep looks at it once in a redial's gap.
//   - The connection is given up only if the kernel ends it, the node has moved, or a new one works while it stays silent.
const (
	// An outage begins after outageFactor times the silence that takes a peer down.
	outageFactor = 2
	// healsWithin is how long a connection may need to answer once its path works again. See longestRetransmit.
	healsWithin = longestRetransmit * 3 / 2
	// A peer whose kernel still takes what is sent is only paused or short of time, and a handshake would add to its work.
	// It is dialled after pausedFor all the same, since that kernel may be a proxy's.
	pausedFor = 30 * time.Second
)

var (
	errSilent = errors.New("it stayed silent, though a new connection worked")
	errMoved  = errors.New("the node has another address")
)

// outage is a pair's state beyond its pings. All methods of this file need peer.mu.
type outage struct {
	// began is zero unless there is one now, and endedAt is when the last ended.
	began, endedAt time.Duration
	lookedAt       time.Duration
	// untold says that the peer has yet to be told of it.
	untold bool
	// stalledAt, unless zero, is when a round trip ended that was as long as an outage, with no shorter one since.
	stalledAt time.Duration
}

func (p *peer) inOutage() bool { return p.outage.began != 0 }

func (p *peer) outageAfter() time.Duration { return outageFactor * p.verdict.DownAfter }

func (p *peer) beginOutage(now time.Duration) {
	p.outage.began, p.unsent = now, nil
	droppedInOutage.Add(float64(len(p.take(nil))))
	p.lookAtOutage(now)
}

// lookAtOutage finds a connection that will never answer, as when a firewall has forgotten it or its machine has been replaced.
func (p *peer) lookAtOutage(now time.Duration) {
	if now-p.outage.lookedAt < p.longRedialGap() {
		return
	}
	p.outage.lookedAt = now
	switch c := p.conns[0]; {
	case c.dialled && c.address != p.t.opts.Address(p.name):
		p.giveUp(errMoved)
		p.watch()
	case !c.socket.acknowledged() || now-p.outage.began > pausedFor:
		p.dialAfter(0)
	default:
		p.flush(true) // A machine that has restarted since answers with a reset.
	}
}

// endOutage follows any batch from the peer. That is up only once it has answered a new ping, as the other direction may still be cut.
func (p *peer) endOutage(now time.Duration) {
	p.outage.began, p.outage.endedAt, p.outage.untold = 0, now, true
	p.pings.doubted, p.pings.silence = false, health.Silence{}
	p.doubt(now)
}

// missedOutage reports whether the peer's word of an outage is news. After a cut both sides have seen it, and a second break would repeat their work.
func (p *peer) missedOutage(now time.Duration, h *header) bool {
	return h.afterOutage && now-p.outage.endedAt > healsWithin+p.outageAfter()
}

// roundTripOf returns the round trip that a header shows, or zero. One that spans an outage says nothing of the peer's speed, and would
// put off finding its next silence for as long. But if a ping that was sent afterwards takes as long, the path really is that slow.
func (p *peer) roundTripOf(now time.Duration, h *header) time.Duration {
	if h.echo == 0 {
		return 0
	}
	took, o := max(now-h.echo-h.held, 1), &p.outage
	switch {
	case took <= p.outageAfter():
		o.stalledAt = 0
	case o.stalledAt == 0 || h.echo < o.stalledAt:
		o.stalledAt = now
		return 0
	}
	return took
}
