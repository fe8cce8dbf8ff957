package store

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
	"quorate/internal/store/wal"
	"quorate/internal/wake"
)

func (s *Store) loadPurges() error {
	return s.db.Scan([]byte{db.PurgeKeys}, func(name, value []byte) error {
		purge := &db.StoredPurge{}
		s.notePurge(string(name), purge)
		return s.db.Decode(value, purge)
	})
}

func (s *Store) notePurge(name string, purge *db.StoredPurge) {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	s.keeper.purges[name] = purge
	s.countPurges()
	wake.Signal(s.keeper.purgeDue)
}

// countPurges needs the keeper's lock.
func (s *Store) countPurges() {
	choresWaiting.WithLabelValues("purge").Set(float64(len(s.keeper.purges)))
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

// purge finishes all the destruction that is due and possible. The database
// holds no object's bytes, so it is the files and the log that matter.
func (s *Store) purge() error {
	s.keeper.mu.Lock()
	names := slices.Sorted(maps.Keys(s.keeper.purges)) // A parent comes before its forks.
	s.keeper.mu.Unlock()
	due, before := map[string]*db.StoredPurge{}, map[string]uint64{}
	for _, name := range names {
		if purge := s.purgeOf(name); purge.Prune {
			_ = s.run("prune", name, func() error { return s.repack(name, purge) }) // It stays due.
		}
		if purge := s.purgeOf(name); !purge.Prune {
			if !purge.Moved && !purge.Inherited {
				if err := s.purgeLinks(name); err != nil {
					return err
				}
			}
			due[name], before[name] = purge, purge.Before
		}
	}
	if len(due) == 0 {
		return nil
	}
	if err := s.Sync(); err != nil {
		return err
	}
	if err := errors.Join(s.purgeFiles(due), s.db.Flush(s.ctx)); err != nil {
		return err
	}
	if err := wal.Erase(s.options.fs, s.path(logDir), before, s.pace); err != nil {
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

// purgeFiles deletes the repositories' unlisted packs, staged packs and set-aside copies.
func (s *Store) purgeFiles(due map[string]*db.StoredPurge) error {
	doomed, destroyed, families := map[string]bool{}, map[string]uint64{}, map[string]bool{}
	for name, purge := range due {
		if !purge.Moved && !s.irreplaceable(name) {
			doomed[disk.NameOf(name)], destroyed[name] = true, math.MaxUint64
			if !purge.Inherited {
				families[protocol.FamilyOf(name)] = true
			}
		}
		if err := errors.Join(s.sweep(name), s.staged.Purge(name, purge.TimeMs, s.guardStaged)); err != nil {
			return err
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
				wal.Erase(vfs.Default, filepath.Join(disk, logDir), destroyed, s.pace))
		}
	}
	return err
}

// sweep deletes the files in a repository's folder that it does not list, and then the folder if that is empty.
func (s *Store) sweep(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	folder := s.folderOf(name)
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, lock := range []*sync.Mutex{&r.repacking, &r.merging, &r.folding} {
		lock.Lock()
		defer lock.Unlock()
	}
	r.writing.Lock()
	children, err := os.ReadDir(folder)
	h := r.head.Load()
	r.writing.Unlock()
	strays := map[string]bool{}
	for _, child := range children {
		base := strings.TrimSuffix(child.Name(), filepath.Ext(child.Name()))
		if !slices.ContainsFunc(h.objects.Packs, func(p objects.Pack) bool { return p.Name == base }) {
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
