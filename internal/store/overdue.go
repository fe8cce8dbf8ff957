package store

import (
	"maps"
	"slices"
	"time"
)

const (
	// A purge is overdue after purgeOverdueAfter, and other maintenance after taskOverdueAfter. A repack
	// may have to wait for half an hour after a repair, and then for its turn among the replicas.
	purgeOverdueAfter = 10 * time.Minute
	taskOverdueAfter  = 2 * time.Hour
	// overdueFailures in a row make maintenance overdue at any age.
	overdueFailures = 2
)

// job is one kind of maintenance for one repository.
type job struct{ kind, repo string }

// noteResult counts the failures of a job since its last success.
func (k *keeper) noteResult(j job, failed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if failed {
		k.failures[j]++
	} else {
		delete(k.failures, j)
	}
}

// Overdue describes, in order, the maintenance that keeps failing or has been due for long.
func (s *Store) Overdue() []string {
	k, now, found := &s.keeper, time.Now(), map[string]bool{}
	add := func(j job) { found[j.kind+" of "+j.repo] = true }
	for t := range tasks {
		for _, repo := range k.queues[t].DueBefore(now.Add(-taskOverdueAfter)) {
			add(job{t.String(), repo})
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for repo, purge := range k.purges {
		if now.Sub(time.UnixMilli(purge.TimeMs)) > purgeOverdueAfter {
			add(job{purgeChore, repo})
		}
	}
	for j, failures := range k.failures {
		if failures >= overdueFailures {
			add(j)
		}
	}
	return slices.Sorted(maps.Keys(found))
}
