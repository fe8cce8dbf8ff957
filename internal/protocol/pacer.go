package protocol

import "time"

const (
	// pacerBurst is how much of its rate a Pacer saves up while it has nothing to start.
	pacerBurst = 100 * time.Millisecond
	// What it starts after a rest of pacerRest is a new batch of work.
	pacerRest = time.Second
)

// Pacer starts background work in order, at a limited rate. A bound on the work in progress would not do: the work would
// still fill whatever processors there are, and on a machine with many nodes even one piece for each is too much.
type Pacer struct {
	env     Env
	gap     Gap
	waiting []paced
	nextAt  time.Time
	// heldBack is how long work has waited for the pacer since its last rest.
	heldBack time.Duration
	// active is set while the pacer is starting work, or waits for nextAt.
	active bool
}

// paced is work that waits. Only work that takes a turn puts off the next.
type paced struct {
	start     func()
	takesTurn bool
}

// Gap returns the present time between two starts. It is told how long the pace has held work back since its last rest,
// so that a rate can begin low and rise only while more is wanted, as TCP's does.
type Gap func(heldBack time.Duration) time.Duration

// NewPacer returns a pacer that may be called only from env's events.
func NewPacer(env Env, gap Gap) *Pacer { return &Pacer{env: env, gap: gap} }

// Do calls start when its turn comes, which may be at once.
func (p *Pacer) Do(start func()) { p.add(paced{start, true}) }

// DoAfter is Do for work that is as heavy as some number of starts, which may be zero. It first lets so many turns pass.
func (p *Pacer) DoAfter(turns int, start func()) {
	for range turns {
		p.Do(func() {})
	}
	p.add(paced{start, false})
}

func (p *Pacer) add(work paced) {
	if p.waiting = append(p.waiting, work); !p.active {
		p.startDue()
	}
}

func (p *Pacer) startDue() {
	for p.active = true; len(p.waiting) > 0; {
		now := p.env.Now()
		wait := p.nextAt.Sub(now)
		if wait > 0 {
			wait = min(wait, p.gap(p.heldBack))
			p.heldBack += wait
			p.env.After(wait, p.resume)
			return
		}
		if wait < -pacerRest {
			p.heldBack = 0
		}
		work := p.waiting[0]
		if p.waiting[0], p.waiting = (paced{}), p.waiting[1:]; work.takesTurn {
			p.nextAt = now.Add(max(wait, -pacerBurst) + p.gap(p.heldBack))
		}
		work.start()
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
