package graph

import (
	"container/heap"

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

// search goes as a Walk does. Of the commits that it has passed it keeps only the ids of merges, and of a few others.
type search struct {
	source git.Source
	queue  queue
	queued map[git.ID]waiting
	// passed says whether a commit was hidden.
	passed       map[git.ID]bool
	shown, reads int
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
	if err := s.add(ancestor, true, 0); err != nil {
		return false, err
	}
	if err := s.add(tip, false, 0); err != nil {
		return false, err
	}
	for s.shown > 0 {
		node, run := s.pop()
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
