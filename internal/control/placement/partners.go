package placement

import (
	"cmp"
	"slices"
)

// Two nodes are partners if they share a group. Each pair keeps a connection, and notes and compares after a fault, so a fleet in
// which all are partners has work that grows with its square. Groups therefore share a few sets of members, as in Cidon's copysets.
// No list of the sets is kept: they are whatever the groups' members are now. journal/few-partners.md has the figures behind these numbers.
const (
	// firstSets is how many sets an average node has in a new fleet.
	firstSets = 4
	// mostSets is about how many it may come to have as nodes come and go. A lost node's groups must go to 1/slack others,
	// and a new node's come from as many, so a lower limit would have Gather copy again after most changes.
	mostSets = 10
)

// mostPartners is the limit for a node of average load.
func mostPartners(replicas int) int { return mostSets * (replicas - 1) }

// isLarge reports whether a node could have too many partners. In a smaller fleet groups move one by one, and loads are kept even.
func (l *layout) isLarge(replicas int) bool {
	staying := 0
	for i := range l.nodes {
		if l.nodes[i].State != Leaving {
			staying++
		}
	}
	return staying-1 > mostPartners(replicas)
}

// pair counts a member's part in a group towards its partnerships, or with -1 takes that back.
func (l *layout) pair(g, member, by int) {
	for _, other := range l.groups[g].Members {
		if other != member {
			l.nodes[member].share(other, by)
			l.nodes[other].share(member, by)
		}
	}
}

func (n *node) share(partner, by int) {
	if n.partners[partner] += by; n.partners[partner] == 0 {
		delete(n.partners, partner)
	}
}

// strangers returns how many members of the group, apart from one, are not yet partners of a node.
func (l *layout) strangers(g, candidate, apart int) (count int) {
	for _, m := range l.groups[g].Members {
		if m != apart && l.nodes[candidate].partners[m] == 0 {
			count++
		}
	}
	return count
}

// familiar returns the node that should take a member's place rather than best, because it makes fewer new partnerships.
// It fits the zones as well, and ends up little fuller.
func (l *layout) familiar(g, member int, best *node, suits func(*node) bool) *node {
	if l.fair == nil {
		return best
	}
	ceiling := max(1, l.part(best, 0)) + slack
	if l.part(best, 0) < 1-slack {
		ceiling = 1 // Otherwise balancing would copy as much again, to fill a new node.
	}
	least, _ := l.crowd(g, best.index, member)
	fewest := l.strangers(g, best.index, member)
	for _, m := range l.groups[g].Members {
		if m == member {
			continue
		}
		for partner := range l.nodes[m].partners {
			n := &l.nodes[partner]
			if partner == member || n.State != best.State || l.part(n, 1) > ceiling {
				continue
			}
			strangers := l.strangers(g, partner, member)
			if strangers > fewest || strangers == fewest && !emptier(n, best) {
				continue
			}
			if crowd, allowed := l.crowd(g, partner, member); allowed && crowd <= least && suits(n) {
				best, fewest = n, strangers
			}
		}
	}
	return best
}

// familiarWithRoom is familiar for a group that must move. If not even best has room, the disks decide nothing.
func (l *layout) familiarWithRoom(g, member, best int) int {
	tight := !l.hasRoom(g, member, &l.nodes[best])
	return l.familiar(g, member, &l.nodes[best], func(n *node) bool { return tight || l.hasRoom(g, member, n) }).index
}

// found places the groups of a new, large fleet: the first few as widely as it can, and the others on the same sets.
func (l *layout) found(replicas int) {
	if !l.large || slices.ContainsFunc(l.groups, func(g Group) bool { return len(g.Members) > 0 || len(g.Pin) > 0 || g.Fixed }) {
		return
	}
	open := 0
	for _, zone := range l.takers[Open] {
		open += zone.Len()
	}
	sizes := make([]int, min(firstSets*open/replicas, len(l.groups)))
	setsOf := make([][]int, len(l.nodes))
	for set := range sizes {
		l.resize(set, replicas)
		for _, n := range l.groups[set].Members {
			setsOf[n] = append(setsOf[n], set)
		}
	}
	cost := func(set int) (sum float64) {
		for _, n := range l.groups[set].Members {
			sum += l.nodes[n].with()
		}
		return sum
	}
	for g := len(sizes); g < len(l.groups); g++ {
		emptiest := l.bestOf(g, none, Open, func(n *node) bool { return len(setsOf[n.index]) > 0 })
		if emptiest == none {
			return
		}
		set := slices.MinFunc(setsOf[emptiest], func(a, b int) int { return cmp.Or(cmp.Compare(cost(a), cost(b)), sizes[a]-sizes[b]) })
		sizes[set]++
		// The order decides who takes over from a home that fails, so each group has its own.
		members := l.groups[set].Members
		for _, i := range l.random.Perm(len(members)) {
			l.join(g, members[i])
		}
	}
}

// setsOf returns a node's groups, those with the same members together.
func (l *layout) setsOf(n *node) (sets [][]int) {
	found := map[uint64]int{}
	for _, g := range n.held {
		var key uint64
		for _, m := range l.groups[g].Members {
			key += l.nodes[m].id
		}
		if _, ok := found[key]; !ok {
			found[key], sets = len(sets), append(sets, nil)
		}
		sets[found[key]] = append(sets[found[key]], g)
	}
	return sets
}
