package placement

import "slices"

// tolerance is the ratio of loads that is not worth a move.
const tolerance = 1.02

// balance moves groups from the fullest nodes to the emptiest, and reports whether it moved any.
func (l *layout) balance(replicas int) (moved bool) {
	givers, takers := newQueue(fuller), newQueue(emptier)
	enter := func(n *node) {
		if n.State == Open || n.State == Full {
			givers.ReplaceOrInsert(n)
		}
		if n.State == Open {
			takers.ReplaceOrInsert(n)
		}
	}
	for i := range l.nodes {
		enter(&l.nodes[i])
	}
	// With zones of unequal size, most pairs of nodes can never trade. Each giver is asked once a zone.
	barred := make([]bool, len(l.nodes)*len(l.takers[Open]))
	l.findShares(replicas) // Hot groups may have reserved nodes since.
	for takers.Len() > 0 {
		to, _ := takers.DeleteMin()
		var from *node
		var spare []int
		floor := l.leastGiver(to)
		givers.Ascend(func(n *node) bool {
			if n.without() <= floor {
				return false
			}
			if skip := &barred[to.zone*len(l.nodes)+n.index]; !*skip && l.isUneven(n, to) {
				from = n
				spare, *skip = l.spare(n, to)
			}
			return len(spare) == 0
		})
		if len(spare) == 0 {
			continue
		}
		givers.Delete(from)
		givers.Delete(to)
		takers.Delete(from)
		for _, g := range spare {
			if l.hasRoom(g, from.index, to) {
				l.move(g, from.index, to.index)
			}
		}
		enter(from)
		enter(to)
		moved = true
	}
	return moved
}

// leastGiver returns the load up to which no node need give to a taker.
func (l *layout) leastGiver(to *node) float64 {
	if !l.large {
		return to.with() * tolerance
	}
	return to.with() * (1 + slack/2)
}

// isUneven reports whether, in a large fleet, either node is too far from its share.
func (l *layout) isUneven(from, to *node) bool {
	return !l.large || l.part(from, 0) > 1+mostUneven || l.part(to, 0) < 1-mostUneven
}

// spare returns groups that one node can give another: one in a small fleet, and otherwise as much as it can of one set.
// If there are none, it says whether the node has none for any node of that zone.
func (l *layout) spare(from, to *node) (groups []int, barred bool) {
	barred = true
	stays := func(g int) bool {
		if l.groups[g].Fixed || l.groups[g].Hot > 0 || l.degraded(g) {
			return true
		}
		before, _ := l.crowd(g, from.index, from.index)
		after, allowed := l.crowd(g, to.index, from.index)
		barred = barred && after > before
		return after > before || !allowed || !l.hasRoom(g, from.index, to)
	}
	if l.large {
		groups = l.spareSet(from, to, stays)
		return groups, barred
	}
	start := l.random.IntN(len(from.held))
	for i := range from.held {
		if g := from.held[(start+i)%len(from.held)]; !stays(g) {
			return []int{g}, false
		}
	}
	return nil, barred
}

// spareSet returns the part of a set that moves the most groups for each partnership that it adds.
func (l *layout) spareSet(from, to *node, stays func(g int) bool) (best []int) {
	most, bestWorth := l.surplus(from, to), 0.0
	for _, set := range l.setsOf(from) {
		part := slices.DeleteFunc(slices.Clone(set), stays)
		if part = part[:min(len(part), most)]; len(part) == 0 {
			continue
		}
		// The taker gains the strangers. They gain the taker too, unless they lose the giver for it.
		added := l.strangers(part[0], to.index, from.index)
		if len(part) < len(set) {
			added *= 2
		}
		if worth := float64(len(part)) / float64(1+added); worth > bestWorth {
			best, bestWorth = part, worth
		}
	}
	return best
}

// surplus returns how many groups one node can give another, at least one, before it is the emptier or either is too far from its share.
func (l *layout) surplus(from, to *node) (count int) {
	for count = 1; count < len(from.held); count++ {
		gives, takes := float64(count)/from.weight(), float64(count)/to.weight()
		if from.without()-gives <= to.with()+takes || !from.reserved && l.part(from, -count-1) < 1-slack || l.part(to, count+1) > 1+slack {
			break
		}
	}
	return count
}

// spreadHomes makes each node the home of a like share of the groups that it
// holds. It reports whether it changed any.
func (l *layout) spreadHomes() (changed bool) {
	homes := make([]float64, len(l.nodes))
	for _, group := range l.groups {
		if len(group.Members) > 0 {
			homes[group.Members[0]]++
		}
	}
	share := func(n int, change float64) float64 { return (homes[n] + change) / float64(len(l.nodes[n].held)) }
	for g, group := range l.groups {
		members := group.Members
		if group.Fixed || len(members) == 0 || l.degraded(g) {
			continue
		}
		best := 0
		for i, n := range members {
			if l.nodes[n].State != Leaving && share(n, 0.5) < share(members[best], 0.5) {
				best = i
			}
		}
		if share(members[0], -0.5) > share(members[best], 0.5)*tolerance {
			homes[members[0]]--
			homes[members[best]]++
			members[0], members[best] = members[best], members[0]
			changed = true
		}
	}
	return changed
}
