package store

import (
	"context"
	"slices"

	"quorate/internal/base/jobs"
	"quorate/internal/git/pack"
	"quorate/internal/store/forks"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

const (
	// maxLoosePacks is how many packs of Git's a repository has before any are merged.
	maxLoosePacks = 8
	// privateCacheBytes is for work that reads all of a repository, and would empty the store's cache.
	privateCacheBytes = 8 << 20
)

func mayMerge(p objects.Pack) bool { return !p.Thin() && !p.Linked() && !p.Remainder }

// mergeable returns the smallest packs of Git's, so many that each of the others
// is at least twice as large as they are together, or none. It leaves out the claimed.
func (st *repoState) mergeable(claimed []objects.Pack) []objects.Pack {
	packs := st.published().Where(func(p objects.Pack) bool { return mayMerge(p) && !objects.Among(claimed)(p) }).Packs
	if len(packs) <= maxLoosePacks {
		return nil
	}
	packs = slices.SortedFunc(slices.Values(packs), bySize)
	var bytes uint64
	count := 0
	for i, p := range packs {
		if p.Bytes < 2*bytes {
			count = i + 1
		}
		bytes += p.Bytes
	}
	return packs[:count]
}

// mayRepeat reports whether a pack from a peer is about as large as another, which a push may have brought while the replica lagged.
func mayRepeat(copied, other objects.Pack) bool {
	return copied.BorrowedMs != 0 && copied.Name != other.Name && mayMerge(copied) && mayMerge(other) &&
		min(copied.Bytes, other.Bytes) >= max(forks.MinRelinkedBytes, copied.Bytes/2, other.Bytes/2)
}

// repeated returns two packs that have mostly the same objects, or none. It leaves out the claimed.
func (st *repoState) repeated(claimed []objects.Pack) ([]objects.Pack, error) {
	packs := st.published().Where(func(p objects.Pack) bool { return !objects.Among(claimed)(p) }).Packs
	for _, copied := range packs {
		for _, other := range packs {
			if !mayRepeat(copied, other) {
				continue
			}
			if repeats, err := copied.IsMostlyIn(other); err != nil {
				return nil, st.source().Explain(err)
			} else if repeats {
				return []objects.Pack{copied, other}, nil
			}
		}
	}
	return nil, nil
}

// merge is the routine repack. It indexes a repository's new packs, and copies its small ones into one. It keeps every object.
func (s *Store) merge(name string) error {
	spec := s.rewriteJob(jobs.Maintenance, name, mergeTask.String(), copyBytes, func(st *repoState) objects.Set {
		merged := objects.Among(st.mergeable(nil))
		return st.published().Where(func(p objects.Pack) bool { return lacksIndex(p) || merged(p) })
	})
	return s.inJob(spec, func(ctx context.Context) error { return s.mergeIn(ctx, name) })
}

func (s *Store) mergeIn(ctx context.Context, name string) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	if err := s.indexPacks(ctx, r); err != nil {
		return err
	}
	r.merging.Lock(ctx)
	defer r.merging.Unlock()
	v, release := r.view().forLongWork()
	defer release()
	inputs := v.state.mergeable(r.claimed)
	if len(inputs) == 0 {
		inputs, err = v.state.repeated(r.claimed)
	}
	if len(inputs) == 0 {
		return err
	}
	return v.rewrite(ctx, inputs)
}

// completeLarge completes a repository's large thin packs. It waits for no merge and no repack, so they do not pile up.
func (s *Store) completeLarge(name string) error {
	spec := s.rewriteJob(jobs.Cleaning, name, completeTask.String(), searchBytes, func(st *repoState) objects.Set {
		return st.published().Where(largeThinPack)
	})
	return s.inJob(spec, func(ctx context.Context) error { return s.complete(ctx, name, largeThinPack) })
}

// complete replaces each thin pack for which due holds by one that stock Git can read.
func (s *Store) complete(ctx context.Context, name string, due func(objects.Pack) bool) error {
	r, err := s.pin(name)
	if err != nil {
		return err
	}
	defer r.unpin()
	wanted := func(p objects.Pack) bool { return p.Thin() && due(p) }
	if !slices.ContainsFunc(r.state.Load().objects.Packs, wanted) {
		return nil
	}
	r.completion.Lock(ctx)
	defer r.completion.Unlock()
	r.folding.Lock()
	v := r.view()
	defer v.Close()
	inputs := v.state.published().Where(func(p objects.Pack) bool { return wanted(p) && !objects.Among(r.claimed)(p) }).Packs
	r.completing = inputs
	r.folding.Unlock()
	defer func() {
		r.folding.Lock()
		defer r.folding.Unlock()
		r.completing = nil
	}()
	for i := range inputs {
		if err := v.rewrite(ctx, inputs[i:i+1]); err != nil {
			return err
		}
	}
	return nil
}

// rewrite replaces some of the view's packs by one of Git's. The caller holds r.completion if they are thin, and otherwise r.merging.
func (v *View) rewrite(ctx context.Context, inputs []objects.Pack) error {
	v = v.downTo(space.Growth)
	set := v.state.objects.Only(inputs...)
	if err := v.s.space.Expect(space.Growth, set.Size().Bytes); err != nil {
		return err
	}
	write := v.joined
	if inputs[0].Thin() {
		write = v.completed
	}
	made, err := write(ctx, set)
	if err != nil {
		return err
	}
	// The largest pack is merged once the others are a third of all, which must count.
	made.Merged = 4*set.Where(isUnsearched).Size().Bytes >= set.Size().Bytes
	for _, p := range inputs {
		made.BorrowedMs = max(made.BorrowedMs, p.BorrowedMs)
		made.GraphedObjects = min(made.GraphedObjects+p.GraphedObjects, made.Objects)
	}
	return v.s.update(v.r.name, lazily, func(c *change) error {
		c.objectChange.ReplacePacks(objects.Among(inputs), made)
		return c.follows(v.state)
	})
}

// isUnsearched reports whether much of a pack is of small pushes, between which nobody has looked for deltas.
func isUnsearched(p objects.Pack) bool { return p.Thin() || p.Merged || p.Objects < largeObjects }

// completed returns an unlisted pack of Git's with the objects of one thin pack.
func (v *View) completed(ctx context.Context, thin objects.Set) (objects.Pack, error) {
	return v.state.objects.NewPack(v.state.storageID(), v.state.format(), func(base string) error {
		return v.state.published().WriteCompleted(base, thin.Packs[0], pack.NewCache(privateCacheBytes), jobs.Meter(ctx))
	})
}

// joined returns an unlisted pack with each object of some packs of Git's once. It takes over the repository's commit-graph from them.
func (v *View) joined(ctx context.Context, inputs objects.Set) (objects.Pack, error) {
	return v.newIndexedPack(ctx, inputs, func(base string) error {
		source := inputs.Source(v.state.format())
		source.Cache, source.Meter = pack.NewCache(privateCacheBytes), jobs.Meter(ctx)
		all, err := pack.NewMultiIndex(source, nil)
		if err != nil {
			return err
		}
		if graph := inputs.GraphFile(); graph != "" && graph == v.state.published().GraphFile() {
			_ = v.s.disk.FS.Link(graph, base+objects.GraphExt) // Reads do without.
		}
		return inputs.WriteMarked(base, all, all.Within(source.Files))
	})
}
