package store

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/protocol"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// This file keeps the two indexes that make reads of a long history quick: each pack's reachability index, and the commit-graph.

const (
	// indexedObjects is the size from which a pack has a reachability index. A walk of a smaller one takes milliseconds.
	indexedObjects = 1024
	// largeObjects is the size from which a repository has a commit-graph, and is repacked to find deltas.
	largeObjects = 20_000
)

// walk returns a new walk of the published objects, for a job.
func (v *View) walk(ctx context.Context) (_ *reach.Walk, err error) {
	source := v.sourceForAll(ctx)
	if source.Recent, err = v.state.published().ReadRecents(); err != nil {
		return nil, err
	}
	return reach.NewWalk(source, v.state.objects.ReachIndex)
}

// walkOf is walk for a source that may have a push's objects too. It is browse.Repo's Walk.
func (v *View) walkOf(ctx context.Context, source *pack.Source) (*reach.Walk, error) {
	v.requestPacking()
	return reach.NewWalk(readingAll(ctx, new(*source), v.state.published().Size()), v.state.objects.ReachIndex)
}

// requestPacking has the repository packed and indexed for long reads. Nothing waits for that, and they are only slower if it fails.
func (v *View) requestPacking() {
	now := v.r.state.Load()
	if slices.ContainsFunc(now.published().Packs, largeThinPack) {
		v.s.keeper.queues[completeTask].Add(v.r.name)
	}
	if slices.ContainsFunc(now.published().Packs, lacksIndex) {
		_ = v.s.request(mergeTask, v.r.name)
	}
	if now.wantsGraph() || now.wantsSearch() {
		_ = v.s.request(repackTask, v.r.name)
	}
}

func lacksIndex(p objects.Pack) bool { return !p.Thin() && !p.Reach && p.Objects >= indexedObjects }

// newIndexedPack is NewPack for a pack that is made of some of the view's, from whose reachability indexes it gets its own.
func (v *View) newIndexedPack(ctx context.Context, madeOf objects.Set, write func(base string) error) (objects.Pack, error) {
	return v.state.objects.NewPack(v.state.storageID(), v.state.format(), func(base string) error {
		if err := write(base); err != nil {
			return err
		}
		count, err := v.s.objects.File(base, v.state.format()).Len()
		if count < indexedObjects || !slices.ContainsFunc(madeOf.Packs, func(p objects.Pack) bool { return p.Reach }) {
			return err
		}
		if path := base + objects.ReachExt; madeOf.WriteReachIndex(ctx, path, base, v.sourceForAll(ctx)) != nil {
			return cmp.Or(context.Cause(ctx), v.s.disk.Remove(path)) // A purge may have no room for it. A task tries again, and reports.
		}
		return nil
	})
}

// indexPacks gives each pack its reachability index. Each is listed at once, so a restart loses the work on one at most.
func (s *Store) indexPacks(ctx context.Context, r *repo) error {
	v, release := r.view().forLongWork()
	defer release()
	if v.state.row.Diverged {
		return nil
	}
	for _, p := range v.state.published().Where(lacksIndex).Packs {
		shared, err := v.shareIndex(p)
		if err == nil && !shared {
			err = v.downTo(space.Growth).indexPack(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *View) indexPack(ctx context.Context, p objects.Pack) (err error) {
	path, source := v.s.path(disk.TempDir, disk.UniqueName()), v.sourceForAll(ctx)
	defer os.Remove(path) // What stays goes at the next start.
	if source.Recent, err = v.state.published().ReadRecents(); err != nil {
		return err
	}
	if err := v.state.objects.Only().WriteReachIndex(ctx, path, v.r.folder.Base(p), source); err != nil {
		return err
	}
	if _, err := v.s.disk.SyncLarge(path); err != nil {
		return err
	}
	return v.attachIndex(p, path)
}

func (v *View) attachIndex(p objects.Pack, path string) error {
	return v.s.update(v.r.name, lazily, func(c *change) error {
		return c.objectChange.Attach(p, objects.ReachExt, func(to string) error { return v.s.disk.FS.Link(path, to) })
	})
}

// shareIndex reports whether a pack is one that another repository still has. That one makes the index, once for all its forks.
func (v *View) shareIndex(p objects.Pack) (bool, error) {
	if !p.Linked() {
		return false, nil
	}
	origin, err := v.s.Read(p.Origin)
	if err != nil {
		return false, err
	}
	defer origin.Close()
	theirs := origin.state.published().Where(func(q objects.Pack) bool { return q.Name == p.OriginName }).Packs
	switch {
	case len(theirs) == 0 || origin.state.row.Diverged:
		return false, nil
	case !theirs[0].Reach:
		return true, v.s.request(mergeTask, p.Origin)
	}
	return v.attachIndex(p, origin.r.folder.Base(theirs[0])+objects.ReachExt) == nil, nil // The file may have too many links.
}

// wantsGraph reports whether a quarter of a large repository's packed objects came after its commit-graph.
// Writing one costs a little for each commit, so that keeps its cost in step with what is new.
func (st *repoState) wantsGraph() bool {
	var graphed, others uint64
	for _, p := range st.published().Packs {
		if p.Linked() || p.Bitmap { // Earlier releases wrote a commit-graph with each bitmap.
			graphed += p.Objects
		} else if !p.Thin() {
			graphed, others = graphed+p.GraphedObjects, others+p.Objects-p.GraphedObjects
		}
	}
	return others >= max(largeObjects, graphed/3) && slices.ContainsFunc(st.published().Packs, mayTakeGraph)
}

func mayTakeGraph(p objects.Pack) bool { return !p.Thin() && !p.Linked() && !p.HasGraph() }

// writeGraph puts a new commit-graph beside the largest pack that has none. Git takes the filters of changed paths from the last one.
func (s *Store) writeGraph(ctx context.Context, name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	r.repacking.Lock()
	defer r.repacking.Unlock()
	ctx, stop := s.purges.Watch(ctx, name, nil) // Git's folder has links to the packs.
	defer stop()
	v, release := r.view().forLongWork()
	defer release()
	if !v.state.wantsGraph() || v.state.row.Diverged || protocol.IsStage(name) {
		return nil
	}
	dir, err := v.checkedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	path := filepath.Join(dir.Path, "graph")
	err = dir.WriteCommitGraph(ctx, path)
	if err := cmp.Or(context.Cause(ctx), dir.VerifyIndexes(ctx)); err != nil {
		return err
	}
	if err == nil {
		_, err = s.disk.SyncLarge(path)
	}
	if err != nil { // Git may fail alike each time, so the next attempt waits until the repository has grown again.
		s.options.Log.Warn("some reads are slower, as Git wrote no commit-graph", "repo", name, "error", err)
	}
	packs := v.state.published().Where(func(p objects.Pack) bool { return !p.Thin() })
	return s.update(name, lazily, func(c *change) error {
		c.objectChange.Describe(objects.Among(packs.Packs), func(p *db.StoredPack) { p.GraphedObjects = p.Objects })
		takers := c.published().Where(mayTakeGraph).Packs // A merge may have replaced those of the view.
		if err != nil || len(takers) == 0 || c.follows(v.state) != nil {
			return c.follows(v.state)
		}
		return c.objectChange.Attach(slices.MaxFunc(takers, bySize), objects.GraphExt, func(to string) error { return s.disk.FS.Link(path, to) })
	})
}

func bySize(a, b objects.Pack) int { return cmp.Compare(a.Bytes, b.Bytes) }
