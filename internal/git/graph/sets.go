package graph

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"quorate/internal/git"
)

// Set is some of the commits of one History.
type Set []uint64

// NewSet returns an empty set.
func (h *History) NewSet() Set { return make(Set, h.Len()/64+1) }

// Has reports whether c is in the set.
func (s Set) Has(c Commit) bool { return int(c/64) < len(s) && s[c/64]&(1<<(c%64)) != 0 }

// Add adds c, and reports whether it is new.
func (s *Set) Add(c Commit) bool {
	if missing := int(c/64) + 1 - len(*s); missing > 0 {
		*s = append(*s, make(Set, missing)...)
	}
	isNew := !s.Has(c)
	(*s)[c/64] |= 1 << (c % 64)
	return isNew
}

// All yields the set's commits in order of number.
func (s Set) All() iter.Seq[Commit] {
	return func(yield func(Commit) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Commit(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Remove takes c out of the set.
func (s Set) Remove(c Commit) {
	if s.Has(c) {
		s[c/64] &^= 1 << (c % 64)
	}
}

// RemoveAll takes out of the set those of another's commits whose numbers are below end.
func (s Set) RemoveAll(other Set, end Commit) {
	for i := range min(len(s), len(other), int(end/64)+1) {
		if word := other[i]; i < int(end/64) {
			s[i] &^= word
		} else {
			s[i] &^= word & (1<<(end%64) - 1)
		}
	}
}

// Len counts the commits.
func (s Set) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// ancestors is a commit and all that it reaches.
type ancestors struct {
	tip Commit
	set Set
}

// Ancestors returns tip and all that it reaches, which the caller must not change. It remembers
// its last answer, so for one branch the cost follows how far that has moved.
func (h *History) Ancestors(tip Commit) Set {
	last := h.trunk.Load()
	if last != nil && last.tip == tip {
		return last.set
	}
	set := h.NewSet()
	if last != nil && h.Reaches(tip, last.tip) {
		copy(set, last.set)
	}
	h.Spread(&set, tip, 0)
	h.trunk.Store(&ancestors{tip, set})
	return set
}

// Spread adds to a set tip and those of its ancestors whose generation is at least floor.
// It takes it that what the set holds already was added in the same way.
func (h *History) Spread(set *Set, tip Commit, floor Generation) {
	for stack := []Commit{tip}; len(stack) > 0; {
		c := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if h.Generation(c) >= floor && set.Add(c) {
			stack = h.AppendParents(stack, c)
		}
	}
}

// Reaches reports whether ancestor is tip or one of its ancestors.
func (h *History) Reaches(tip, ancestor Commit) bool {
	if tip == ancestor {
		return true
	}
	set := h.NewSet()
	h.Spread(&set, tip, h.Generation(ancestor))
	return set.Has(ancestor)
}

// Only returns the commits that tip reaches and none of others does. It returns git.ErrLarge rather than visit more than limit commits.
func (h *History) Only(tip Commit, others []Commit, limit int) (Set, error) {
	queue, hidden, only := h.ByGeneration(), h.NewSet(), h.NewSet()
	for _, c := range others {
		hidden.Add(c)
		queue.Push(c)
	}
	shown := 0 // Of the queued commits.
	if queue.Push(tip) {
		shown++
	}
	var parents []Commit
	for ; shown > 0; limit-- {
		if limit == 0 {
			return nil, git.ErrLarge
		}
		c := queue.Pop()
		if !hidden.Has(c) {
			only.Add(c)
			shown--
		}
		parents = h.AppendParents(parents[:0], c)
		for _, parent := range parents {
			if queue.Push(parent) {
				shown++
			}
			if hidden.Has(c) && hidden.Add(parent) {
				shown--
			}
		}
	}
	return only, nil
}

// Divergence says how two commits stand to each other.
type Divergence struct {
	// Bases are the best common ancestors, the newest first. The first is the one that git merge-base gives without a commit-graph.
	Bases []Commit
	// Ahead counts the commits that only the head reaches, and Behind those that only the base does.
	Ahead, Behind int
}

// Diverge compares a head with a base. It returns git.ErrLarge rather than visit more than limit commits.
func (h *History) Diverge(base, head Commit, limit int) (d Divergence, _ error) {
	queue, ofBase, ofHead, belowBase := h.ByGeneration(), h.NewSet(), h.NewSet(), h.NewSet()
	ofBase.Add(base)
	ofHead.Add(head)
	queue.Push(base)
	queue.Push(head)
	var parents []Commit
	// Open counts the queued commits that are not below a common ancestor.
	for open := queue.Len(); open > 0; limit-- {
		if limit == 0 {
			return Divergence{}, git.ErrLarge
		}
		c := queue.Pop()
		common := ofBase.Has(c) && ofHead.Has(c)
		if !belowBase.Has(c) {
			open--
			d.count(c, ofBase.Has(c), ofHead.Has(c))
		}
		parents = h.AppendParents(parents[:0], c)
		for _, parent := range parents {
			if queue.Push(parent) {
				open++
			}
			if ofBase.Has(c) {
				ofBase.Add(parent)
			}
			if ofHead.Has(c) {
				ofHead.Add(parent)
			}
			if common && belowBase.Add(parent) {
				open--
			}
		}
	}
	slices.SortFunc(d.Bases, func(a, b Commit) int { return cmp.Or(cmp.Compare(h.Time(b), h.Time(a)), h.ID(a).Compare(h.ID(b))) })
	if len(d.Bases) > 1 && h.Time(d.Bases[0]) == h.Time(d.Bases[1]) {
		first, err := h.firstMet(base, head, d.Bases, limit)
		if err != nil {
			return Divergence{}, err
		}
		d.Bases[0], d.Bases[first] = d.Bases[first], d.Bases[0]
	}
	return d, nil
}

// firstMet returns the index of the base that Git prefers among the newest: the first that its walk by date
// has reached from both sides. That walk queues a commit again whenever it has learned more about it.
func (h *History) firstMet(base, head Commit, bases []Commit, limit int) (int, error) {
	const ofBase, ofHead, stale = 1, 2, 4
	queue, marks := h.ByDate(), map[Commit]uint8{base: ofBase, head: ofHead}
	queue.Push(base)
	queue.Push(head)
	for ; limit > 0; limit-- { // Every base is met before the queue runs out.
		c := queue.Pop()
		mark := marks[c]
		if mark == ofBase|ofHead {
			if at := slices.Index(bases, c); at >= 0 && h.Time(c) == h.Time(bases[0]) {
				return at, nil
			}
			mark |= stale
		}
		for _, parent := range h.AppendParents(nil, c) {
			if marks[parent]&mark != mark {
				marks[parent] |= mark
				queue.given.Remove(parent)
				queue.Push(parent)
			}
		}
	}
	return 0, git.ErrLarge
}

func (d *Divergence) count(c Commit, ofBase, ofHead bool) {
	switch {
	case ofBase && ofHead:
		d.Bases = append(d.Bases, c)
	case ofHead:
		d.Ahead++
	default:
		d.Behind++
	}
}
