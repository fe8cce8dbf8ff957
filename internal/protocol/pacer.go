package protocol

import "time"

// pacerBurst is how much of its rate a Pacer saves up while it has nothing to start.
const pacerBurst = 100 * time.Millisecond

// Pacer starts background work in order, at a limited rate. A bound on the work in progress would not do: the work would
// still fill whatever processors there are, and on a machine with many nodes even one piece for each is too much.
type Pacer struct {
	env Env
	// gap returns the present time between two starts.
	gap     func() time.Duration
	waiting []func()
	nextAt  time.Time
	// active is set while the pacer is starting work, or waits for nextAt.
	active bool
}

// NewPacer returns a pacer that may be called only from env's events.
func NewPacer(env Env, gap func() time.Duration) *Pacer { return &Pacer{env: env, gap: gap} }

// Do calls start when its turn comes, which may be at once.
func (p *Pacer) Do(start func()) {
	if p.waiting = append(p.waiting, start); !p.active {
		p.startDue()
	}
}

// DoAfter is Do for work that is as heavy as several starts. It first lets so many turns pass.
func (p *Pacer) DoAfter(turns int, start func()) {
	for range turns {
		p.Do(func() {})
	}
	p.Do(start)
}

func (p *Pacer) startDue() {
	for p.active = true; len(p.waiting) > 0; {
		now := p.env.Now()
		if wait := p.nextAt.Sub(now); wait > 0 {
			p.env.After(min(wait, p.gap()), p.resume)
			return
		}
		p.nextAt = now.Add(max(p.nextAt.Sub(now), -pacerBurst) + p.gap())
		start := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		start()
	}
	p.active = false
}

// resume goes by the timer that has run out, as the clock may have been set back.
func (p *Pacer) resume() {
	if now := p.env.Now(); p.nextAt.After(now) {
		p.nextAt = now
	}
	p.startDue()
}
