package graph

// A branch that is rebased from 100,000 commits behind loses one commit, but a walk by date reads all those in between to learn that.
// An index can spare those reads. Its answer is exact, and a walk's is not where dates are wrong, so replicas with and without one would
// vote differently. So the rule is: if any walk of a push goes beyond nearReads, all the losses of that push are exact.

import (
	"errors"

	"quorate/internal/git"
)

const (
	// nearReads take about a tenth of a second. Replicas vote by it.
	nearReads = 4096
	// maxIndexedMoves is the most moves that a push may have to ask Repo.Only. Each may visit the whole history, so for more it is quicker to read that once.
	maxIndexedMoves = 256
)

// ErrFar ends a walk that has read as many commits as it may.
var ErrFar = errors.New("the commits are too far apart for a walk by date")

// Reaches is the function of that name, but beyond nearReads it asks r.Only.
func (r Repo) Reaches(tip, ancestor git.ID) (bool, error) {
	if r.Only == nil {
		return Reaches(r.Source, tip, ancestor)
	}
	reached, err := (&search{source: r.Source, maxReads: nearReads}).reaches(tip, ancestor)
	if !errors.Is(err, ErrFar) {
		return reached, err
	}
	unreached, err := r.Only(ancestor, tip)
	if errors.Is(err, git.ErrLarge) {
		return Reaches(r.Source, tip, ancestor)
	}
	return len(unreached) == 0 && err == nil, err
}

// exactReader returns a readMove for so many moves, after which a move's loss is exact, whatever else the subgraph has.
// When a history is rewritten each branch loses all of it, so the index is asked only until it has named maxSeparateReads commits.
func (g *movesGraph) exactReader(moves int) func(Move) (forward bool, _ error) {
	named := 0
	g.unread, g.kept = nil, map[Move][]int32{}
	return func(m Move) (bool, error) {
		if g.only != nil && !m.To.IsZero() && moves <= maxIndexedMoves && named <= maxSeparateReads {
			lost, err := g.only(m.From, m.To)
			if named += len(lost); err == nil {
				return len(lost) == 0, g.readLost(m, lost)
			} else if !errors.Is(err, git.ErrLarge) {
				return false, err
			}
		}
		g.unread = append(g.unread, m.From, m.To)
		return false, nil
	}
}

// readLost adds all the commits that a move takes off, and notes those of their parents that stay.
func (g *movesGraph) readLost(m Move, lost []git.ID) error {
	places := make(map[int32]bool, len(lost))
	for _, id := range lost {
		place, err := g.place(id)
		if err == nil {
			err = g.read(place)
		}
		if err != nil {
			return err
		}
		places[place] = true
	}
	for place := range places {
		for parent := range g.parents(g.at(place)) {
			if !places[parent] {
				g.kept[m] = append(g.kept[m], parent)
			}
		}
	}
	_, err := g.place(m.To)
	return err
}
