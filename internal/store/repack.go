package store

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/gitdir"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
	"quorate/internal/store/purge"
	"quorate/internal/store/space"
)

const (
	// borrowedLifetime is how long a peer's objects are safe from a prune before a reference names them.
	borrowedLifetime = 30 * time.Minute
	// turnLength is how long one replica may start repacks before the next does.
	turnLength = time.Minute
	// checksPerTurn is how often in a turn a repack asks whether its own has come.
	checksPerTurn = 4
)

// wantsSearch reports whether most of a large repository is in packs that were merged from small pushes.
// A search for deltas is then worth a whole repack, after which the repository must grow by half before the next.
func (st *repoState) wantsSearch() bool {
	all := st.published().Where(func(p objects.Pack) bool { return !p.Thin() })
	merged := all.Where(func(p objects.Pack) bool { return p.Merged && !p.Linked() })
	return merged.Size().Objects >= max(largeObjects, all.Size().Objects/2) && !all.HasLinks() && st.fitsGit()
}

// fitsGit reports whether the node's budget has room for stock Git to repack or check the repository.
func (st *repoState) fitsGit() bool { return gitFits(st.published().Size()) }

// improve writes a repository's commit-graph, or repacks it, if that is due.
func (s *Store) improve(name string) error {
	if err := s.inJob(s.WalkJob(jobs.Maintenance, name), func(ctx context.Context) error { return s.writeGraph(ctx, name) }); err != nil {
		return err
	}
	return s.repackIfDue(name, (*repoState).wantsSearch)
}

// pruning collects which of the objects that a prune began with are relied on by later pushes.
type pruning struct {
	began   *pack.Source
	relied  map[git.ID]bool
	spoiled bool
}

func (p *pruning) rely(one *checked) {
	if p == nil || one == nil {
		return
	}
	for _, id := range one.Edge() {
		p.relyOn(id)
	}
}

func (p *pruning) relyOn(id git.ID) {
	if p == nil || p.relied[id] {
		return
	}
	if held, err := p.began.Has(id); err != nil {
		p.spoil()
	} else if held {
		p.relied[id] = true
	}
}

// spoil stops a prune, as objects or references have come whose needs are unknown.
func (p *pruning) spoil() {
	if p != nil {
		p.spoiled = true
	}
}

// checkReplicaTurn returns NotYet while another replica may start heavy work on a repository. A quorum then stays quick.
func (s *Store) checkReplicaTurn(name string) error {
	if index, replicas := s.options.Turn(name); replicas > 1 && int(time.Now().UnixNano()/int64(turnLength))%replicas != index {
		return maintenance.NotYet(turnLength / checksPerTurn)
	}
	return nil
}

// repackIfDue repacks a repository once it is this replica's turn.
func (s *Store) repackIfDue(name string, due func(*repoState) bool) error {
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	v.Close()
	if !due(v.state) || v.state.row.Diverged || protocol.IsStage(name) {
		return nil
	}
	if err := s.checkReplicaTurn(name); err != nil {
		return err
	}
	if wait := v.state.borrowingFor(); wait > 0 {
		return maintenance.NotYet(wait)
	}
	return s.repack(name, nil)
}

// borrowingFor returns how much longer objects from a peer are safe from a prune, or zero.
func (st *repoState) borrowingFor() (wait time.Duration) {
	for _, p := range st.objects.Packs {
		if !p.Linked() || p.StorageId != st.storageID() {
			wait = max(wait, time.Until(time.UnixMilli(p.BorrowedMs).Add(borrowedLifetime)))
		}
	}
	return wait
}

// repack rewrites a repository as one pack, which leaves out what
// neither a reference nor a kept entry reaches. Entries from before the last purge keep nothing.
//
// Pushes go on meanwhile. If they rely on objects that it left out, the result is dropped, as the next attempt may do
// without those. If that happens twice in a row the objects are kept, or a pusher could put off the prune for ever.
func (s *Store) repack(name string, purge *db.StoredPurge) error {
	class := jobs.Maintenance
	if purge != nil {
		class = jobs.Request
	}
	spec := s.rewriteJob(class, name, repackTask.String(), repackBytes, (*repoState).unlinked)
	return s.inJob(spec, func(ctx context.Context) error { return s.repackIn(ctx, name, purge) })
}

