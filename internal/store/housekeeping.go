package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/refs"
	"quorate/internal/store/staged"
	"quorate/internal/wake"
)

// task is a kind of maintenance that a repository waits for. The database has a
// key for each wait, so a restart forgets none. The numbers are part of the stored format.
type task byte

const (
	foldTask task = iota
	mergeTask
	repackTask
	ancestryTask
	// pruneTask is a repack that is due for garbage, however the repository is packed.
	pruneTask
	// relinkTask is a fork's repack that is due if it would share more with a relative.
	relinkTask
	tasks
)

func (t task) String() string {
	return [tasks]string{"fold", "merge", "repack", "ancestry", "garbage", "relink"}[t]
}

const (
	// retryAfter is how long a task waits after it has failed, or was overtaken.
	retryAfter = 15 * time.Second
	// failedRest is how many times as long as a failed attempt took its task waits, if that is longer.
	failedRest = 4
	// failurePause is how long a worker waits after a failure.
	failurePause = 50 * time.Millisecond
	// heavyWorkers is how many repositories offer the scheduler a job for one task at a time. It decides how many of them run.
	heavyWorkers = 16
)

// errOvertaken says that a repository changed under a task, which left it as it was.
var errOvertaken = errors.New("the repository changed meanwhile")

// notYet is the error of a task that may not run for so long.
type notYet time.Duration

func (d notYet) Error() string { return "it must wait for " + time.Duration(d).String() }

// keeper is the state of maintenance.
type keeper struct {
	queues [tasks]*maintenance.Queue
	// prunes has the repositories whose purge needs a repack.
	prunes *maintenance.Queue
	// stuck says when cleaning last failed to empty a zone.
	stuck map[uint64]time.Time
	// floors has each repository's logFloor from its last eviction. One that has written
	// to many zones is then loaded for the first of them alone.
	floors    map[string]uint64
	retention maintenance.Retention
	// purgeDue wakes the purger.
	purgeDue chan struct{}

	mu      sync.Mutex
	retired []retiredPack
	purges  map[string]*db.StoredPurge
	// interrupts can end each running repack.
	interrupts map[string]context.CancelCauseFunc
	failures   map[job]int
}

// retiredPack is deleted once the log is durable up to end, and no view needs it.
type retiredPack struct {
	objects.Retired
	end uint64
}

func (k *keeper) init() {
	for t := range tasks {
		k.queues[t] = maintenance.NewQueue(choresWaiting.WithLabelValues(t.String()))
	}
	k.prunes = maintenance.NewQueue(choresWaiting.WithLabelValues("prune"))
	// Forks go one at a time, as each may link to what the one before has packed.
	k.prunes.Family, k.queues[relinkTask].Family = protocol.FamilyOf, protocol.FamilyOf
	k.interrupts, k.failures = map[string]context.CancelCauseFunc{}, map[job]int{}
	k.stuck, k.floors = map[uint64]time.Time{}, map[string]uint64{}
	k.purgeDue, k.purges = make(chan struct{}, 1), map[string]*db.StoredPurge{}
}

func (s *Store) loadTasks() error {
	return s.db.Scan([]byte{db.TaskKeys}, func(rest, _ []byte) error {
		s.keeper.queues[rest[0]].Add(string(rest[1:]))
		return nil
	})
}

// plan has a task follow the change.
func (c *change) plan(t task) {
	if !c.planned[t] && !c.s.keeper.queues[t].Has(c.r.name) {
		c.planned[t] = true
		c.batch.Set(db.TaskKey(byte(t), c.r.name), nil)
	}
}

// planPacking plans the folds and merges that the change calls for.
func (c *change) planPacking() {
	if c.objectChange.RecentSize().Exceeds(foldSize) {
		c.plan(foldTask)
	}
	if c.objectChange.ChangesPacks() && c.wantsMerge() {
		c.plan(mergeTask)
	}
}

// request has a task run for a repository.
func (s *Store) request(t task, name string) error {
	if s.keeper.queues[t].Has(name) {
		return nil
	}
	return s.update(name, lazily, func(c *change) error {
		c.plan(t)
		return nil
	})
}

