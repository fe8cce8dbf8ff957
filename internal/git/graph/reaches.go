package graph

import (
	"cmp"
	"container/heap"
	"math"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// maxForgottenRun is how many commits in a row a search forgets. A path that joins them later reads that many again, at most.
const maxForgottenRun = 32

// Reaches reports whether ancestor is tip or one of its ancestors. Tip must be
// a stored commit. The cost follows the commits that lie between the two.
func Reaches(source git.Source, tip, ancestor git.ID) (bool, error) {
	return (&search{source: source}).reaches(tip, ancestor)
}

// ReachesWithin is Reaches, but looks only at the newest commits that tip reaches, up to a limit.
func ReachesWithin(source git.Source, tip, ancestor git.ID, limit int) (bool, error) {
	return (&search{source: source, maxShown: limit}).reaches(tip, ancestor)
}

// LeadsOn is Reaches for a head that may be far behind tip, which it finds out without going there.
// Only if the commits between the two are dated before tip's own ancestors is their number limited.
func LeadsOn(source git.Source, head, tip git.ID, limit int) (bool, error) {
	const maxHidden = 1000
	if reached, err := (&search{source: source, maxHidden: maxHidden}).reaches(head, tip); reached || err != nil {
		return reached, err
	}
	return ReachesWithin(source, head, tip, limit)
}

// FindMerged looks for a wanted commit among the newest ancestors of tip, up to a limit.
// It returns that, and the commit at which its path leaves the first parents of tip. Both are zero if it finds none.
func FindMerged(source git.Source, tip git.ID, limit int, wanted func(git.ID) bool) (merge, found git.ID, _ error) {
	s := search{source: source, queued: map[git.ID]waiting{}, passed: map[git.ID]bool{}}
	leftAt, nextFirst := map[git.ID]git.ID{}, tip
	err := s.add(tip, false, 0)
	for ; err == nil && s.shown > 0 && limit > 0; limit-- {
		node, run := s.pop()
		from := leftAt[node.ID]
		delete(leftAt, node.ID)
		if node.ID == nextFirst {
			from, nextFirst = node.ID, node.FirstParent()
		}
		for parent := range node.Parents() {
			if err == nil && wanted(parent) {
				return from, parent, nil
			}
			err = cmp.Or(err, s.add(parent, false, run))
			leftAt[parent] = from
		}
	}
	return git.ID{}, git.ID{}, err
}

// search goes as a Walk does. Of the commits that it has passed it keeps only the ids of merges, and of a few others.
type search struct {
	source git.Source
	queue  queue
	queued map[git.ID]waiting
	// passed says whether a commit was hidden.
	passed       map[git.ID]bool
	shown, reads int
	// It reports false once it has passed more commits of a kind than these, unless they are zero. With maxShown it hides none.
	maxShown, maxHidden int
	// It fails with ErrFar once it has read more commits than maxReads, unless that is zero.
	maxReads int
}

// waiting is a queued commit, with the number of forgotten ones that have led to it.
type waiting struct {
	node *Node
	run  int
}

func (s *search) reaches(tip, ancestor git.ID) (bool, error) {
	header, err := git.ReadCommit(s.source, tip)
	if err != nil || tip == ancestor || header.FirstParent() == ancestor {
		return err == nil, err
	}
	if kind, err := s.source.Kind(ancestor); kind != git.Commit {
		return false, err
	}
	s.queued, s.passed = map[git.ID]waiting{}, map[git.ID]bool{}
	// No path from tip to ancestor leads through what ancestor reaches.
	if s.maxShown == 0 {
		if err := s.add(ancestor, true, 0); err != nil {
			return false, err
		}
	}
	if err := s.add(tip, false, 0); err != nil {
		return false, err
	}
	for shown, hidden := cmp.Or(s.maxShown, math.MaxInt), cmp.Or(s.maxHidden, math.MaxInt); s.shown > 0 && min(shown, hidden) >= 0; {
		node, run := s.pop()
		if node.Hidden {
			hidden--
		} else {
			shown--
		}
		for parent := range node.Parents() {
			if parent == ancestor {
				return true, nil
			}
			if err := s.add(parent, node.Hidden, run); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

func (s *search) add(id git.ID, hidden bool, run int) error {
	if w, found := s.queued[id]; found {
		if hidden && !w.node.Hidden {
			w.node.Hidden = true
			s.shown--
		}
		s.queued[id] = waiting{w.node, max(w.run, run)}
		return nil
	}
	if wasHidden, found := s.passed[id]; found && (wasHidden || !hidden) {
		return nil
	}
	header, err := git.ReadBrief(s.source, id)
	if err != nil {
		return err
	}
	if s.reads++; s.reads%longWalkNodes == 0 {
		loop.Compute()
	}
	if s.maxReads > 0 && s.reads > s.maxReads {
		return ErrFar
	}
	if !hidden {
		s.shown++
	}
	node := &Node{ID: id, CommitHeader: header, Hidden: hidden, time: header.Time(), order: s.reads}
	s.queued[id] = waiting{node, run}
	heap.Push(&s.queue, node)
	return nil
}

// pop returns the newest queued commit, and the run of its parents.
func (s *search) pop() (node *Node, run int) {
	node = heap.Pop(&s.queue).(*Node)
	run = s.queued[node.ID].run + 1
	delete(s.queued, node.ID)
	if !node.Hidden {
		s.shown--
	}
	if run > maxForgottenRun || node.IsMerge() {
		s.passed[node.ID], run = node.Hidden, 0
	}
	return node, run
}