func (s *Store) repackIn(ctx context.Context, name string, purge *db.StoredPurge) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.repacking.Lock()
	defer r.repacking.Unlock()
	if purge == nil {
		// Otherwise the repack and each clone meanwhile would complete them for itself. If this fails, they do.
		_ = s.run("complete", name, func() error { return s.complete(ctx, name, largeThinPack) })
	}
	defer s.endPrune(r)
	v, folded, err := s.beginPrune(r, purge != nil)
	if err != nil {
		return err
	}
	v, release := v.forLongWork()
	defer release()
	if err := s.completePrune(ctx, v, purge, folded); err != nil {
		return err
	}
	r.pruneLost = false
	return s.forks.Repacked(name)
}

// completePrune replaces the packs of the view that beginPrune gave.
func (s *Store) completePrune(ctx context.Context, v *View, purge *db.StoredPurge, folded uint64) (err error) {
	ctx, stop := s.purges.Watch(ctx, v.r.name, purge)
	defer stop()
	from, err := s.forks.DonorForRepack(relative{v})
	if err != nil {
		return err
	} else if from != nil {
		defer from.Close()
	}
	result, err := v.repacked(ctx, from, purge != nil)
	err = cmp.Or(context.Cause(ctx), err)
	if err == nil && v.r.pruneLost { // Now, so that little is left to add while the repository's writes wait.
		v.r.writing.Lock()
		relied := v.r.pruning.reliedOn()
		v.r.writing.Unlock()
		result, err = v.extend(ctx, result, relied, anyCount)
	}
	if err == nil {
		err = from.UnlessSearched(func() error { return s.replacePacks(v, &result, purge, folded) })
	}
	if err != nil {
		v.discard(result)
	}
	return err
}

// replacePacks lists result in place of the view's packs, with what later pushes rely on. It may add a pack to result.
func (s *Store) replacePacks(v *View, result *[]objects.Pack, purge *db.StoredPurge, folded uint64) error {
	r, name := v.r, v.r.name
	return s.update(name, lazily, func(c *change) (err error) {
		limit := 0
		if r.pruneLost {
			limit = anyCount
		}
		// A later pack may have a copy of such an object, as a delta's base, without what it refers to.
		*result, err = v.extend(s.ctx, *result, r.pruning.reliedOn(), limit)
		if errors.Is(err, git.ErrLarge) {
			r.pruneLost = true
			return maintenance.ErrOvertaken
		} else if err != nil {
			return err
		}
		c.objectChange.ReplacePacks(objects.Among(v.state.objects.Packs), *result...) // Those of other storage ids were never installed.
		c.era = s.eras.Add(1)
		if r.pruning.spoiled || c.isForking() || purge != nil && s.purges.Of(name) != purge {
			return maintenance.ErrOvertaken
		}
		if purge != nil {
			c.setPurge(&db.StoredPurge{Before: folded, TimeMs: purge.TimeMs, Inherited: purge.Inherited})
		}
		return c.follows(v.state)
	})
}

// isForking reports whether the recorded entry creates the repository with references. Its packs are on a storage id that is not published yet, which a prune drops.
func (st *repoState) isForking() bool {
	return slices.ContainsFunc(st.row.Recorded.GetEntry().GetPushes(), func(v *pb.Voted) bool { return protocol.CreatesWithRefs(v.Push) })
}

// beginPrune is watchAndFold for a prune that goes by the replica's own references.
func (s *Store) beginPrune(r *repo, purge bool) (*View, uint64, error) {
	return s.watchAndFold(r, purge, nil)
}

