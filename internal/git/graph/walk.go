// Package graph answers questions about ancestry. Dates only choose the order
// of a walk, so the answers are exact however wrong the dates are.
package graph

import (
	"cmp"
	"container/heap"
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

// Node is a commit that a Walk has met.
type Node struct {
	ID git.ID
	// CommitHeader is from git.ReadBrief.
	git.CommitHeader
	// Hidden says that a hidden start is known to reach the commit.
	Hidden bool

	time   int64
	order  int
	queued bool
}

// Walk visits, newest first, the commits that its shown starts reach, and ends
// once all that is left is reached by its hidden starts too.
type Walk struct {
	source git.Source
	nodes  map[git.ID]*Node
	queue  queue
	// shown counts the queued nodes that are not hidden.
	shown int
	// block has the newest nodes, and room for more.
	block []Node
}

const (
	// blockNodes is enough for most fetches, of which the first round names 16 commits.
	blockNodes = 24
	// longWalkNodes is about a millisecond of reading commits that are not cached.
	longWalkNodes = 128
)

// NewWalk returns a walk with no starts.
func NewWalk(source git.Source) *Walk { return &Walk{source: source, nodes: map[git.ID]*Node{}} }

// Reset makes the walk a new one, which may take the memory of the nodes that it has returned.
func (w *Walk) Reset(source git.Source) {
	if w.nodes == nil || len(w.nodes) > longWalkNodes {
		*w = *NewWalk(source)
		return
	}
	clear(w.nodes)
	clear(w.block)
	clear(w.queue[:cap(w.queue)])
	*w = Walk{source: source, nodes: w.nodes, queue: w.queue[:0], block: w.block[:0]}
}

func (w *Walk) keep(node Node) *Node {
	if len(w.nodes)%longWalkNodes == longWalkNodes-1 {
		loop.Compute()
	}
	if len(w.block) == cap(w.block) {
		w.block = make([]Node, 0, blockNodes)
	}
	w.block = append(w.block, node)
	kept := &w.block[len(w.block)-1]
	w.nodes[node.ID] = kept
	return kept
}

// Node returns a commit that the walk has met, or nil.
func (w *Walk) Node(id git.ID) *Node { return w.nodes[id] }

// Len counts the commits that the walk has read.
func (w *Walk) Len() int { return len(w.nodes) }

// Add adds a start, which must be a stored commit.
func (w *Walk) Add(id git.ID, hidden bool) error {
	node := w.nodes[id]
	switch {
	case node == nil:
		header, err := git.ReadBrief(w.source, id)
		if err != nil {
			return err
		}
		node = w.keep(Node{ID: id, CommitHeader: header, Hidden: hidden, time: header.Time(), order: len(w.nodes)})
		if !hidden {
			w.shown++
		}
	case node.Hidden || !hidden:
		return nil
	default:
		node.Hidden = true
		if node.queued {
			w.shown--
			return nil
		}
	}
	node.queued = true
	heap.Push(&w.queue, node)
	return nil
}

// Done reports whether the walk has ended.
func (w *Walk) Done() bool { return w.shown == 0 }

// Next returns the commit that Step would take, or nil if none is left. Once the walk is done, those are hidden.
func (w *Walk) Next() *Node {
	if len(w.queue) == 0 {
		return nil
	}
	return w.queue[0]
}

// Step takes the newest commit off a walk that has one left, and adds its parents.
func (w *Walk) Step() error {
	node := heap.Pop(&w.queue).(*Node)
	node.queued = false
	if !node.Hidden {
		w.shown--
	}
	for parent := range node.Parents() {
		if err := w.Add(parent, node.Hidden); err != nil {
			return err
		}
	}
	return nil
}

// Difference returns the commits that shown reach and hidden do not, in order of date, the newest
// first. Where dates are wrong it may add some that hidden reach, always the same ones. If it
// has to pass more than limit of them it stops there, and whole is false.
func Difference(source git.Source, shown, hidden []git.ID, limit int) (commits []*Node, whole bool, err error) {
	w := NewWalk(source)
	for i, id := range slices.Concat(hidden, shown) {
		if err := w.Add(id, i < len(hidden)); err != nil {
			return nil, false, err
		}
	}
	for !w.Done() && len(commits) <= limit {
		if next := w.queue[0]; !next.Hidden {
			commits = append(commits, next)
		}
		if err := w.Step(); err != nil {
			return nil, false, err
		}
	}
	whole = len(commits) <= limit
	commits = slices.DeleteFunc(commits, func(n *Node) bool { return n.Hidden })
	slices.SortStableFunc(commits, func(a, b *Node) int { return cmp.Compare(b.time, a.time) })
	return commits, whole, nil
}

// queue is a heap of commits, the newest first and then in order of arrival.
type queue []*Node

func (q queue) Len() int       { return len(q) }
func (q queue) Swap(i, j int)  { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(node any) { *q = append(*q, node.(*Node)) }

func (q queue) Less(i, j int) bool {
	return q[i].time > q[j].time || q[i].time == q[j].time && q[i].order < q[j].order
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
