package store

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/refs"
	"quorate/internal/store/staged"
)

// task is a kind of maintenance that a repository waits for. The database has a
// key for each wait, so a restart forgets none. The numbers are part of the stored format.
type task byte

const (
	foldTask task = iota
	// mergeTask also writes reachability indexes, and repackTask commit-graphs.
	mergeTask
	repackTask
	ancestryTask
	// pruneTask is a repack that is due for garbage, however the repository is packed.
	pruneTask
	// relinkTask is a fork's repack that is due if it would share more with a relative.
	relinkTask
	// historyTask fills the gaps in the history from peers.
	historyTask
	// completeTask has no key. The next fold, clone or scrub makes up for one that a restart forgets.
	completeTask
	// landingsTask has no key either. Loading the repository makes up for one that a restart forgets.
	landingsTask
	tasks
)

func (t task) String() string {
	return [tasks]string{"fold", "merge", "repack", "ancestry", "garbage", "relink", "history", "complete", "landings"}[t]
}

// heavyWorkers is how many repositories offer a job for one task at a time. Package jobs decides how many of them run.
const heavyWorkers = 16

// keeper is the state of maintenance.
type keeper struct {
	queues [tasks]*maintenance.Queue
	// stuck says when cleaning last failed to empty a zone.
	stuck map[uint64]time.Time
	// floors has each repository's logFloor from its last eviction. One that has written
	// to many zones is then loaded for the first of them alone.
	floors    map[string]uint64
	retention maintenance.Retention
	// lastVisit is how long the scrub's last visit took, without its pauses.
	lastVisit time.Duration
	// roundBegan is when the scrub last started from the first name, or else the node. A round reads each shared file once.
	roundBegan time.Time
	// short has the names that ShortHistories returns.
	short sync.Map

	mu      sync.Mutex
	retired []retiredPack
}

// retiredPack is deleted once the log is durable up to end, and no view needs it.
type retiredPack struct {
	objects.Retired
	end uint64
}

func (k *keeper) init() {
	for t := range tasks {
		k.queues[t] = maintenance.NewQueue(t.String())
	}
	k.queues[relinkTask].Family = protocol.FamilyOf // Forks go one at a time, as each may link to what the one before has packed.
	k.stuck, k.floors = map[uint64]time.Time{}, map[string]uint64{}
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

// planPacking plans the folds, merges and indexes that the change calls for.
func (c *change) planPacking() {
	if c.objectChange.RecentSize().Exceeds(foldSize) {
		c.plan(foldTask)
	}
	if !c.objectChange.ChangesPacks() && c.storageID() == c.was.storageID() {
		return
	}
	if len(c.mergeable(nil)) > 0 || slices.ContainsFunc(c.unlinked().Packs, lacksIndex) {
		c.plan(mergeTask)
	}
	if c.wantsGraph() {
		c.plan(repackTask)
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

func (s *Store) startMaintenance() {
	// Folds keep pace with pushes and wait for nothing: putting one off would only make the next push dearer.
	const foldWorkers, lightWorkers = 4, 2
	s.serve(foldTask, foldWorkers, s.foldIfDue)
	s.serve(ancestryTask, lightWorkers, s.traceAncestors)
	s.tasks.Serve(s.keeper.queues[completeTask], heavyWorkers, s.completeLarge)
	s.tasks.Serve(s.keeper.queues[landingsTask], heavyWorkers, s.indexLandings)
	s.serve(mergeTask, heavyWorkers, s.merge)
	s.serve(repackTask, heavyWorkers, s.improve)
	s.serve(pruneTask, heavyWorkers, func(name string) error { return s.repackIfDue(name, always) })
	s.serve(relinkTask, lightWorkers, s.forks.Relink)
	s.purges.Serve(heavyWorkers)
	s.workers.Go(s.scrubLoop)
	s.workers.Go(s.reclaimLoop)
	s.tasks.Every(time.Second, "measure", func() error {
		s.restIdle(math.MaxInt)
		return errors.Join(s.measureSpace(), s.keepBallast())
	})
	var retention changeRetention
	s.tasks.Every(trimChangesEvery, "changes", func() error { return retention.trim(s) })
	s.tasks.Every(idleLifetime, "forget", s.forgetIdle)
	s.tasks.Every(5*time.Second, "expire", func() error {
		s.deleteRetired(objects.Retired.Held)
		return s.expireStaged(s.space.Cutoff(staged.Lifetime))
	})
}

// serve has workers do a task, and delete its key once it is done.
func (s *Store) serve(t task, workers int, work func(name string) error) {
	s.tasks.Serve(s.keeper.queues[t], workers, func(name string) error {
		err := work(name)
		if err != nil && !errors.Is(err, git.ErrDamaged) {
			return err
		}
		return errors.Join(err, s.update(name, lazily, func(c *change) error {
			if !s.keeper.queues[t].Has(name) {
				c.batch.Delete(db.TaskKey(byte(t), name))
			}
			return nil
		}))
	})
}

// Overdue describes, in order, the maintenance that keeps failing or has been due for long.
func (s *Store) Overdue() []string { return s.tasks.Overdue(s.purges.Overdue()) }

// overtaken reports whether work failed only because the repository changed under it.
func overtaken(err error) bool {
	return errors.Is(err, maintenance.ErrOvertaken) || errors.Is(err, pack.ErrOutdated) || errors.Is(err, refs.ErrReplaced)
}

// UnlessOvertaken calls read, which takes a view of its own, again if maintenance replaced what that view held.
func UnlessOvertaken(read func() error) error {
	const attempts = 5
	err := read()
	for i := 1; i < attempts && overtaken(err); i++ {
		err = read()
	}
	return err
}

// run does a task now, and reports how it failed.
func (s *Store) run(task, repo string, work func() error) error {
	return s.tasks.Run(task, repo, work)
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

// isRetired reports whether the pack whose files are named base has been replaced, and is still needed.
func (s *Store) isRetired(base string, needed func(objects.Retired) bool) bool {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	return slices.ContainsFunc(s.keeper.retired, func(p retiredPack) bool { return p.Base() == base && needed(p.Retired) })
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