func (s *Store) startHousekeeping() {
	// Folds keep pace with pushes and wait for nothing: putting one off would only make the next push dearer.
	const foldWorkers, lightWorkers = 4, 2
	s.serve(foldTask, foldWorkers, s.foldIfDue)
	s.serve(ancestryTask, lightWorkers, s.traceAncestors)
	s.serve(mergeTask, heavyWorkers, s.merge)
	s.serve(repackTask, heavyWorkers, func(name string) error { return s.repackIfDue(name, (*repoState).wantsBitmap) })
	s.serve(pruneTask, heavyWorkers, func(name string) error { return s.repackIfDue(name, func(*repoState) bool { return true }) })
	s.serve(relinkTask, lightWorkers, s.relinkIfDue)
	for range heavyWorkers {
		s.workers.Go(func() { s.keeper.prunes.Serve(s.ctx, s.pruneForPurge) })
	}
	s.workers.Go(s.scrubLoop)
	s.workers.Go(s.reclaimLoop)
	s.every(time.Second, "measure", s.measureSpace)
	s.every(trimChangesEvery, "changes", func() error { return s.trimChanges(time.Now().Add(-s.options.History)) })
	s.every(idleLifetime, "forget", s.forgetIdle)
	s.every(5*time.Second, "expire", func() error {
		s.deleteRetired(objects.Retired.Held)
		return s.expireStaged(s.space.Cutoff(staged.Lifetime))
	})
}

func (s *Store) serve(t task, workers int, work func(name string) error) {
	attempt := func(name string) time.Duration {
		began := time.Now()
		err := s.runJob(job{t.String(), name}, func() error { return work(name) })
		if wait, waits := errors.AsType[notYet](err); waits {
			return time.Duration(wait)
		}
		if err == nil || errors.Is(err, git.ErrDamaged) { // Repair replaces the objects.
			err = s.update(name, lazily, func(c *change) error {
				if !s.keeper.queues[t].Has(name) {
					c.batch.Delete(db.TaskKey(byte(t), name))
				}
				return nil
			})
		}
		switch {
		case err == nil:
			return 0
		case overtaken(err):
			return retryAfter
		default:
			return max(retryAfter, failedRest*time.Since(began))
		}
	}
	for range workers {
		s.workers.Go(func() { s.keeper.queues[t].Serve(s.ctx, attempt) })
	}
}

func (s *Store) every(period time.Duration, chore string, work func() error) {
	s.workers.Go(func() {
		for s.sleep(wake.OnBeat(period)) == nil {
			_ = s.run(chore, "", work) // It comes round again.
		}
	})
}

// overtaken reports whether work failed only because the repository changed under it.
func overtaken(err error) bool {
	return errors.Is(err, errOvertaken) || errors.Is(err, pack.ErrOutdated) || errors.Is(err, refs.ErrReplaced)
}

// UnlessOvertaken calls read, which takes a view of its own, again if housekeeping replaced what that view held.
func UnlessOvertaken(read func() error) error {
	const attempts = 5
	err := read()
	for i := 1; i < attempts && overtaken(err); i++ {
		err = read()
	}
	return err
}

// run does a chore, and reports how it failed.
func (s *Store) run(chore, repo string, work func() error) error {
	began := time.Now()
	err := work()
	choreSeconds.WithLabelValues(chore).Add(time.Since(began).Seconds())
	if err == nil || s.ctx.Err() != nil || overtaken(err) || errors.As(err, new(notYet)) {
		return err
	}
	choreFailures.WithLabelValues(chore).Inc()
	s.options.Log.Warn("housekeeping failed", "chore", chore, "repo", repo, "error", err)
	if repo != "" && errors.Is(err, git.ErrDamaged) {
		s.options.Unsound(repo)
	}
	_ = s.sleep(failurePause) // The next may fail alike.
	return err
}

// runJob is run for work that is tried until it succeeds. Damage does not count as its failure, as repair deals with that.
func (s *Store) runJob(j job, work func() error) error {
	err := s.run(j.kind, j.repo, work)
	if !overtaken(err) && !errors.As(err, new(notYet)) {
		s.keeper.noteResult(j, err != nil && !errors.Is(err, git.ErrDamaged))
	}
	return err
}

// sleep returns an error if the store closes.
func (s *Store) sleep(d time.Duration) error { return wake.After(s.ctx, d) }

func (s *Store) retire(packs []objects.Retired, end uint64) {
	for _, p := range packs {
		s.keeper.mu.Lock()
		s.keeper.retired = append(s.keeper.retired, retiredPack{p, end})
		s.keeper.mu.Unlock()
	}
}

// deleteRetired deletes the packs that no crash can bring back, unless they are needed.
func (s *Store) deleteRetired(needed func(objects.Retired) bool) {
	k := &s.keeper
	var due []retiredPack
	k.mu.Lock()
	k.retired = slices.DeleteFunc(k.retired, func(p retiredPack) bool {
		if p.end > s.log.Applied().Address || needed(p.Retired) {
			return false
		}
		due = append(due, p)
		return true
	})
	k.mu.Unlock()
	for _, p := range due {
		p.Remove()
	}
}
