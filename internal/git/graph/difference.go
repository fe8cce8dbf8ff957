package graph

import (
	"cmp"
	"errors"
	"runtime/debug"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Difference is the function of that name for two commits. Beyond nearReads its answer is exact,
// and those of one date are then in the order of their ids. So it is the same with and without r.Only.
func (r Repo) Difference(tip, other git.ID, limit int) (commits []*Node, whole bool, err error) {
	commits, whole, err = Difference(Near(r.Source), []git.ID{tip}, []git.ID{other}, limit)
	if !errors.Is(err, ErrFar) {
		return commits, whole, err
	}
	ids, err := r.Exactly(tip, other)
	if err != nil || len(ids) > limit {
		return nil, false, err
	}
	for _, id := range ids {
		header, err := git.ReadBrief(r.Source, id)
		if err != nil {
			return nil, false, err
		}
		commits = append(commits, &Node{ID: id, CommitHeader: header, time: header.Time()})
	}
	slices.SortFunc(commits, func(a, b *Node) int { return cmp.Or(cmp.Compare(b.time, a.time), a.ID.Compare(b.ID)) })
	return commits, true, nil
}

// Exactly is r.Only, but reads the whole history if that cannot answer.
func (r Repo) Exactly(tip, other git.ID) (ids []git.ID, err error) {
	if r.Only != nil {
		if ids, err = r.Only(tip, other); !errors.Is(err, git.ErrLarge) {
			return ids, err
		}
	}
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	g := newSubgraph(r)
	defer g.free()
	err = g.breadthFirst([]git.ID{other}, func(place int32) (bool, error) { return true, g.read(place) })
	if err != nil {
		return nil, err
	}
	err = g.breadthFirst([]git.ID{tip}, func(place int32) (bool, error) {
		if g.at(place).read {
			return false, nil
		}
		ids = append(ids, g.idAt(place))
		return true, g.read(place)
	})
	return ids, err
}

// Near returns a source that fails with ErrFar after nearReads.
func Near(source git.Source) git.Source { return Within(source, nearReads) }

// Within returns a source that fails with ErrFar after so many reads.
func Within(source git.Source, reads int) git.Source { return &limitedReads{source, reads} }

type limitedReads struct {
	git.Source
	left int
}

func (r *limitedReads) Read(id git.ID) (git.Object, error) {
	if r.left--; r.left < 0 {
		return git.Object{}, ErrFar
	}
	return r.Source.Read(id)
}

// EachAbove visits the commits that tip reaches without passing a landmark for which known holds. Every merge is a landmark,
// and one in so many other commits. So once an index knows the landmarks of a history, a walk to them is short and never branches.
func (r Repo) EachAbove(tip git.ID, known func(landmark git.ID) (bool, error), visit func(id git.ID, header git.CommitHeader, isLandmark bool) error) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	g := newSubgraph(r)
	defer g.free()
	return g.breadthFirst([]git.ID{tip}, func(place int32) (bool, error) {
		id := g.idAt(place)
		header, err := git.ReadCommit(g.source, id)
		if err != nil {
			return false, err
		}
		isLandmark := hasCeiling(id, header)
		if isLandmark {
			if isKnown, err := known(id); isKnown || err != nil {
				return false, err
			}
		}
		return true, cmp.Or(visit(id, header, isLandmark), g.fill(place, header.Time(), header.Parents()))
	})
}
