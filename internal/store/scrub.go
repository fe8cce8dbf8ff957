package store

import (
	"context"
	"errors"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/base/wake"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/visible"
)

// scrubLoop visits every repository in turn. Its place is stored, so that restarts starve none.
func (s *Store) scrubLoop() {
	var place db.StoredScrub
	if _, err := s.db.Get([]byte{db.ScrubKey}, &place); err != nil {
		return
	}
	s.keeper.roundBegan = time.Now()
	for {
		// A pause is short enough to notice that the node has filled up.
		began := time.Now()
		for pause := time.Nanosecond; pause > 0; {
			if s.sleep(min(pause, wake.OnBeat(10*time.Second))) != nil {
				return
			}
			share := s.options.ScrubEvery / time.Duration(1+s.names.Load())
			pause = max(share, time.Duration(s.options.scrubRest)*s.keeper.lastVisit, 10*time.Millisecond) - time.Since(began)
		}
		s.keeper.lastVisit = 0
		_ = s.run("scrub", "", func() error { return s.scrubNext(&place) }) // The next round goes on, or finds the store closed.
	}
}

func (s *Store) scrubNext(place *db.StoredScrub) error {
	next := ""
	err := s.Repos("", place.After, func(name string, _ *pb.Row) bool {
		next = name
		return false
	})
	if err != nil {
		return err
	}
	place.After = next
	if next == "" {
		s.keeper.roundBegan = time.Now()
		return errors.Join(s.quarantine.ExpireRepos(s.cutoff()), s.paced(jobs.Maintenance, "scrub", s.db.Verify))
	}
	_ = s.run("visit", next, func() error { return s.scrub(next) }) // One repository must not hold up the rest.
	return s.write(lazily, func(b db.Batch) error { b.Put([]byte{db.ScrubKey}, place); return nil })
}

// scrub checks one repository, and does whatever maintenance an idle one misses.
func (s *Store) scrub(name string) error {
	return s.inJob(s.WalkJob(jobs.Maintenance, name), func(ctx context.Context) error {
		defer func() { s.keeper.lastVisit = jobs.TimeRun(ctx) }()
		return s.scrubIn(ctx, name)
	})
}

func (s *Store) scrubIn(ctx context.Context, name string) error {
	if err := errors.Join(s.trim(name), s.sweep(name), s.complete(ctx, name, largeThinPack)); err != nil {
		return err
	}
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.state.row.Diverged {
		return nil
	}
	if err := v.VerifySince(ctx, s.keeper.roundBegan); errors.Is(err, ErrGap) { // The rest of the visit must not wait for what may be lost.
		s.options.Log.Warn("the scrub found a gap in a history", "repo", name, "error", err)
	} else if err != nil {
		return err
	}
	if protocol.IsFork(v.state.meta()) {
		if err := s.request(relinkTask, name); err != nil {
			return err
		}
	}
	v.requestPacking()
	garbage, err := s.hasGarbage(ctx, name)
	if garbage {
		return s.request(pruneTask, name)
	}
	return err
}

// hasGarbage reports whether a repack would leave any object out, or half of the copies. Packs share the bases of their deltas.
func (s *Store) hasGarbage(ctx context.Context, name string) (bool, error) {
	v, err := s.Read(name)
	if err != nil {
		return false, err
	}
	defer v.Close()
	published := v.state.published()
	stored := published.Size().Objects
	if abandoned := len(published.Packs) < len(v.state.objects.Packs); abandoned || stored == 0 {
		return abandoned, nil
	}
	if v.state.objects.HasLinks() {
		return v.hasOwnGarbage()
	}
	walk, err := v.walk(ctx)
	if err == nil {
		err = v.markKept(walk)
	}
	if err != nil {
		return false, err
	}
	singles, err := published.Where(objects.Pack.Thin).IDs()
	distinct := walk.Objects.Within(walk.Objects.Source.Files)
	for i := 0; err == nil && i < len(singles); i++ {
		var n pack.Number
		n, err = walk.Objects.Number(singles[i])
		distinct.Add(n)
	}
	needed := walk.Marks.Len()
	return err == nil && (needed < distinct.Len() || uint64(needed) <= stored/2), err
}

// hasOwnGarbage is hasGarbage for a fork with links, of which only its own packs count.
func (v *View) hasOwnGarbage() (bool, error) {
	own := v.state.unlinked()
	ids, err := own.IDs()
	if err != nil {
		return false, err
	}
	if len(ids) <= largeObjects {
		return v.hasUnreachedAmongFew(ids)
	}
	unreached, err := visible.BeyondHistory(v.s.ctx, seen{v}, ids)
	return len(unreached) > 0, err
}

// hasUnreachedAmongFew walks only what the linked packs lack, so it costs nothing for the size of the family.
// An object that those have too is no garbage, as it would stay.
func (v *View) hasUnreachedAmongFew(own []git.ID) (bool, error) {
	roots, err := v.keptRoots()
	if err != nil || len(own) == 0 {
		return false, err
	}
	linked := v.state.linkedOn(v.state.storageID()).Source(v.state.format())
	linked.Unconfirmed = true // The visit has just checked the indexes, and a repack looks again before it deletes.
	reached, err := reachedOutside(v.state.source(), linked, roots, anyCount)
	kept := git.SetOf(git.RawIDs(reached))
	for i := 0; i < len(own) && err == nil; i++ {
		var shared bool
		if shared, err = linked.Has(own[i]); err == nil && !shared && !kept.Has(own[i].Bytes()) {
			return true, nil
		}
	}
	return false, err
}
