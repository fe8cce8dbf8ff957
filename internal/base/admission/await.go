package admission

import (
	"container/list"
	"context"
	"time"

	"quorate/internal/base/loop"
)

const (
	// A queue of long work is standing once it has standingWaiters, of which the first has waited for standingWait.
	standingWaiters, standingWait = 32, 5 * time.Second
	// stuckWait is how long a queue for memory may go without moving, as when those who hold the memory have slow clients.
	stuckWait = time.Minute
)

// IsStanding reports whether a queue of one client's long work should refuse newcomers, given its length and its longest wait.
// A burst has all arrived before that, and is served whole. A client that keeps sending more than can be served is told busy at once.
func IsStanding(waiters int, longestWait time.Duration) bool {
	return waiters >= standingWaiters && longestWait > standingWait
}

// queueKey gives each client a queue of its own in each repository, so nobody waits behind another's flood.
type queueKey struct{ repo, holder string }

type queue struct {
	// waiters has values of type *waiter, in order of arrival.
	waiters list.List
	movedAt time.Time
}

type waiter struct {
	reservation *Reservation
	bytes       int64
	since       time.Time
	served      chan struct{}
}

// Await is TakeUpTo, but waits for room. It returns ErrBusy if its queue is standing or stuck, and fails once ctx has ended.
//
// Whoever holds bytes of a budget must not wait for more of the same budget, or all might wait for each other.
func (r *Reservation) Await(ctx context.Context, bytes int64) error {
	b, key := r.budget, queueKey{r.repo, r.holder}
	bytes = min(bytes, b.limit/2)
	b.mu.Lock()
	defer b.mu.Unlock()
	q := b.queues[key]
	switch {
	case q == nil && r.fits(bytes):
		r.change(bytes)
		return nil
	case q == nil:
		q = &queue{movedAt: time.Now()}
		b.queues[key] = q
	case IsStanding(q.waiters.Len(), time.Since(q.first().since)):
		b.refusals.Inc()
		return errNoRoom
	}
	w := &waiter{reservation: r, bytes: bytes, since: time.Now(), served: make(chan struct{})}
	position := q.waiters.PushBack(w)
	for left := stuckWait; left > 0 && ctx.Err() == nil; left = stuckWait - time.Since(q.movedAt) {
		b.mu.Unlock()
		loop.Detach()
		select {
		case <-w.served:
		case <-ctx.Done():
		case <-time.After(left):
		}
		b.mu.Lock()
		if w.reservation == nil {
			return nil
		}
	}
	if q.waiters.Remove(position); q.waiters.Len() == 0 {
		delete(b.queues, key)
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	b.refusals.Inc()
	return errNoRoom
}

func (q *queue) first() *waiter { return q.waiters.Front().Value.(*waiter) }

// serveQueues gives freed bytes to waiters, first to those whose tenants hold the least. It needs mu.
func (b *Budget) serveQueues() {
	for len(b.queues) > 0 {
		var next *queue
		var least int64
		for _, q := range b.queues {
			w := q.first()
			held := b.byTenant[w.reservation.tenant]
			if (next == nil || held < least || held == least && q.movedAt.Before(next.movedAt)) && w.reservation.fits(w.bytes) {
				next, least = q, held
			}
		}
		if next == nil {
			return
		}
		w := next.waiters.Remove(next.waiters.Front()).(*waiter)
		if next.movedAt = time.Now(); next.waiters.Len() == 0 {
			delete(b.queues, queueKey{w.reservation.repo, w.reservation.holder})
		}
		w.reservation.change(w.bytes)
		w.reservation = nil
		close(w.served)
	}
}
