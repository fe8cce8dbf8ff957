package store

// This file keeps the index by which a landing from far behind need not read the commits since its base, nor a delete its branch's history.
// What it holds follows from the ids of commits, so no write makes it wrong, each replica makes its own, and a gap in it costs only time.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/space"
)

// landingIndexGap spaces the runs for a busy branch. It also lets the database get one run's writes before the next.
const landingIndexGap = time.Second

// indexedAheadObjects is the size from which a repository has the index before landing is turned on. A smaller one gets it in a few seconds.
const indexedAheadObjects = 400_000

// landedBranches is the branches on which landings have been run, or for which a delete has read much, since they were last indexed.
type landedBranches struct {
	mu    sync.Mutex
	names map[string]bool
}

func (b *landedBranches) add(names ...string) {
	const most = 1024 // The next landing names one that is left out again.
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.names == nil || len(b.names) >= most {
		b.names = map[string]bool{}
	}
	for _, name := range names {
		b.names[name] = true
	}
}

func (b *landedBranches) take() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer clear(b.names)
	return slices.Collect(maps.Keys(b.names))
}

func (st *repoState) takesLandings() bool { return st.meta().GetSettings().GetLanding() }

// planLandingIndex has the index follow each fold and each new pack.
func (c *change) planLandingIndex() {
	newObjects := c.objectChange.ChangesPacks() || c.storageID() != c.was.storageID()
	if newObjects || c.takesLandings() != c.was.takesLandings() || c.indexDrops != c.was.indexDrops {
		c.planned[landingsTask] = c.takesLandings() || c.unlinked().Size().Objects >= indexedAheadObjects
	}
}

// dropLandingIndex spares a repository that has no index the deletion of a range.
func (c *change) dropLandingIndex() {
	keys := c.r.keys.Part(db.LandingsPart)
	if last, err := c.s.db.LastKey(keys, db.PrefixEnd(keys)); last != nil || err != nil || c.indexed {
		c.batch.DeletePrefix(keys)
	}
	c.indexed = false
	c.indexDrops++
}

// landingIndex implements intake.Index.
type landingIndex repo

func (x *landingIndex) Segment(top git.ID) (*graph.Segment, error) {
	return readIndexed(x, x.keys.Segment(top.Bytes()), top, graph.DecodeSegment)
}

func (x *landingIndex) Ceiling(commit git.ID) (*graph.Ceiling, error) {
	return readIndexed(x, x.keys.Ceiling(commit.Bytes()), commit, graph.DecodeCeiling)
}

// readIndexed returns what the index has of a commit under a key, or nil.
func readIndexed[T any](x *landingIndex, key []byte, commit git.ID, decode func(git.ID, []byte) (*T, error)) (found *T, _ error) {
	loop.Compute()
	_, err := x.store.db.Value(key, func(value []byte) (err error) {
		if found, err = decode(commit, value); err != nil {
			return x.store.db.Damaged(err)
		}
		return nil
	})
	return found, err
}

func (x *landingIndex) Follow(branch string, lagging bool) {
	x.landed.add(branch)
	if lagging {
		x.store.keeper.queues[landingsTask].Add(x.name)
	}
}

func (x *landingIndex) covers(top git.ID) (bool, error) {
	return x.store.db.Value(x.keys.Covered(top.Bytes()), func([]byte) error { return nil })
}

// indexLandings indexes the default branch, and those that have had landings.
func (s *Store) indexLandings(name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	st := r.state.Load()
	if st.row.Diverged || st.storageID() == 0 || protocol.IsStage(name) {
		return nil
	}
	spec := jobs.Spec{Class: jobs.Maintenance, Repo: name, Subject: landingsTask.String(), MemoryBytes: cacheBytesFor(st.published().Size())}
	if st.takesLandings() { // One may be waiting.
		spec.Class = jobs.Repair
	}
	return s.inJob(spec, func(ctx context.Context) error {
		v, release := r.view().forLongWork()
		defer release()
		return v.indexBranches(ctx)
	})
}

func (v *View) indexBranches(ctx context.Context) (next error) {
	head, err := v.state.headBranch()
	if err != nil {
		return err
	}
	// Each walk ends at the first commit that the index has. After a prune, that must not be one whose keys are about to be deleted.
	if drops := v.state.indexDrops; v.r.syncedDrops.Load() != drops {
		if err := v.s.Sync(); err != nil {
			return err
		}
		v.r.syncedDrops.Store(drops)
	}
	v.r.landed.add(head)
	for branches := v.r.landed.take(); len(branches) > 0; branches = branches[1:] {
		grew, err := v.indexBranch(ctx, branches[0])
		if err != nil {
			v.r.landed.add(branches...)
			return err
		}
		if grew {
			next = maintenance.NotYet(landingIndexGap)
		}
	}
	return next
}

func (v *View) indexBranch(ctx context.Context, branch string) (grew bool, _ error) {
	tip, err := v.Ref(branch)
	if tip == nil {
		return false, err
	}
	source := v.sourceForAll(ctx)
	if kind, err := source.Kind(git.IDOf(tip)); kind != git.Commit {
		return false, err
	}
	if grew, err = v.indexSegments(source, branch, git.IDOf(tip)); err != nil {
		return false, err
	}
	if err := v.indexCeilings(source, git.IDOf(tip)); err != nil {
		return false, err
	}
	return grew, v.indexOrigins(source, git.IDOf(tip))
}

// indexSegments stores each segment as soon as it is made, so nearer landings gain first, and a restart loses little.
func (v *View) indexSegments(source *pack.Source, branch string, tip git.ID) (grew bool, _ error) {
	index := (*landingIndex)(v.r)
	indexer := land.Indexer{Objects: source, Graph: v.s.graph, Branch: graph.Branch(v.r.name, branch), Index: index.Segment, Covers: index.covers}
	top, err := indexer.Top(tip)
	if top.IsZero() {
		return false, err
	}
	if covered, err := index.covers(top); covered || err != nil {
		return false, err
	}
	for segment, err := range indexer.Segments(top) {
		if err == nil {
			err = v.putIndexed(v.r.keys.Segment(segment.Top().Append(nil)), segment.Encode())
		}
		if err != nil {
			return false, err
		}
	}
	return true, v.putIndexed(v.r.keys.Covered(top.Bytes()), nil)
}

func (v *View) indexCeilings(source *pack.Source, tip git.ID) error {
	const perWrite = 1024
	var pairs [][]byte
	repo := graph.Repo{Source: source, Scratch: v.s.objects.Scratch[space.Growth], Ceiling: (*landingIndex)(v.r).Ceiling}
	err := repo.MakeCeilings(tip, time.Now().Unix(), func(commit git.ID, ceiling graph.Ceiling) (err error) {
		if pairs = append(pairs, v.r.keys.Ceiling(commit.Bytes()), ceiling.Encode()); len(pairs) == 2*perWrite {
			pairs, err = nil, v.putIndexed(pairs...)
		}
		return err
	})
	if err != nil || len(pairs) == 0 {
		return err
	}
	return v.putIndexed(pairs...)
}

// putIndexed stores keys, each of which is followed by its value.
func (v *View) putIndexed(pairs ...[]byte) error {
	if err := v.s.space.Admit(0); err != nil {
		return maintenance.NotYet(maintenance.RetryAfter)
	}
	return v.s.update(v.r.name, lazily, func(c *change) error {
		if c.indexDrops != v.state.indexDrops {
			return maintenance.NotYet(landingIndexGap)
		}
		for pair := range slices.Chunk(pairs, 2) {
			c.batch.Set(pair[0], pair[1])
		}
		c.indexed = true
		return nil
	})
}
