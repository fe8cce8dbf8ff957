package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

// A prune normally follows the snapshot that brings it, and keeps what the stored references reach. A full replica that has
// missed many references has no room to store those until the prune has run. So it prunes first, by the snapshot in memory.
//
// Invariants:
//   - It destroys only what installing the snapshot and then pruning would, so it needs no proof that another copy exists.
//   - The replica's own references may name what was destroyed. So the write that drops the objects marks it diverged.

// bringsPrune reports whether a snapshot goes on from the replica's state, and has had a prune since.
func (c *change) bringsPrune(snapshot *pb.Snapshot) (bool, error) {
	published, meta := c.row.State, snapshot.State.GetMeta()
	if c.storageID() == 0 || meta.GetStorageId() != c.storageID() || meta.PurgedMs <= c.meta().PurgedMs ||
		snapshot.State.Position <= published.Position {
		return false, nil
	}
	successor, err := c.entryAt(snapshot, published.Position+1)
	return err == nil && (successor == nil || bytes.Equal(successor.Parent, published.Id)), err
}

// pruneAhead makes the prune that a snapshot brings, if any. It returns replica.ErrMadeRoom once it has.
func (s *Store) pruneAhead(name string, snapshot *pb.Snapshot) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	was, prunedMs := r.state.Load(), snapshot.State.GetMeta().GetPurgedMs()
	if due, err := (&change{repoState: *was, was: was, s: s, r: r}).bringsPrune(snapshot); !due || r.prunedAheadMs.Load() == prunedMs {
		return err
	}
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	roots, err := v.rootsOf(snapshot)
	if v.Close(); err != nil || len(roots) == 0 {
		return err
	}
	spec := s.rewriteJob(jobs.Request, name, repackTask.String(), searchBytes, (*repoState).unlinked)
	if err := s.inJob(spec, func(ctx context.Context) error { return s.repackAhead(ctx, r, snapshot, roots) }); err != nil {
		return err
	}
	r.prunedAheadMs.Store(prunedMs) // If the snapshot still does not fit, a second repack would free nothing.
	return replica.ErrMadeRoom
}

// rootsOf returns what keptRoots would, once a snapshot is installed.
// It returns none if the object of a reference has yet to be copied, as nothing then shows which of the others it reaches.
func (v *View) rootsOf(snapshot *pb.Snapshot) ([]git.ID, error) {
	tips, replaced := git.IDSet{}, git.IDSet{}
	for _, ref := range snapshot.Refs {
		tips.Add(ref.Id)
	}
	if lacking, err := sift(v.state.source(), tips.List(), false); err != nil || len(lacking) > 0 {
		return nil, err
	}
	note := func(entries []*pb.Entry) error {
		for _, entry := range entries {
			for _, voted := range entry.Pushes {
				for _, u := range protocol.AppliedUpdates(voted) {
					if len(u.Old) == v.state.format().Size() {
						replaced.Add(u.Old)
					}
				}
			}
			if slices.ContainsFunc(entry.Pushes, endsFormerValues) {
				clear(replaced)
			}
		}
		return nil
	}
	if len(snapshot.Entries) > 0 {
		if err := v.AddedHistory(v.Row().State.Position, snapshot.Entries[0].Position-1, note); err != nil {
			return nil, err
		}
	}
	_ = note(snapshot.Entries) // It never fails.
	held, err := sift(v.state.source(), replaced.List(), true)
	return git.IDsOf(append(tips.List(), held...)), err
}

// repackAhead is repackIn for the roots of a snapshot.
func (s *Store) repackAhead(ctx context.Context, r *repo, snapshot *pb.Snapshot, roots []git.ID) error {
	r.repacking.Lock()
	defer r.repacking.Unlock()
	defer s.endPrune(r)
	v, folded, err := s.watchAndFold(r, true, roots)
	if err != nil {
		return err
	}
	v, release := v.forLongWork()
	defer release()
	from, err := s.forks.DonorForRepack(relative{v})
	if err != nil {
		return err
	} else if from != nil {
		defer from.Close()
	}
	result, err := v.repacked(ctx, from, true)
	replace := func(c *change) (err error) {
		if due, err := c.bringsPrune(snapshot); !due || r.pruning.spoiled {
			return cmp.Or(err, maintenance.ErrOvertaken)
		}
		if result, err = v.extend(ctx, result, r.pruning.reliedOn(), anyCount); err != nil {
			return err
		}
		if err := cmp.Or(c.follows(v.state), c.keepIfLeftOut(snapshot)); err != nil {
			return err
		}
		c.objectChange.ReplacePacks(objects.Among(v.state.objects.Packs), result...)
		c.era = s.eras.Add(1)
		c.dropLandingIndex()
		c.forgetAncestors()
		c.setPurge(&db.StoredPurge{Before: folded, TimeMs: time.Now().UnixMilli()})
		c.markDiverged()
		return nil
	}
	if err == nil {
		err = from.UnlessSearched(func() error { return s.update(r.name, lazily, replace) })
	}
	if err != nil {
		v.discard(result)
	}
	return err
}
