package store

import (
	"errors"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/purge"
	"quorate/internal/store/wal"
)

func (s *Store) loadPurges() (err error) {
	s.purges, err = purge.Open(purge.Core{
		DB: s.db, Tasks: s.tasks, Overtaken: overtaken, Repack: s.repack, Sweep: s.sweepUnlessBusy, Erase: s.erase,
		Unlink:     func(family string, due map[string]*db.StoredPurge) error { return s.forks.Unlink(family, due) },
		InFlight:   func(repo string, timeMs int64) bool { return s.staged.InFlight(repo, timeMs) },
		DropStaged: func(repo string, timeMs int64) error { return s.staged.Purge(repo, timeMs, s.guardStaged) },
		Write: func(repo string, fill func(db.Batch)) error {
			return s.update(repo, lazily, func(c *change) error { fill(c.batch); return nil })
		},
	})
	return err
}

// erase implements purge.Core.Erase. The database holds no object's bytes.
func (s *Store) erase(due map[string]*db.StoredPurge) error {
	before := map[string]uint64{}
	for name, one := range due {
		before[name] = one.Before
	}
	if err := s.Sync(); err != nil {
		return err
	}
	if err := errors.Join(s.quarantine.Purge(s.ctx, due), s.db.Flush(s.ctx)); err != nil {
		return err
	}
	err := s.paced(jobs.Cleaning, purge.Task, func(pace func() error) error {
		return wal.Erase(s.options.fs, s.path(disk.LogDir), before, pace)
	})
	if err != nil {
		return err
	}
	for name := range due {
		s.options.Purged(name)
	}
	return nil
}

// Remains is what a store still has of a repository's pruned or purged objects.
type Remains struct {
	// State is the replica's. Its position is zero if the store has none.
	State *pb.State
	// Purging says that the store has yet to finish destroying them.
	Purging bool
	// Objects are those asked about that the replica holds.
	Objects [][]byte
	// PlainPointers has an id for each of those that is a pointer of Git LFS: that of the pointer with only the file's id and size.
	PlainPointers [][]byte
	// Quarantined names the folders, within the data folder, that have a copy which was set aside.
	Quarantined []string
}

// Remains looks for what is left of a repository whose state in the cluster is now.
func (s *Store) Remains(repo string, now *pb.State, objects [][]byte) (Remains, error) {
	s.sharedDirs.withdraw(repo)
	// Each step of a purge is noted before the one before it is forgotten, so they are read in that order.
	row, err := s.Row(repo)
	if err != nil {
		return Remains{}, err
	}
	r := Remains{State: row.State}
	r.Quarantined, r.Purging, err = s.quarantine.Remains(repo, row.State.Position > 0, now)
	if err != nil {
		return r, err
	}
	r.Purging = r.Purging || s.purges.InFamily(repo)
	// No entry tells a store without the repository of the purge, and a crash may have left it part of a copy.
	if row.State.Position == 0 {
		s.staged.DropCopy(repo)
		if err := s.sweepUnlessBusy(repo); errors.Is(err, maintenance.ErrOvertaken) {
			r.Purging = true
		} else if err != nil {
			return r, err
		}
	}

	if len(objects) == 0 {
		return r, nil
	}
	v, err := s.Read(repo)
	if err != nil {
		return r, err
	}
	defer v.Close()
	r.Objects, err = sift(v.state.source(), objects, true)
	if err == nil && v.state.objects.HasLinks() {
		r.Objects, err = v.ownOf(r.Objects)
	}
	for _, id := range r.Objects {
		if plain, is := v.plainPointer(git.IDOf(id)); is {
			r.PlainPointers = append(r.PlainPointers, plain.Bytes())
		}
	}
	return r, err
}

// plainPointer takes an object that cannot be read for no pointer, as damage must not stop an erase. The other replicas are asked too.
func (v *View) plainPointer(id git.ID) (_ git.ID, is bool) {
	source := v.source()
	if size, err := source.Size(id); err != nil || size > git.MaxLFSPointerBytes {
		return git.ID{}, false
	}
	object, err := source.Read(id)
	pointer, is := git.ParseLFSPointer(object.Data)
	if err != nil || !is {
		return git.ID{}, false
	}
	plain, err := source.Format().Hash(git.Blob, pointer.Blob())
	return plain, err == nil
}
