// Package race keeps a crowd that pushes to one branch from collapsing.
//
// With compare-and-swap, a branch moves once in the time from a winner's fetch
// to its commit. Every other attempt in that time is lost, and slows the winner.
// So those who have been losing take turns, and they wait before their next
// fetch is told where the branch is: any later wait would make them lose.
// Pushes that are already racing from one value are the job of rivals.go.
//
// Invariants:
//   - Only a fetch's listing waits for a turn, never a push, and for no longer than the limit.
//   - A subject has at most waitsPerLoss listings wait for each race that it has lost lately.
//   - Each win gives one turn, at the winner's gateway. So the turns follow the
//     branch's own pace through any number of gateways, which exchange nothing.
package race

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/cache"
	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
)

const (
	// Git sends no push if the advertisement shows that it has lost. So an
	// advertisement that no push has followed in this time counts as a loss.
	pushFollowsWithin = 500 * time.Millisecond
	// waitsPerLoss is above one because a bot's next fetch may go to another gateway, which knows nothing of the loss.
	waitsPerLoss = 2
	// maxOwed bounds a subject's waits to come, and so how long they go on once a race is over.
	maxOwed = 256
	// maxAdvertised bounds the advertisements that are remembered of a subject. Earlier ones count as lost.
	maxAdvertised = 2048
	// lossLifetime is how long after its last loss a subject may have to wait.
	lossLifetime = time.Minute
	// maxGap is how often the oldest waiter is released, at least, whether or not anybody wins.
	// The last turn may have gone to a client that is slow, or was not going to push.
	maxGap = 100 * time.Millisecond
	// A fetch that has only just arrived is fresh.
	freshFor = 250 * time.Millisecond
)

var (
	waiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_race_waiting", Help: "Fetches that wait for a turn because their subjects keep losing a race.",
	})
	waits = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_race_waits_total", Help: "Fetches that waited, by whether a win or the passing of time released them.",
	}, []string{"end"})
	afterWin, byTime = waits.WithLabelValues("win"), waits.WithLabelValues("time")
)

// Racer is one subject in one repository. Many clients may share it.
type Racer struct{ Repo, Subject string }

// record is how a racer has fared at this gateway. The cache's lock guards all but lastTurn.
type record struct {
	// advertised has the times of the advertisements that no push has followed, oldest first.
	advertised []time.Time
	lastLoss   time.Time
	// owed counts the listings that are still to wait.
	owed int
	// lastTurn is guarded by Turns.mu.
	lastTurn time.Time
}

func (r *record) lose(at time.Time) {
	r.lastLoss, r.owed = at, min(r.owed+waitsPerLoss, maxOwed)
}

// settle counts the advertisements that went unused, and forgets old losses.
func (r *record) settle(now time.Time) {
	for len(r.advertised) > 0 && (now.Sub(r.advertised[0]) >= pushFollowsWithin || len(r.advertised) > maxAdvertised) {
		r.lose(r.advertised[0])
		r.advertised = r.advertised[1:]
	}
	if now.Sub(r.lastLoss) > lossLifetime {
		r.owed = 0
	}
}

// Turns is the races of all repositories at one gateway. It is safe for concurrent use.
type Turns struct {
	maxWait time.Duration
	records *cache.Cache[Racer, *record]

	mu sync.Mutex
	// queues has a repository from when a turn is given until the next one finds nobody waiting.
	queues map[string]*queue
}

type queue struct {
	// waiters is in order of arrival.
	waiters []*waiter
	// next releases the oldest waiter.
	next *time.Timer
}

type waiter struct {
	record   *record
	arrived  time.Time
	released atomic.Bool
	woken    loop.Signal
}

// New returns turns for which nobody waits longer than maxWait.
func New(maxWait time.Duration) *Turns {
	return &Turns{maxWait: maxWait, queues: map[string]*queue{}, records: cache.New(cache.Options[Racer, *record]{
		Bytes: memory.Racers.Bytes(), Shards: 8,
		Size: func(who Racer, r *record) int64 {
			return int64(128 + len(who.Repo) + len(who.Subject) + 24*cap(r.advertised))
		},
	})}
}

func (t *Turns) update(who Racer, change func(*record)) *record {
	// The names may be parts of a whole request, which the cache would keep alive.
	who = Racer{strings.Clone(who.Repo), strings.Clone(who.Subject)}
	return t.records.Update(who, func(r *record, found bool) *record {
		if !found {
			r = &record{}
		}
		change(r)
		return r
	})
}

// Advertised notes that a push advertisement has been sent.
func (t *Turns) Advertised(who Racer) {
	now := time.Now()
	t.update(who, func(r *record) {
		r.advertised = append(r.advertised, now)
		if len(r.advertised) > maxAdvertised {
			r.settle(now)
		}
	})
}

