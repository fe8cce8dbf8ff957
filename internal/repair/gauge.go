package repair

import (
	"sync/atomic"
	"time"

	"quorate/internal/admission"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// manyStale is more than a node finds in passing, while it is on the live stream.
	manyStale            = 32
	maxBudget, minBudget = 16, 2
	// gentleBudget is for repairs that can wait, while pushes are arriving. They share its processors.
	gentleBudget = 4
	// calmLatency is the time to record an entry below which repair has its whole budget.
	calmLatency = 3 * time.Millisecond
	// forgetAfter is how long the last pushes speak for the present.
	forgetAfter = time.Second
	// liveFor is how long after a push repair stays gentle. A lightly used node has time between pushes.
	liveFor = 10 * time.Millisecond
)

var backlog = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "quorate_repair_backlog", Help: "Stale replicas on this node that are waiting or being repaired.",
})

// Gauge follows the latency of live pushes, so that background work can yield
// to them. One goroutine at a time observes, and any may read.
type Gauge struct {
	// Load is the node's signal for every class of work.
	Load admission.Load

	// backlog counts the replicas that wait for repair.
	backlog  atomic.Int64
	mean     atomic.Int64
	observed atomic.Pointer[time.Time]
	// pushedAt is when a push last came. Only the observer uses it.
	pushedAt time.Time
}

// Observe takes in how long an entry took to record.
func (g *Gauge) Observe(now time.Time, took time.Duration) {
	g.Load.Observe(now, admission.Push, took)
	g.observed.Store(&now)
	mean := g.mean.Load()
	g.mean.Store(mean + (int64(min(took, 10*calmLatency))-mean)/32)
}

// Pushed notes that a push has come, which a stale replica may never record.
func (g *Gauge) Pushed(now time.Time) { g.pushedAt = now }

// gentle is Budget for repairs that can wait.
func (g *Gauge) gentle(now time.Time) int {
	if now.Sub(g.pushedAt) < liveFor {
		return min(g.Budget(now), gentleBudget)
	}
	return g.Budget(now)
}

// Budget returns how many repairs a node may run, and serve, at once.
func (g *Gauge) Budget(now time.Time) int {
	mean, observed := time.Duration(g.mean.Load()), g.observed.Load()
	if mean <= calmLatency || now.Sub(*observed) > forgetAfter {
		return maxBudget
	}
	return max(minBudget, int(maxBudget*calmLatency/mean))
}

// Busy reports whether live pushes are slow enough that background work should wait.
func (g *Gauge) Busy(now time.Time) bool { return g.Budget(now) <= maxBudget/4 }

// Repairing reports whether the node has so many stale replicas that others should coordinate and serve.
func (g *Gauge) Repairing() bool { return g.backlog.Load() >= manyStale }
