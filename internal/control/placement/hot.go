package placement

import (
	"cmp"
	"slices"
)

const (
	// A reserved node's weight is so small that it holds only what has nowhere else to go.
	reservedWeight = 1e-9
	// At most one part in reservedParts of a zone's weight is reserved. The rest of the zone must store what those nodes held.
	reservedParts = 10
)

// giveRoom keeps hot groups on different machines, and reserves their nodes, so that
// balancing takes the other groups away. It reports whether it moved a group.
func (l *layout) giveRoom() (moved bool) {
	hot := l.hotGroups()
	moved = l.separate(hot)
	l.reserve(hot)
	return moved
}

// hotGroups returns the hot groups, in the order in which they get room.
func (l *layout) hotGroups() (hot []int) {
	for g := range l.groups {
		if l.groups[g].Hot > 0 {
			hot = append(hot, g)
		}
	}
	slices.SortFunc(hot, func(a, b int) int { return cmp.Compare(l.groups[a].Hot, l.groups[b].Hot) })
	return hot
}

// separate moves a hot group off each machine that an earlier one is on, to a machine that has none.
func (l *layout) separate(hot []int) (moved bool) {
	// first has the earliest hot group on each machine.
	first := map[int]int{}
	for _, g := range slices.Backward(hot) {
		for _, n := range l.groups[g].Members {
			first[l.nodes[n].machine] = g
		}
	}
	for _, g := range hot {
		for _, from := range l.groups[g].Members {
			if first[l.nodes[from].machine] == g || l.groups[g].Fixed || l.degraded(g) {
				continue
			}
			suits := func(n *node) bool {
				_, taken := first[n.machine]
				return !taken && l.hasRoom(g, from, n)
			}
			if to := l.bestOf(g, from, Open, suits); to != none && l.fitsAsWell(g, from, to) {
				l.move(g, from, to)
				first[l.nodes[to].machine], moved = g, true
			}
		}
	}
	return moved
}

func (l *layout) fitsAsWell(g, from, to int) bool {
	before, _ := l.crowd(g, from, from)
	after, _ := l.crowd(g, to, from)
	return after <= before
}

// reserve reserves the nodes of as many hot groups as their zones can spare, and no others.
func (l *layout) reserve(hot []int) {
	spare := map[int]float64{}
	for _, n := range l.nodes {
		if n.State != Leaving {
			spare[n.zone] += n.Weight
		}
	}
	reserved := make([]bool, len(l.nodes))
	for _, g := range hot {
		for _, member := range slices.Sorted(slices.Values(l.groups[g].Members)) { // A new home must not change the choice.
			if n := &l.nodes[member]; !reserved[member] && spare[n.zone] >= n.Weight*reservedParts {
				reserved[member] = true
				spare[n.zone] -= n.Weight * reservedParts
			}
		}
	}
	for i := range l.nodes {
		if n := &l.nodes[i]; n.reserved != reserved[i] {
			l.reload(n, func(held []int) []int {
				n.reserved = reserved[i]
				return held
			})
		}
	}
}
