package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/jobs"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/wal"
	"quorate/internal/wake"
)

// A purge has two steps. If it keeps the repository, a repack first replaces the packs. Each family's
// repacks run apart from the others'. The second step deletes files and erases the log, for all repositories that are ready.

const (
	purgeChore = "purge"
	// pruneAgainAfter is how long a purge's repack waits after it was overtaken.
	pruneAgainAfter = time.Second
	// purgeOverdueAfter is how long a purge may take before an operator is told.
	purgeOverdueAfter = 10 * time.Minute
)

func (s *Store) loadPurges() error {
	return s.db.Scan([]byte{db.PurgeKeys}, func(name, value []byte) error {
		purge := &db.StoredPurge{}
		err := s.db.Decode(value, purge)
		s.notePurge(string(name), purge)
		return err
	})
}

func (s *Store) notePurge(name string, purge *db.StoredPurge) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	s.keeper.purges[name] = purge
	s.countPurges()
	s.keeper.interrupt(name)
	if purge.Prune {
		s.keeper.prunes.Add(name)
	} else {
		wake.Signal(s.keeper.purgeDue)
	}
}

// interrupt ends a repository's repack, if one runs. It needs the keeper's lock.
func (k *keeper) interrupt(name string) {
	if cancel := k.interrupts[name]; cancel != nil {
		cancel(errOvertaken)
	}
}

// untilPurge returns the context of a repack for a purge, which may be nil. It ends as soon as another purge needs the repository.
func (s *Store) untilPurge(ctx context.Context, name string, purge *db.StoredPurge) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	k := &s.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	k.interrupts[name] = cancel
	if k.purges[name] != purge {
		k.interrupt(name)
	}
	return ctx, func() {
		cancel(nil)
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.interrupts, name)
	}
}

// countPurges needs the keeper's lock.
func (s *Store) countPurges() {
	maintenance.SetWaiting(purgeChore, len(s.keeper.purges))
}

func (s *Store) purgeOf(name string) *db.StoredPurge {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	return s.keeper.purges[name]
}

// destroyedAStorageID reports whether a repository is purged, or may have been before its present generation.
func destroyedAStorageID(state *pb.State) bool {
	return state.GetBorn() > 1 || state.GetBorn() == 1 && state.Meta.StorageId == 0
}

// pruneForPurge takes a purge's first step.
func (s *Store) pruneForPurge(name string) error {
	purge := s.purgeOf(name)
	if !purge.GetPrune() {
		return nil
	}
	switch err := s.repack(name, purge); {
	case err == nil:
		wake.Signal(s.keeper.purgeDue)
		return nil
	case overtaken(err):
		return maintenance.NotYet(pruneAgainAfter)
	case errors.Is(err, git.ErrDamaged): // Unlike other chores, a purge is still due after the repair.
		return errors.Join(err, maintenance.NotYet(maintenance.RetryAfter))
	default:
		return err
	}
}

func (s *Store) overduePurges() (overdue []maintenance.Due) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	for repo, purge := range s.keeper.purges {
		if time.Since(time.UnixMilli(purge.TimeMs)) > purgeOverdueAfter {
			overdue = append(overdue, maintenance.Due{Chore: purgeChore, Repo: repo})
		}
	}
	return overdue
}

