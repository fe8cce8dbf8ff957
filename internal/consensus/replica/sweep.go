package replica

import "time"

// A repository with something that may need a timeout is watched, and is swept when the first of those is due. A node that is behind
// watches thousands, nearly all for entries and runs that it keeps for many seconds, so a tick looks only at those whose turn it is.

const (
	// sweepGap is the time between ticks. A watched repository is swept at least every sweepTicks of them.
	sweepGap   = 50 * time.Millisecond
	sweepTicks = 32
	// waitFor bounds a wait for a position. Whoever still cares asks again.
	waitFor = 3 * time.Second
	// lingerFor is how long an entry stays recorded before the replica asks what became of it.
	lingerFor = time.Second
)

// sweeps is a timing wheel. A slot may hold repositories that have since moved to another or are no longer watched. They are skipped.
type sweeps struct {
	tick  uint64
	slots [sweepTicks][]*repo
}

func (s *sweeps) slot(tick uint64) *[]*repo { return &s.slots[tick%sweepTicks] }

// watch has the repository swept at the next tick, and then until nothing in it needs a timeout.
func (p *repo) watch() {
	r := p.replica
	if len(r.watched) == 0 {
		r.sweeper.Reset(sweepGap)
	}
	r.watched[p.name] = p
	p.sweepAfter(1)
}

func (p *repo) sweepAfter(ticks uint64) {
	if s := &p.replica.sweeps; p.sweepTick != s.tick+ticks {
		p.sweepTick = s.tick + ticks
		*s.slot(p.sweepTick) = append(*s.slot(p.sweepTick), p)
	}
}

func (p *repo) unwatch() {
	if r := p.replica; r.watched[p.name] == p {
		delete(r.watched, p.name)
		if len(r.watched) == 0 {
			r.sweeper.Stop()
			r.sweeps.skipAll()
		}
	}
}

// skipAll empties the wheel as it stops, so that it keeps no repository in memory.
func (s *sweeps) skipAll() {
	s.tick += sweepTicks
	for i, slot := range s.slots {
		clear(slot)
		s.slots[i] = slot[:0]
	}
}

// needsSweep reports whether anything in the repository may need a timeout.
func (p *repo) needsSweep() bool {
	// A node that has left the group may be added again before it has deleted its recorded entry.
	if p.row.Recorded != nil || len(p.waiters)+len(p.runs)+len(p.offers) > 0 {
		return true
	}
	// A pause that has ended is cleared by the sweep that goes on after it.
	return !p.pausedUntil.IsZero() || !p.repair.restUntil.IsZero()
}

func (p *repo) lingers() bool { return p.row.Recorded != nil && p.group.member() }

func (r *Replica) sweep() {
	r.sweeps.tick++
	now, tick := r.Env.Now(), r.sweeps.tick
	due := *r.sweeps.slot(tick)
	*r.sweeps.slot(tick) = nil
	for _, p := range due {
		if r.watched[p.name] != p || p.sweepTick != tick {
			continue
		}
		if p.row != nil {
			p.sweep(now)
		}
		if r.watched[p.name] == p && p.sweepTick == tick {
			p.sweepAfter(p.ticksToTimeout(now))
		}
	}
	if len(r.watched) > 0 {
		r.sweeper.Reset(sweepGap)
	}
}

// ticksToTimeout returns how long the repository can do without a sweep. Runs and offers may outstay their time by that much.
func (p *repo) ticksToTimeout(now time.Time) uint64 {
	if p.row == nil || len(p.waiters) > 0 {
		return 1
	}
	wait := sweepTicks * sweepGap
	for _, pause := range []time.Time{p.pausedUntil, p.repair.restUntil} {
		if !pause.IsZero() {
			wait = min(wait, pause.Sub(now))
		}
	}
	if p.lingers() {
		wait = min(wait, lingerFor-now.Sub(p.changedAt))
	}
	return uint64(max(wait/sweepGap, 1))
}

// sweep ends what has waited too long.
func (p *repo) sweep(now time.Time) {
	p.release(false, func(w waiter) bool { return now.Sub(w.since) > waitFor })
	for _, w := range p.waiters {
		if w.committed && now.Sub(w.since) >= sweepGap {
			p.learn(w.position, nil, "") // The word to publish was lost.
		}
	}
	p.expireRuns(now)
	p.expireOffers(now)
	for _, pause := range []*time.Time{&p.pausedUntil, &p.repair.restUntil} {
		if !now.Before(*pause) {
			*pause = time.Time{}
		}
	}
	if p.lingers() && !p.busy && now.Sub(p.changedAt) > lingerFor {
		p.changedAt = now
		p.replica.Advance(p.name, p.published()+1)
	}
	p.advance()
}
