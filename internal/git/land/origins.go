package land

// A replay names its origin in a header, and a plain push can put one from another repository anywhere in a branch.
// To find those of a commit whose base is years old would take reading every commit since. So a node stores them by their origins.

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// Origins is the stored index at one moment. It must be closed.
//
// Invariant: if it knows a commit, it has every commit with a landed-from header among that one and its ancestors.
type Origins interface {
	Knows(landmark git.ID) (bool, error)
	// Naming returns commits whose header names origin. They may be of any branch, or no longer stored.
	Naming(origin git.ID) ([]git.ID, error)
	Close() error
}

// IndexOrigins calls name for each commit with a landed-from header that tip reaches and the index may lack.
// It returns the landmarks that the index may know once it has stored those.
func IndexOrigins(repo graph.Repo, tip git.ID, knows func(git.ID) (bool, error), name func(origin, commit git.ID) error) (landmarks []git.ID, _ error) {
	err := repo.EachAbove(tip, knows, func(id git.ID, header git.CommitHeader, isLandmark bool) error {
		if isLandmark {
			landmarks = append(landmarks, id)
		}
		if origin := originOf(repo.Source.Format(), header); !origin.IsZero() {
			return name(origin, id)
		}
		return nil
	})
	return landmarks, err
}

// suspects finds the commits that the branch has gained since any of some bases, and that may stand in the way of a push:
// those whose header names one of its commits, and the one from which on the branch remembers all that it has left out.
type suspects struct {
	*Landing
	tip    git.ID
	bases  []commit
	pushed map[git.ID]string
}

// find gives the same answer with and without the index, as it tests exactly what either way turns up.
func (s suspects) find(headers git.Source) ([]git.ID, error) {
	found, err := s.byWalks(graph.Near(headers))
	if errors.Is(err, graph.ErrFar) && s.Origins != nil {
		if found, err = s.byIndex(); errors.Is(err, graph.ErrFar) {
			if s.IndexLags = true; s.MayDefer {
				return nil, git.ErrUnindexed
			}
		}
	}
	if errors.Is(err, graph.ErrFar) {
		found, err = s.byWalks(headers)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, git.ID.Compare)
	var gained []git.ID
	for _, id := range slices.Compact(found) {
		if is, err := s.isGained(id); err != nil {
			return nil, err
		} else if is {
			gained = append(gained, id)
		}
	}
	return gained, nil
}

func (s suspects) isGained(id git.ID) (bool, error) {
	for _, base := range s.bases {
		if had, err := s.history().Reaches(base.id, id); err != nil {
			return false, err
		} else if !had {
			return s.history().Reaches(s.tip, id)
		}
	}
	return false, nil
}

func (s suspects) namesPushed(header git.CommitHeader) bool {
	_, found := s.pushed[originOf(s.Objects.Format(), header)]
	return found
}

// byWalks may, where dates are wrong, add some that every base reaches.
func (s suspects) byWalks(source git.Source) (found []git.ID, _ error) {
	seen, walked := map[git.ID]bool{}, 0
	for _, base := range s.bases {
		hidden := []git.ID{base.id}
		// Wrong dates can make each base start a longer walk than the last. One walk of everything ends that.
		if walked-len(seen) > MaxBehind {
			hidden = nil
		}
		gained, _, err := graph.Difference(source, []git.ID{s.tip}, hidden, math.MaxInt)
		if err != nil {
			return nil, err
		}
		walked += len(gained)
		for _, node := range gained {
			if seen[node.ID] = true; s.namesPushed(node.CommitHeader) || s.isSkipsWholeFrom(node.ID) {
				found = append(found, node.ID)
			}
		}
		if hidden == nil {
			break
		}
	}
	return found, nil
}

func (l *Landing) isSkipsWholeFrom(id git.ID) bool {
	return bytes.Equal(id.Bytes(), l.Rewinds.GetSkipsWholeFrom())
}

// byIndex may add some that the branch has not gained. It fails with graph.ErrFar if the index lacks much of the branch.
func (s suspects) byIndex() (found []git.ID, err error) {
	index := s.Origins()
	defer func() { err = cmp.Or(index.Close(), err) }()
	near := s.history()
	near.Source = graph.Near(near.Source)
	err = near.EachAbove(s.tip, index.Knows, func(id git.ID, header git.CommitHeader, _ bool) error {
		if s.namesPushed(header) {
			found = append(found, id)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if from := git.IDOf(s.Rewinds.GetSkipsWholeFrom()); !from.IsZero() {
		found = append(found, from)
	}
	for origin := range s.pushed {
		naming, err := index.Naming(origin)
		if err != nil {
			return nil, err
		}
		found = append(found, naming...)
	}
	return found, nil
}