// purge takes the second step of every purge that is ready for it. One that fails or must wait stays due, and holds up no other family's.
func (s *Store) purge() error {
	families := map[string]map[string]*db.StoredPurge{}
	s.keeper.mu.Lock()
	for name, purge := range s.keeper.purges {
		if family := protocol.FamilyOf(name); !purge.Prune {
			if families[family] == nil {
				families[family] = map[string]*db.StoredPurge{}
			}
			families[family][name] = purge
		}
	}
	s.keeper.mu.Unlock()
	ready := map[string]*db.StoredPurge{}
	var failures error
	for family, due := range families {
		links := s.purgeLinks(family, due)
		for name, purge := range due {
			err := s.chores.Attempt(purgeChore, name, func() error {
				return cmp.Or(links, errors.Join(s.sweepForPurge(name), s.staged.Purge(name, purge.TimeMs, s.guardStaged)))
			})
			if err == nil {
				ready[name] = purge
			} else if !overtaken(err) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return errors.Join(failures, s.finishPurges(ready))
}

// finishPurges deletes what is set aside, and erases the log. The database holds no object's bytes.
func (s *Store) finishPurges(due map[string]*db.StoredPurge) error {
	if len(due) == 0 {
		return nil
	}
	before := map[string]uint64{}
	for name, purge := range due {
		before[name] = purge.Before
	}
	if err := s.Sync(); err != nil {
		return err
	}
	if err := errors.Join(s.purgeQuarantine(due), s.db.Flush(s.ctx)); err != nil {
		return err
	}
	if err := s.eraseLog(s.options.fs, s.path(logDir), before); err != nil {
		return err
	}
	for name, purge := range due {
		s.options.Purged(name)
		err := s.update(name, lazily, func(c *change) error {
			s.keeper.mu.Lock()
			defer s.keeper.mu.Unlock()
			if s.keeper.purges[name] == purge {
				delete(s.keeper.purges, name)
				s.countPurges()
				c.batch.Delete(db.NamedKey(db.PurgeKeys, name))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) eraseLog(files vfs.FS, dir string, before map[string]uint64) error {
	return s.paced(jobs.Cleaning, purgeChore, func(pace func() error) error { return wal.Erase(files, dir, before, pace) })
}

// purgeQuarantine deletes the repositories' set-aside copies.
func (s *Store) purgeQuarantine(due map[string]*db.StoredPurge) error {
	doomed, destroyed, families := map[string]bool{}, map[string]uint64{}, map[string]bool{}
	for name, purge := range due {
		if !purge.Moved && !s.irreplaceable(name) {
			doomed[disk.NameOf(name)], destroyed[name] = true, math.MaxUint64
			if !purge.Inherited {
				families[protocol.FamilyOf(name)] = true
			}
		}
	}
	forks, err := s.quarantinedForks(families)
	if err != nil {
		return err
	}
	for _, name := range forks {
		doomed[disk.NameOf(name)] = true
	}
	theirs := func(child fs.DirEntry) bool {
		owner, _, _ := strings.Cut(child.Name(), "-")
		return doomed[owner]
	}
	err = errors.Join(removeIn(s.path(quarantineDir), theirs), syncPath(s.path(stagedDir)))
	if err != nil || len(doomed) == 0 {
		return err
	}
	asides, err := os.ReadDir(s.path(quarantineDir))
	for _, aside := range asides {
		if disk := s.path(quarantineDir, aside.Name()); isQuarantinedDisk(aside) {
			err = errors.Join(err,
				removeIn(filepath.Join(disk, packsDir), theirs), removeIn(filepath.Join(disk, stagedDir), theirs),
				s.eraseLog(vfs.Default, filepath.Join(disk, logDir), destroyed))
		}
	}
	return err
}

// sweep is sweepUnlessBusy for the scrub, which comes round again.
func (s *Store) sweep(name string) error {
	if err := s.sweepUnlessBusy(name); !errors.Is(err, errOvertaken) {
		return err
	}
	return nil
}

// sweepForPurge is sweepUnlessBusy, and ends the repack that may be in the way of the next attempt.
func (s *Store) sweepForPurge(name string) error {
	s.keeper.mu.Lock()
	s.keeper.interrupt(name)
	s.keeper.mu.Unlock()
	return s.sweepUnlessBusy(name)
}

// sweepUnlessBusy deletes the files in a repository's folder that it does not list, and then the folder
// if that is empty. It returns errOvertaken during a repack or a merge, which may take any time.
func (s *Store) sweepUnlessBusy(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	folder := s.folderOf(name)
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if !r.repacking.TryLock() {
		return errOvertaken
	}
	defer r.repacking.Unlock()
	for _, lock := range []*jobs.Mutex{&r.merging, &r.completion} {
		if !lock.TryLock() {
			return errOvertaken
		}
		defer lock.Unlock()
	}
	r.folding.Lock()
	defer r.folding.Unlock()
	r.writing.Lock()
	children, err := os.ReadDir(folder)
	st := r.state.Load()
	r.writing.Unlock()
	strays := map[string]bool{}
	for _, child := range children {
		base := strings.TrimSuffix(child.Name(), filepath.Ext(child.Name()))
		if !slices.ContainsFunc(st.objects.Packs, func(p objects.Pack) bool { return p.Name == base }) {
			strays[child.Name()] = true
		}
	}
	if err == nil && len(strays) > 0 {
		err = s.Sync()
	}
	if err != nil {
		return err
	}
	if err := s.disk.RemoveIn(folder, func(name string) bool { return strays[name] }); err != nil {
		return err
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	_ = os.Remove(folder) // It stays unless it is empty.
	return nil
}
