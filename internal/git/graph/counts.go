package graph

import "slices"

// Counts follows the commits that a changing collection of tips reaches, at a cost that follows the commits which come and go.
// It counts references as a garbage collector does, which is exact because a history has no cycles. It is for one goroutine.
//
// Invariant: a commit's count is the number of times that it is a tip, or a parent of a commit whose count is not zero.
type Counts struct {
	history *History
	counts  []uint32
	reached Set
	pending []Commit
}

// NewCounts returns counts with no tips.
func (h *History) NewCounts() *Counts { return &Counts{history: h} }

// Add adds a tip, which may be one already.
func (n *Counts) Add(tip Commit) {
	n.counts = append(n.counts, make([]uint32, n.history.Len()-len(n.counts))...)
	n.spread(tip, func(c Commit) bool {
		n.counts[c]++
		return n.reached.Add(c)
	})
}

// Remove undoes one Add. When a tip moves, add the new one first, or all that the two share is visited twice.
func (n *Counts) Remove(tip Commit) {
	n.spread(tip, func(c Commit) bool {
		if n.counts[c]--; n.counts[c] > 0 {
			return false
		}
		n.reached.Remove(c)
		return true
	})
}

// spread visits a commit, and the parents of each for which visit returns true.
func (n *Counts) spread(c Commit, visit func(Commit) bool) {
	for n.pending = append(n.pending, c); len(n.pending) > 0; {
		c, n.pending = n.pending[len(n.pending)-1], n.pending[:len(n.pending)-1]
		if visit(c) {
			n.pending = n.history.AppendParents(n.pending, c)
		}
	}
}

// Reached returns a copy of the commits that the tips reach.
func (n *Counts) Reached() Set { return slices.Clone(n.reached) }

// MemoryBytes estimates the memory held.
func (n *Counts) MemoryBytes() int64 {
	return int64(4*(cap(n.counts)+cap(n.pending)) + 8*cap(n.reached))
}
