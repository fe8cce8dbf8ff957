package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"quorate/internal/git"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
	"quorate/internal/wake"
)

const (
	// retiredLifetime lets views finish with a file that housekeeping has replaced.
	retiredLifetime = 10 * time.Second
	// yieldStep and maxYield pace housekeeping while live work is slow. It never stops, or it would not keep up.
	yieldStep = 50 * time.Millisecond
	maxYield  = time.Second
	// maxWaiting bounds a queue. What does not fit is planned again by the next push or the scrub.
	maxWaiting = 1 << 16
)

// errOvertaken says that a repository changed under a chore, which left it as it was.
var errOvertaken = errors.New("the repository changed meanwhile")

// keeper is the state of housekeeping.
type keeper struct {
	folds, merges, repacks queue
	// stuck says when cleaning last failed to empty a zone.
	stuck map[uint64]time.Time
	// garbage has the names among repacks in which the scrub found something to prune.
	garbage sync.Map
	// purgeDue wakes the purger.
	purgeDue chan struct{}

	mu      sync.Mutex
	retired []retiredPack
	purges  map[string]*db.StoredPurge
}

// retiredPack is deleted once the write that unlisted it is durable, and a while has passed.
type retiredPack struct {
	base string
	end  uint64
	at   time.Time
}

func (k *keeper) init() {
	k.folds.init("fold")
	k.merges.init("merge")
	k.repacks.init("repack")
	k.stuck = map[uint64]time.Time{}
	k.purgeDue, k.purges = make(chan struct{}, 1), map[string]*db.StoredPurge{}
}

// queue holds each repository that waits for one chore once, in order.
type queue struct {
	chore string
	wake  chan struct{}

	mu      sync.Mutex
	order   []string
	waiting map[string]bool
}

func (q *queue) init(chore string) {
	q.chore, q.wake, q.waiting = chore, make(chan struct{}, 1), map[string]bool{}
}

func (q *queue) add(name string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.waiting[name] && len(q.order) < maxWaiting {
		q.waiting[name], q.order = true, append(q.order, name)
		choresWaiting.WithLabelValues(q.chore).Inc()
		wake.Signal(q.wake)
	}
}

// next waits for a repository, and returns how many wait behind it.
func (q *queue) next(ctx context.Context) (name string, behind int, ok bool) {
	for ctx.Err() == nil {
		q.mu.Lock()
		if ok = len(q.order) > 0; ok {
			name, q.order = q.order[0], q.order[1:]
			delete(q.waiting, name)
			choresWaiting.WithLabelValues(q.chore).Dec()
		}
		behind = len(q.order)
		q.mu.Unlock()
		if ok {
			return name, behind, true
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	return "", 0, false
}

// plan queues the chores that a head calls for.
func (s *Store) plan(name string, h *head) {
	if h.wantsFold() {
		s.keeper.folds.add(name)
	}
	if len(h.mergeable(nil)) > 0 {
		s.keeper.merges.add(name)
	}
	if h.wantsBitmap() {
		s.keeper.repacks.add(name)
	}
}

func (s *Store) startHousekeeping() {
	for range 2 { // One waits for the disk while the other works.
		s.workers.Go(func() { s.serve(&s.keeper.folds, s.foldIfDue) })
		s.workers.Go(func() { s.serve(&s.keeper.merges, s.merge) })
	}
	s.workers.Go(s.repackLoop)
	s.workers.Go(s.scrubLoop)
	s.workers.Go(s.reclaimLoop)
	s.every(time.Second, "measure", s.measureSpace)
	s.every(idleLifetime, "forget", s.forgetIdle)
	s.every(5*time.Second, "expire", func() error {
		s.deleteRetired(time.Now().Add(-retiredLifetime))
		return s.expireStaged(s.space.cutoff(stagedLifetime))
	})
}

func (s *Store) serve(q *queue, chore func(name string) error) {
	for {
		name, behind, ok := q.next(s.ctx)
		if !ok || s.yield(maxYield/time.Duration(1+behind)) != nil {
			return
		}
		s.run(q.chore, name, func() error { return chore(name) })
	}
}

func (s *Store) every(period time.Duration, chore string, work func() error) {
	s.workers.Go(func() {
		for s.sleep(period) == nil {
			s.run(chore, "", work)
		}
	})
}

// run does a chore, reports how it failed, and returns how long it took.
func (s *Store) run(chore, repo string, work func() error) time.Duration {
	began := time.Now()
	err := work()
	took := time.Since(began)
	choreSeconds.WithLabelValues(chore).Add(took.Seconds())
	if err == nil || s.ctx.Err() != nil || errors.Is(err, errOvertaken) || errors.Is(err, errOutdated) || errors.Is(err, refs.ErrReplaced) {
		return took
	}
	choreFailures.WithLabelValues(chore).Inc()
	s.options.Log.Warn("housekeeping failed", "chore", chore, "repo", repo, "error", err)
	if repo != "" && errors.Is(err, git.ErrDamaged) {
		s.options.Unsound(repo)
	}
	_ = s.sleep(yieldStep) // The next may fail alike.
	return took
}

// sleep returns an error if the store closes.
func (s *Store) sleep(d time.Duration) error { return wake.After(s.ctx, d) }

// yield waits while live work is slow, up to a limit.
func (s *Store) yield(limit time.Duration) error {
	for ; limit > 0 && s.options.Busy() && s.ctx.Err() == nil; limit -= yieldStep {
		_ = s.sleep(min(limit, yieldStep))
	}
	return s.ctx.Err()
}

func (s *Store) retire(base string, end uint64) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	s.keeper.retired = append(s.keeper.retired, retiredPack{base, end, time.Now()})
}

func (s *Store) deleteRetired(before time.Time) {
	k, n := &s.keeper, 0
	k.mu.Lock()
	for n < len(k.retired) && !k.retired[n].at.After(before) && k.retired[n].end <= s.log.Applied().Address {
		n++
	}
	due := k.retired[:n]
	k.retired = k.retired[n:]
	k.mu.Unlock()
	for _, p := range due {
		removePack(p.base)
	}
}
