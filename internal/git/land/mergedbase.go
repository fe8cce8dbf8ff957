package land

// A merge that git pull makes has the branch as its second parent. Once it is pushed, the bases
// of other landings are no longer among the branch's first parents, however recent they are.

import (
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// findMergedBase looks for a merge that has brought one of the push's first parents, and makes that the fork.
// It returns those of them that the tip does not reach, or none if the limits do not let it tell.
func (u *upstream) findMergedBase(firsts []commit) ([]commit, error) {
	if !u.line.HasMerges() {
		return nil, nil
	}
	objects, places := u.landing.Objects, map[git.ID]int{}
	for i, c := range firsts {
		places[c.id] = i
	}
	merge, base, err := graph.FindMerged(objects, u.tip, MaxBehind, func(id git.ID) bool { _, found := places[id]; return found })
	if merge.IsZero() {
		return nil, err
	}
	nodes, whole, err := graph.Difference(graph.Within(objects, MaxBehind), []git.ID{merge}, []git.ID{base}, maxMergedCommits)
	if errors.Is(err, graph.ErrFar) {
		return nil, nil
	} else if !whole {
		return nil, err
	}
	s := newSummarizer(objects)
	if u.upToFork, err = s.stopsOf(nodes); err != nil {
		return nil, err
	}
	u.fork = merge
	if err := u.needAll(); err != nil {
		return nil, err
	}
	unreached := places[base]
	for stop := range u.allGained() { // Where dates are wrong, the base that was found is not the newest.
		if place, found := places[stop.ID]; found {
			unreached = min(unreached, place)
		}
	}
	return slices.Clip(firsts[:unreached]), nil
}
