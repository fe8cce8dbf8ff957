package gateway

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// SessionBytes is what a session counts for, apart from what its client sends
// or fetches. So a bound on bytes is also one on sessions.
const SessionBytes = 32 << 10

// Budget shares out a number of bytes, and never makes anybody wait. A repository
// gets more only while it leaves as much free as its other sessions hold, so
// a storm on one takes half, and storms on many still leave room for the quiet.
type Budget struct {
	limit int64
	gauge prometheus.Gauge

	mu     sync.Mutex
	used   int64
	byRepo map[string]int64
}

// NewBudget returns a budget of limit bytes, whose use is reported under kind.
func NewBudget(kind string, limit int64) *Budget {
	return &Budget{limit: limit, gauge: heldBytes.WithLabelValues(kind), byRepo: map[string]int64{}}
}

// For returns an empty reservation for a session of repo.
func (b *Budget) For(repo string) Reservation { return Reservation{budget: b, repo: repo} }

// Used returns how many bytes are reserved.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Reservation is one session's share of a Budget.
type Reservation struct {
	budget *Budget
	repo   string
	bytes  int64
}

// Take adds to the reservation, or returns ErrBusy.
func (t *Reservation) Take(bytes int64) error {
	if !t.takeWithin(bytes, t.budget.limit) {
		busyRefusals.Inc()
		return ErrBusy
	}
	return nil
}

// TakeSpare adds to the reservation only if the budget is mostly free. It is for what could do without.
func (t *Reservation) TakeSpare(bytes int64) bool { return t.takeWithin(bytes, t.budget.limit/4) }

func (t *Reservation) takeWithin(bytes, limit int64) bool {
	b := t.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if others := b.byRepo[t.repo] - t.bytes; b.used+bytes > min(limit, b.limit-others) {
		return false
	}
	t.change(bytes)
	return true
}

// Release gives back all that the reservation holds.
func (t *Reservation) Release() {
	t.budget.mu.Lock()
	defer t.budget.mu.Unlock()
	t.change(-t.bytes)
}

func (t *Reservation) change(bytes int64) {
	b := t.budget
	t.bytes += bytes
	b.used += bytes
	if held := b.byRepo[t.repo] + bytes; held > 0 {
		b.byRepo[t.repo] = held
	} else {
		delete(b.byRepo, t.repo)
	}
	b.gauge.Set(float64(b.used))
}