// Pushing notes that a push has followed an advertisement.
func (t *Turns) Pushing(who Racer) {
	t.update(who, func(r *record) {
		if len(r.advertised) > 0 {
			r.advertised = r.advertised[1:]
		}
	})
}

// Lost notes a push that expected another value.
func (t *Turns) Lost(who Racer) { t.update(who, func(r *record) { r.lose(time.Now()) }) }

// Won notes an accepted push. It gives the next turn if the push is likely to have ended a
// round of the race: if it moved the default branch, or its subject has been losing.
func (t *Turns) Won(who Racer, defaultBranch bool) {
	racing := defaultBranch
	if !racing {
		t.update(who, func(r *record) { racing = time.Since(r.lastLoss) < lossLifetime })
	}
	if racing {
		t.giveTurn(who.Repo)
	}
}

// Served notes a win at any gateway, which counts as a turn. Otherwise
// a subject that has just won elsewhere could be first in line here.
func (t *Turns) Served(who Racer) {
	if r, known := t.records.Peek(who); known {
		t.mu.Lock()
		defer t.mu.Unlock()
		r.lastTurn = time.Now()
	}
}

// Wait returns when a fetch may be told of the references. That is at once, unless its subject has been losing.
func (t *Turns) Wait(ctx context.Context, who Racer) error {
	if _, known := t.records.Peek(who); !known {
		return nil
	}
	now, owes := time.Now(), false
	r := t.update(who, func(r *record) {
		r.settle(now)
		owes = r.owed > 0
		r.owed = max(r.owed-1, 0)
	})
	if !owes {
		return nil
	}
	w := &waiter{record: r, arrived: now}
	if !t.join(who.Repo, w) {
		return nil
	}
	waiting.Inc()
	defer waiting.Dec()
	for !w.released.Load() {
		if err := ctx.Err(); err != nil {
			t.leave(who.Repo, w)
			return err
		}
		w.woken.WaitContext(ctx)
	}
	return nil
}

// join reports false if a turn is free, which w then has.
func (t *Turns) join(repo string, w *waiter) (queued bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q, queued := t.queues[repo]
	if queued {
		q.waiters = append(q.waiters, w)
		return true
	}
	q = &queue{}
	q.next = time.AfterFunc(min(maxGap, t.maxWait), func() { t.releaseOldest(repo, q) })
	t.queues[repo], w.record.lastTurn = q, w.arrived
	return false
}

func (t *Turns) leave(repo string, w *waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if q, found := t.queues[repo]; found {
		q.waiters = slices.DeleteFunc(q.waiters, func(other *waiter) bool { return other == w })
	}
}

// giveTurn releases the waiter whose subject has gone longest without a turn.
func (t *Turns) giveTurn(repo string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q, found := t.queues[repo]
	if !found || t.closeIfEmpty(repo, q) {
		return
	}
	now, from := time.Now(), 0
	// In a queue too long to get through in time, turns go to those who have just come back.
	// They have the least to fetch, so their turns are short.
	if t.gap(q, now) < maxGap {
		from = len(q.waiters) - 1
		for from > 0 && now.Sub(q.waiters[from-1].arrived) < freshFor {
			from--
		}
	}
	best := from
	for i := from + 1; i < len(q.waiters); i++ {
		if q.waiters[i].record.lastTurn.Before(q.waiters[best].record.lastTurn) {
			best = i
		}
	}
	q.waiters[best].record.lastTurn = now
	q.release(best)
	afterWin.Inc()
}

func (t *Turns) releaseOldest(repo string, q *queue) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues[repo] != q || t.closeIfEmpty(repo, q) {
		return
	}
	gap := time.Duration(0)
	for gap <= 0 && len(q.waiters) > 0 {
		q.release(0)
		byTime.Inc()
		gap = t.gap(q, time.Now())
	}
	q.next.Reset(gap)
}

// gap returns the longest time between releases that lets each waiter go within the limit. A steady
// stream matters: a crowd that came together and timed out together would keep coming in waves.
func (t *Turns) gap(q *queue, now time.Time) time.Duration {
	gap := min(maxGap, t.maxWait)
	for i, w := range q.waiters {
		gap = min(gap, (t.maxWait-now.Sub(w.arrived))/time.Duration(i+1))
	}
	return gap
}

func (t *Turns) closeIfEmpty(repo string, q *queue) (closed bool) {
	if len(q.waiters) > 0 {
		return false
	}
	q.next.Stop()
	delete(t.queues, repo)
	return true
}

func (q *queue) release(i int) {
	q.waiters[i].released.Store(true)
	q.waiters[i].woken.Set()
	q.waiters = slices.Delete(q.waiters, i, i+1)
}
