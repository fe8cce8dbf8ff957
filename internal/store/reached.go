package store

import (
	"context"
	"maps"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/store/objects"
)

// This file packs reachable objects without stock Git. It reads each commit and tree at most
// once, and searches for no deltas. So it ends for any history.

// anyCount is a limit on objects that no repository reaches.
const anyCount = math.MaxInt

// keptRoots returns the values of the references, and the replaced values that the history keeps.
func (v *View) keptRoots() ([]git.ID, error) {
	if v.state.rootsAhead != nil {
		return v.state.rootsAhead, nil
	}
	if err := v.verifyRefs(); err != nil {
		return nil, err
	}
	tips, err := v.state.tips()
	if err != nil {
		return nil, err
	}
	roots := git.IDsOf(tips)
	err = v.eachReplaced(func(id git.ID) { roots = append(roots, id) })
	return roots, err
}

// markKept has a walk mark all that a repack keeps.
func (v *View) markKept(walk *reach.Walk) error {
	roots, err := v.keptRoots()
	for i := 0; err == nil && i < len(roots); i++ {
		err = walk.Add(roots[i])
	}
	return err
}

// extendByWalk is extendToHistory for any number of objects. It costs a little for each that the linked packs have too.
func (v *View) extendByWalk(ctx context.Context, linked []objects.Pack) ([]objects.Pack, error) {
	both := *v.state
	both.objects = v.state.objects.Only(slices.Concat(v.state.objects.Packs, linked)...)
	source, indexes := v.of(&both).sourceForAll(ctx), reach.NoIndexes // Only the objects themselves say what may be deleted.
	if len(linked) == 0 {
		indexes = both.objects.FreshIndexes(ctx, source)
	}
	walk, err := reach.NewWalk(source, indexes)
	if err != nil {
		return linked, err
	}
	shared := walk.Objects.Within(both.objects.Only(linked...).Source(both.format()).Files)
	walk.Marks = slices.Clone(shared)
	if err := v.markKept(walk); err != nil {
		return linked, err
	}
	walk.Marks.Remove(shared)
	if walk.Marks.Len() == 0 {
		return linked, nil
	}
	p, err := v.newIndexedPack(ctx, v.state.published(), func(base string) error {
		err := both.objects.WriteMarked(base, walk.Objects, walk.Marks)
		if err == nil && len(linked) == 0 {
			v.renewGraph(ctx, base+objects.GraphExt)
		}
		return err
	})
	if err != nil {
		return linked, err
	}
	if p.Remainder = len(linked) > 0; p.HasGraph() {
		p.GraphedObjects = p.Objects
	}
	return append(linked, p), nil
}

// extendToHistory is extend for all that a repack keeps.
func (v *View) extendToHistory(ctx context.Context, packs []objects.Pack, limit int) ([]objects.Pack, error) {
	roots, err := v.keptRoots()
	if err != nil {
		return packs, err
	}
	return v.extend(ctx, packs, roots, limit)
}

// extend adds to packs, which have all that their objects refer to, an unlisted one of whatever else roots reach.
// It returns git.ErrLarge if that is over limit objects. After any error, packs are returned as they were.
func (v *View) extend(ctx context.Context, packs []objects.Pack, roots []git.ID, limit int) ([]objects.Pack, error) {
	source := v.sourceForAll(ctx)
	ids, err := reachedOutside(source, v.state.objects.Only(packs...).Source(v.state.format()), roots, limit)
	if err != nil || len(ids) == 0 {
		return packs, source.Explain(err)
	}
	p, err := v.state.objects.NewPack(v.state.storageID(), v.state.format(), func(base string) error {
		return objects.WritePack(v.s.disk, base, source, ids)
	})
	if err != nil {
		return packs, source.Explain(err)
	}
	p.Remainder = slices.ContainsFunc(packs, objects.Pack.Linked)
	return append(packs, p), nil
}

// reachedOutside returns the objects of source that roots reach and that known lacks.
func reachedOutside(source, known *pack.Source, roots []git.ID, limit int) (ids []git.ID, _ error) {
	var pending []fsck.Link
	seen := map[git.ID]bool{}
	meet := func(link fsck.Link) {
		if !seen[link.ID] {
			seen[link.ID], pending = true, append(pending, link)
		}
	}
	for _, id := range roots {
		meet(fsck.Link{ID: id})
	}
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		held, err := known.Has(next.ID)
		if err == nil && !held {
			ids, err = append(ids, next.ID), eachLink(source, next, meet)
		}
		if err != nil {
			return nil, err
		}
		if len(ids) > limit {
			return nil, git.ErrLarge
		}
	}
	return ids, nil
}

// eachLink calls each for what an object refers to. It does not read one that is known to be a blob.
func eachLink(source *pack.Source, from fsck.Link, each func(fsck.Link)) error {
	if from.Kind == git.Blob {
		return nil
	}
	object, err := source.Load(from.ID)
	if err != nil {
		return err
	}
	defer object.Free()
	if object.Kind == git.None || fsck.Links(source.Format(), git.Object{Kind: object.Kind, Data: object.Data}, nil, each) != nil {
		return git.Absent(from.ID)
	}
	return nil
}

// reliedOn returns the objects that pushes have relied on since the prune began. The caller holds the repository's writing lock.
func (p *pruning) reliedOn() []git.ID { return slices.Collect(maps.Keys(p.relied)) }
