// Package purge destroys what a prune or a purge has taken from a repository.
//
// A purge has two steps. If it keeps the repository, a repack first replaces the packs. Each family's repacks
// run apart from the others'. The second step deletes files and erases the log, for all repositories that are ready.
//
// Invariants:
//   - A purge is due from the write that orders it until its second step has ended, whatever crashes come between.
//   - A later purge of a repository takes an earlier one's place, and the work for the earlier one does not end it.
package purge

import (
	"context"
	"maps"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

const (
	// Task is the name of purges in logs and metrics.
	Task = "purge"
	// pruneAgainAfter is how long a purge's repack waits after it was overtaken.
	pruneAgainAfter = time.Second
	// overdueAfter is how long a purge may take before an operator is told.
	overdueAfter = 10 * time.Minute
)

// Core is what purges need of their store.
type Core struct {
	DB    *db.DB
	Tasks *maintenance.Scheduler
	// Overtaken reports whether work failed only because the repository changed under it.
	Overtaken func(error) bool
	// Repack takes the first step, and then makes the second due.
	Repack func(repo string, purge *db.StoredPurge) error
	// Unlink has the forks give up their links to what a family's purges destroy.
	Unlink func(family string, due map[string]*db.StoredPurge) error
	// Sweep deletes the files that a repository does not list. It returns maintenance.ErrOvertaken during a repack or a merge.
	Sweep func(repo string) error
	// InFlight reports whether a push still needs a pack that DropStaged would delete.
	InFlight func(repo string, timeMs int64) bool
	// DropStaged deletes the packs that were staged for a repository by a time.
	DropStaged func(repo string, timeMs int64) error
	// Erase destroys the repositories' bytes in the log, and their copies elsewhere.
	Erase func(due map[string]*db.StoredPurge) error
	// Write makes a write that is in order with the repository's others.
	Write func(repo string, fill func(db.Batch)) error
}

// Purger has the purges that are due. It is safe for concurrent use.
type Purger struct {
	core Core
	// prunes has the repositories whose purge needs a repack.
	prunes *maintenance.Queue
	ready  chan struct{}

	mu  sync.Mutex
	due map[string]*db.StoredPurge
	// interrupts can end each running repack.
	interrupts map[string]context.CancelCauseFunc
}

// Open loads the purges that are due.
func Open(core Core) (*Purger, error) {
	p := &Purger{
		core: core, prunes: maintenance.NewQueue("prune"), ready: make(chan struct{}, 1),
		due: map[string]*db.StoredPurge{}, interrupts: map[string]context.CancelCauseFunc{},
	}
	p.prunes.Family = protocol.FamilyOf // Forks go one at a time, as each may link to what the one before has packed.
	return p, core.DB.Scan([]byte{db.PurgeKeys}, func(name, value []byte) error {
		purge := &db.StoredPurge{}
		err := core.DB.Decode(value, purge)
		p.Note(string(name), purge)
		return err
	})
}

// Serve starts the workers for the first step.
func (p *Purger) Serve(workers int) { p.core.Tasks.Serve(p.prunes, workers, p.Prune) }

// Ready has a value once there may be work for Finish.
func (p *Purger) Ready() <-chan struct{} { return p.ready }

// Note takes in a purge that the log has been given.
func (p *Purger) Note(repo string, purge *db.StoredPurge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due[repo] = purge
	maintenance.SetWaiting(Task, len(p.due))
	p.interrupt(repo)
	if purge.Prune {
		p.prunes.Add(repo)
	} else {
		wake.Signal(p.ready)
	}
}

// Of returns a repository's purge, or nil.
func (p *Purger) Of(repo string) *db.StoredPurge {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.due[repo]
}

// All returns the purges that are due.
func (p *Purger) All() map[string]*db.StoredPurge {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.due)
}

// InFamily reports whether a repository or any relative has a purge due. A fork may then still link to destroyed packs.
func (p *Purger) InFamily(repo string) bool {
	for name := range p.All() {
		if protocol.FamilyOf(name) == protocol.FamilyOf(repo) {
			return true
		}
	}
	return false
}

// Overdue returns the purges that an operator should hear of.
func (p *Purger) Overdue() (overdue []maintenance.Due) {
	for repo, purge := range p.All() {
		if time.Since(time.UnixMilli(purge.TimeMs)) > overdueAfter {
			overdue = append(overdue, maintenance.Due{Task: Task, Repo: repo})
		}
	}
	return overdue
}

// DestroyedAStorageID reports whether a repository is purged, or may have been before its present generation.
func DestroyedAStorageID(state *pb.State) bool {
	return state.GetBorn() > 1 || state.GetBorn() == 1 && state.Meta.StorageId == 0
}