// watchAndFold starts to watch pushes, and folds what came before. It returns a
// view of that moment with packs alone, and the log address before which the repository needs nothing.
// RootsAhead, unless nil, take the place of the references, which in a diverged replica may be wrong.
func (s *Store) watchAndFold(r *repo, purge bool, rootsAhead []git.ID) (*View, uint64, error) {
	r.merging.Lock(s.ctx)
	defer r.merging.Unlock()
	r.completion.Lock(s.ctx)
	defer r.completion.Unlock()
	r.folding.Lock()
	defer r.folding.Unlock()
	r.writing.Lock()
	st, folded := *r.state.Load(), s.log.End()
	r.pruning = &pruning{began: st.source(), relied: map[git.ID]bool{}}
	for i, one := range st.recordedChecks {
		r.pruning.rely(one)
		if address := st.recordedPacks[i]; address != 0 {
			folded = min(folded, address)
		}
	}
	r.writing.Unlock()
	if st.row.Diverged && rootsAhead == nil || st.isForking() || st.row.Recorded != nil && st.recordedChecks == nil || !purge && st.borrowingFor() > 0 {
		return nil, 0, maintenance.ErrOvertaken
	}
	floor := space.Maintenance
	if purge {
		floor = space.Purge
	}
	packs, err := s.fold(r, &st, floor)
	if err != nil {
		return nil, 0, err
	}
	v := r.view()
	st.rootsAhead = rootsAhead
	// Later objects are left out, and only a change of era, which voids the prune, can have taken any of these packs away.
	st.objects, v.state, r.claimed = v.state.objects.Only(packs...).DownTo(floor), &st, packs
	return v, folded, nil
}

func (s *Store) endPrune(r *repo) {
	r.writing.Lock()
	r.pruning = nil
	r.writing.Unlock()
	r.merging.Lock(s.ctx)
	r.folding.Lock()
	r.claimed = nil
	r.folding.Unlock()
	r.merging.Unlock()
	if len(r.state.Load().mergeable(nil)) > 0 { // A merge may have passed over the claimed packs.
		_ = s.request(mergeTask, r.name) // Or the next pack asks again.
	}
}

func (v *View) writeNamed(w *bufio.Writer) error {
	return v.eachReplaced(func(id git.ID) { gitdir.WriteID(w, id) })
}

// eachReplaced calls each for the stored objects that references held in the kept entries
// since the last purge. Each new value is a later old one, or a reference's still.
func (v *View) eachReplaced(each func(git.ID)) error {
	return v.eachFormerValue(func(_ *pb.Entry, id git.ID, held bool) {
		if held {
			each(id)
		}
	})
}

// eachFormerValue is eachReplaced for the values that are not stored too.
func (v *View) eachFormerValue(each func(replacedBy *pb.Entry, id git.ID, held bool)) error {
	purged, err := v.lastPurge()
	if err != nil || v.state.storageID() == 0 {
		return err
	}
	source := v.state.source()
	var failure error
	err = v.kept(purged, func(stored *db.StoredEntry) bool {
		for _, voted := range stored.Entry.Pushes {
			for _, u := range protocol.AppliedUpdates(voted) {
				if len(u.Old) == source.Format().Size() {
					held, err := source.Has(git.IDOf(u.Old))
					each(stored.Entry, git.IDOf(u.Old), held)
					failure = cmp.Or(failure, err)
				}
			}
		}
		return failure == nil && v.s.ctx.Err() == nil
	})
	return errors.Join(err, failure, v.s.ctx.Err())
}

// lastPurge returns the position of the last kept entry that purged unreachable objects, or that
// made the repository again after it was purged whole, or zero. What earlier entries name is destroyed.
func (v *View) lastPurge() (position uint64, err error) {
	// A copy of another region's repository comes back from a purge in the same generation, so its state shows no sign of that.
	if meta := v.state.meta(); meta.GetPurgedMs() == 0 && meta.GetOrigin() == nil && !purge.DestroyedAStorageID(v.state.row.State) {
		return 0, nil
	}
	err = v.kept(0, func(stored *db.StoredEntry) bool {
		if slices.ContainsFunc(stored.Entry.Pushes, endsFormerValues) {
			position = stored.Entry.Position
		}
		return v.s.ctx.Err() == nil
	})
	return position, err
}

// endsFormerValues reports whether the history keeps no value that was replaced before a push.
func endsFormerValues(v *pb.Voted) bool {
	return (v.Push.Op == pb.Op_OP_PRUNE || v.Push.Op == pb.Op_OP_CREATE) && v.Outcome.Verdict == pb.Verdict_ACCEPTED
}
