package admission

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/base/tenant"
)

var errNoRoom = fmt.Errorf("%w: requests in progress have used up this server's room; try again shortly", ErrBusy)

// Whoever holds bytes must leave some free for the others. These are how many bytes held call for one byte left.
// A repository leaves as much as its other requests hold.
const (
	holderHeldPerLeft = 4
	readsHeldPerLeft  = 4
	tenantHeldPerLeft = 8
)

// Budget shares out a number of bytes. A request gets more only while it leaves free a part of what its repository, its client
// and its tenant hold, and a read also a part of what all reads hold.
//
// So a storm on one repository takes less than half, and storms on many still leave room for a tenant who holds little.
// One client cannot use up its repository's share, no single request takes everything, and reads never take the last room of pushes.
type Budget struct {
	// TooLarge, unless nil, refuses a request that would not fit even alone. ErrBusy would have it sent again for ever.
	TooLarge error

	limit    int64
	gauge    prometheus.Gauge
	refusals prometheus.Counter

	mu                         sync.Mutex
	used, usedByReads          int64
	byTenant, byRepo, byHolder map[string]int64
	// queues has those who wait in Await.
	queues map[queueKey]*queue
}

// NewBudget returns a budget of limit bytes, which reports to those metrics.
func NewBudget(limit int64, used prometheus.Gauge, refusals prometheus.Counter) *Budget {
	return &Budget{
		limit: limit, gauge: used, refusals: refusals, queues: map[queueKey]*queue{},
		byTenant: map[string]int64{}, byRepo: map[string]int64{}, byHolder: map[string]int64{},
	}
}

// LimitToFit returns the least limit of a budget in which one request can hold so many bytes.
func LimitToFit(bytes int64) int64 { return bytes + bytes/tenantHeldPerLeft + tenantHeldPerLeft + 1 }

// For returns an empty reservation for a request of repo.
func (b *Budget) For(repo string) Reservation { return b.ForHolder(repo, "") }

// ForHolder is For where a client decides how long the request lasts.
func (b *Budget) ForHolder(repo, holder string) Reservation {
	return Reservation{budget: b, tenant: tenant.Of(repo).Name, repo: repo, holder: holder}
}

// ForConnection returns an empty reservation for what a client holds whichever repositories it uses. It counts as a tenant by itself.
func (b *Budget) ForConnection(holder string) Reservation {
	return Reservation{budget: b, tenant: "connections of " + holder, holder: holder, ofNoRepo: true}
}

// Limit returns the most that one request could ever hold.
func (b *Budget) Limit() int64 { return b.limit / (tenantHeldPerLeft + 1) * tenantHeldPerLeft }

// Used returns how many bytes are reserved.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Reservation is one request's share of a Budget. It is for one goroutine at a time.
type Reservation struct {
	budget               *Budget
	tenant, repo, holder string
	isRead, ofNoRepo     bool
	bytes                int64
	refusal              error
}

// AsRead returns an empty reservation as that of a read, if isRead is set. Reads leave room for pushes and repairs.
func (r Reservation) AsRead(isRead bool) Reservation {
	r.isRead = isRead
	return r
}

// Refuse has each later Take fail with err.
func (r *Reservation) Refuse(err error) { r.refusal = err }

// Take adds to the reservation, or returns ErrBusy or the budget's TooLarge. It never waits.
func (r *Reservation) Take(bytes int64) error {
	if r.refusal != nil {
		return r.refusal
	}
	if r.takeWithin(bytes, r.budget.limit) {
		return nil
	}
	r.budget.refusals.Inc() // Either way the operator may need to raise the limit.
	if r.bytes+bytes > r.budget.Limit() && r.budget.TooLarge != nil {
		return r.budget.TooLarge
	}
	return errNoRoom
}

// TakeUpTo is Take for an answer that cannot be split, and must be served however large it is, such as the event of one push.
// The reservation grows to at most half of the budget, which leaves no room for a second answer of that size.
func (r *Reservation) TakeUpTo(bytes int64) error {
	return r.Take(min(bytes, max(r.budget.limit/2-r.bytes, 0)))
}

// TakeSpare adds to the reservation only if the budget is mostly free. It is for what could do without.
func (r *Reservation) TakeSpare(bytes int64) bool { return r.takeWithin(bytes, r.budget.limit/4) }

func (r *Reservation) takeWithin(bytes, limit int64) bool {
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	if r.budget.used+bytes > limit || !r.fits(bytes) {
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
	if bytes >= r.bytes {
		return
	}
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.change(bytes - r.bytes)
	r.budget.serveQueues()
}

// The methods below need the budget's lock.

// fits reports whether the reservation would leave enough free if it grew by so many bytes.
func (r *Reservation) fits(bytes int64) bool {
	b := r.budget
	left := (b.byTenant[r.tenant] + bytes) / tenantHeldPerLeft
	if !r.ofNoRepo {
		left += b.byRepo[r.repo] - r.bytes
	}
	if r.holder != "" {
		left += (b.byHolder[r.holder] - r.bytes) / holderHeldPerLeft
	}
	if r.isRead {
		left += (b.usedByReads - r.bytes) / readsHeldPerLeft
	}
	return b.used+bytes+left <= b.limit
}

func (r *Reservation) change(bytes int64) {
	b := r.budget
	r.bytes += bytes
	b.used += bytes
	addHeld(b.byTenant, r.tenant, bytes)
	if !r.ofNoRepo {
		addHeld(b.byRepo, r.repo, bytes)
	}
	if r.holder != "" {
		addHeld(b.byHolder, r.holder, bytes)
	}
	if r.isRead {
		b.usedByReads += bytes
	}
	b.gauge.Set(float64(b.used))
}

func addHeld(held map[string]int64, key string, bytes int64) {
	if sum := held[key] + bytes; sum > 0 {
		held[key] = sum
	} else {
		delete(held, key)
	}
}
