package staging

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/transport/streams"
)

// waitersPerSlot bounds a gate's queue. One repository may fill half of it.
const waitersPerSlot = 64

// gate bounds costly work and shares it out between repositories. A free slot
// goes to the waiter whose repository holds the fewest, and a quarter of the
// slots are kept from any one repository, so that a storm leaves room for its neighbours.
type gate struct {
	slots int
	wait  time.Duration

	mu      sync.Mutex
	taken   int
	holding map[string]int
	waiters []*waiter
}

type waiter struct {
	repo     string
	admitted chan struct{}
}

func newGate(slots int, wait time.Duration) *gate {
	return &gate{slots: slots, wait: wait, holding: map[string]int{}}
}

// do runs work in a slot, or returns streams.ErrBusy.
func (g *gate) do(ctx context.Context, repo string, work func() error) error {
	w := &waiter{repo, make(chan struct{})}
	if !g.join(w) {
		return streams.ErrBusy
	}
	defer g.leave(w)
	select {
	case <-w.admitted:
		return work()
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(g.wait):
		return streams.ErrBusy
	}
}

func (g *gate) join(w *waiter) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	ahead := 0
	for _, other := range g.waiters {
		if other.repo == w.repo {
			ahead++
		}
	}
	if len(g.waiters)+ahead >= g.slots*waitersPerSlot {
		return false
	}
	g.waiters = append(g.waiters, w)
	g.admit()
	return true
}

func (g *gate) leave(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.waiters, w); i >= 0 {
		g.waiters = slices.Delete(g.waiters, i, i+1)
		return
	}
	g.taken--
	if g.holding[w.repo]--; g.holding[w.repo] == 0 {
		delete(g.holding, w.repo)
	}
	g.admit()
}

func (g *gate) fits(repo string) bool {
	return g.taken < g.slots && g.holding[repo] < g.slots-g.slots/4
}

// admit fills at most one slot, which is all that one join or leave can allow.
func (g *gate) admit() {
	if len(g.waiters) == 0 {
		return
	}
	w := slices.MinFunc(g.waiters, func(a, b *waiter) int { return g.holding[a.repo] - g.holding[b.repo] })
	if g.fits(w.repo) {
		g.waiters = slices.DeleteFunc(g.waiters, func(other *waiter) bool { return other == w })
		g.taken++
		g.holding[w.repo]++
		close(w.admitted)
	}
}
