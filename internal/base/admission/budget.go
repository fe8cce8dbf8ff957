package admission

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

var errNoRoom = fmt.Errorf("%w: requests in progress have used up this server's room; try again shortly", ErrBusy)

// Budget shares out a number of bytes, and never makes anybody wait. A repository
// gets more only while it leaves as much free as its other requests hold, so
// a storm on one takes half, and storms on many still leave room for the quiet.
// A client must also leave free a quarter of what its other requests hold, so it cannot use up a repository's share, or the rest.
type Budget struct {
	// TooLarge, unless nil, refuses a request that would not fit even alone. ErrBusy would have it sent again for ever.
	TooLarge error

	limit    int64
	gauge    prometheus.Gauge
	refusals prometheus.Counter

	mu               sync.Mutex
	used             int64
	byRepo, byHolder map[string]int64
}

// NewBudget returns a budget of limit bytes, which reports to those metrics.
func NewBudget(limit int64, used prometheus.Gauge, refusals prometheus.Counter) *Budget {
	return &Budget{limit: limit, gauge: used, refusals: refusals, byRepo: map[string]int64{}, byHolder: map[string]int64{}}
}

// For returns an empty reservation for a request of repo.
func (b *Budget) For(repo string) Reservation { return Reservation{budget: b, repo: repo} }

// ForHolder is For where a client decides how long the request lasts.
func (b *Budget) ForHolder(repo, holder string) Reservation {
	return Reservation{budget: b, repo: repo, holder: holder}
}

// Limit returns the most that one request could ever hold.
func (b *Budget) Limit() int64 { return b.limit }

// Used returns how many bytes are reserved.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Reservation is one request's share of a Budget. It is for one goroutine at a time.
type Reservation struct {
	budget       *Budget
	repo, holder string
	bytes        int64
	refusal      error
}

// Refuse has each later Take fail with err.
func (r *Reservation) Refuse(err error) { r.refusal = err }

// Take adds to the reservation, or returns ErrBusy or the budget's TooLarge.
func (r *Reservation) Take(bytes int64) error {
	if r.refusal != nil {
		return r.refusal
	}
	if r.takeWithin(bytes, r.budget.limit) {
		return nil
	}
	r.budget.refusals.Inc() // Either way the operator may need to raise the limit.
	if r.bytes+bytes > r.budget.limit && r.budget.TooLarge != nil {
		return r.budget.TooLarge
	}
	return errNoRoom
}

// TakeSpare adds to the reservation only if the budget is mostly free. It is for what could do without.
func (r *Reservation) TakeSpare(bytes int64) bool { return r.takeWithin(bytes, r.budget.limit/4) }

func (r *Reservation) takeWithin(bytes, limit int64) bool {
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	others := b.byRepo[r.repo] - r.bytes
	if r.holder != "" {
		others += (b.byHolder[r.holder] - r.bytes) / 4
	}
	if b.used+bytes > min(limit, b.limit-others) {
		return false
	}
	r.change(bytes)
	return true
}

// Release gives back all that the reservation holds.
func (r *Reservation) Release() { r.ShrinkTo(0) }

// Bytes returns what the reservation holds.
func (r *Reservation) Bytes() int64 { return r.bytes }

// ShrinkTo gives back what the reservation holds beyond so many bytes.
func (r *Reservation) ShrinkTo(bytes int64) {
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.change(min(bytes-r.bytes, 0))
}

func (r *Reservation) change(bytes int64) {
	b := r.budget
	r.bytes += bytes
	b.used += bytes
	addHeld(b.byRepo, r.repo, bytes)
	addHeld(b.byHolder, r.holder, bytes)
	b.gauge.Set(float64(b.used))
}

func addHeld(held map[string]int64, key string, bytes int64) {
	if sum := held[key] + bytes; sum > 0 {
		held[key] = sum
	} else {
		delete(held, key)
	}
}
