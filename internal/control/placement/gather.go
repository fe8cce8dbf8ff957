package placement

import "slices"

// In one round of gathering, a node takes part in the moves of one group in roundParts of those that it holds, and at least of one.
const roundParts = 32

// Gather returns new members for a few groups, so that the nodes with too many partners come to have fewer. It is for a layout
// that Plan would leave as it is, and Plan leaves the result alone too. Calling it until it returns nothing finishes the job.
//
// A group only ever goes from one set to another that is no smaller, so the rounds end, and no partnership is added.
func Gather(nodes []Node, groups []Group, replicas int) map[int][]int {
	l := newLayout(nodes, groups, replicas)
	if !l.large {
		return nil
	}
	l.reserve(l.hotGroups())
	l.findShares(replicas)
	r := newRound(l, replicas)
	for i := range l.nodes {
		n := &l.nodes[i]
		if !r.isCrowded(n) {
			continue
		}
		sets := slices.Clone(r.setsOf[i])
		slices.SortStableFunc(sets, func(a, b *set) int { return len(a.groups) - len(b.groups) })
		// The others may stay. If a small set cannot go yet, it would not help to break up a large one.
		for _, from := range sets[:max(len(sets)-firstSets, 0)] {
			if r.isCrowded(n) && r.left[i] > 0 {
				r.dissolve(from)
			}
		}
	}
	return r.moves
}

// set is the groups that have the same members.
type set struct {
	members, groups []int
}

// round is one call of Gather.
type round struct {
	*layout
	replicas int
	setsOf   [][]*set
	// meanHeld is the number of groups on an average node.
	meanHeld float64
	// left is how many more moves each node may take part in.
	left  []int
	moves map[int][]int
}

func newRound(l *layout, replicas int) *round {
	r := &round{layout: l, replicas: replicas, setsOf: make([][]*set, len(l.nodes)), moves: map[int][]int{}}
	holders := 0
	for i := range l.nodes {
		n := &l.nodes[i]
		r.left = append(r.left, max(len(n.held)/roundParts, 1))
		holders += min(len(n.held), 1)
		for _, groups := range l.setsOf(n) {
			if members := l.groups[groups[0]].Members; slices.Min(members) == i && len(members) == replicas {
				s := &set{slices.Clone(members), groups}
				for _, m := range members {
					r.setsOf[m] = append(r.setsOf[m], s)
				}
			}
		}
	}
	r.meanHeld = float64(len(l.groups)*replicas) / float64(max(holders, 1))
	return r
}

// isCrowded reports whether a node has too many partners. One that holds more than others may have more.
func (r *round) isCrowded(n *node) bool {
	return float64(len(n.partners)) > float64(mostPartners(r.replicas))*max(1, float64(len(n.held))/r.meanHeld/(1+slack))
}

// dissolve moves as many of a set's groups to other sets as the round allows.
func (r *round) dissolve(from *set) {
	for _, g := range slices.Clone(from.groups) {
		group := &r.groups[g]
		if _, moved := r.moves[g]; moved || group.Fixed || group.Hot > 0 || len(group.Pin) > 0 || r.degraded(g) {
			continue
		}
		to := r.destination(g, from)
		if to == nil {
			return
		}
		for _, n := range slices.Concat(from.members, without(to.members, from.members)) {
			r.left[n]--
		}
		joining := without(to.members, from.members)
		for i, n := range without(from.members, to.members) {
			r.move(g, n, joining[i])
		}
		from.groups = slices.DeleteFunc(from.groups, func(other int) bool { return other == g })
		to.groups, r.moves[g] = append(to.groups, g), group.Members
	}
}

// destination returns the set that a group should go to, or nil. It has a member in common with the group's own.
func (r *round) destination(g int, from *set) (best *set) {
	if slices.ContainsFunc(from.members, func(n int) bool { return r.left[n] == 0 }) {
		return nil
	}
	for _, m := range from.members {
		for _, to := range r.setsOf[m] {
			if to == from || len(to.groups) < len(from.groups) || float64(len(to.groups)) >= max(r.meanHeld/firstSets, 2) {
				continue
			}
			if (best == nil || worth(from, to) > worth(from, best)) && r.admits(g, from, to) {
				best = to
			}
		}
	}
	return best
}

// worth ranks destinations by their size for each copy. A large set is the least likely to be dissolved in its turn.
func worth(from, to *set) float64 {
	copies := 0
	for _, n := range to.members {
		if !slices.Contains(from.members, n) {
			copies++
		}
	}
	return float64(len(to.groups)) / float64(copies)
}

// admits reports whether a group can go to a set without giving Plan a reason to move anything.
func (r *round) admits(g int, from, to *set) bool {
	for _, m := range to.members {
		n := &r.nodes[m]
		if !slices.Contains(from.members, m) && (r.left[m] == 0 || n.State != Open || r.part(n, 1) > 1+slack ||
			n.fullness(r.groups[g].Bytes) > lowMark || r.groups[g].Bars(m)) {
			return false
		}
	}
	for _, m := range from.members {
		if n := &r.nodes[m]; !slices.Contains(to.members, m) && r.part(n, -1) < 1-slack {
			return false
		}
	}
	return r.crowding(to) <= r.crowding(from)
}

// crowding counts the pairs of members that share a zone. Sharing a machine outweighs any number of those.
func (r *round) crowding(s *set) (pairs int) {
	for i, a := range s.members {
		for _, b := range s.members[:i] {
			if r.nodes[a].machine == r.nodes[b].machine {
				return forbidden
			} else if r.nodes[a].zone == r.nodes[b].zone {
				pairs++
			}
		}
	}
	return pairs
}

func without(members, others []int) []int {
	return slices.DeleteFunc(slices.Clone(members), func(n int) bool { return slices.Contains(others, n) })
}
