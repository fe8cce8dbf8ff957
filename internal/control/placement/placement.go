// Package placement decides which nodes should hold each group. It does no I/O,
// and the same input always gives the same plan.
//
// In order of importance: no machine holds a group twice; a pinned group is on
// its machines; a group spreads over as many zones as it can; hot groups have
// room; no disk is much fuller than others and near its end; nodes hold groups in
// proportion to their weight; each node has few partners; as little as possible moves.
package placement

import (
	"cmp"
	"slices"
)

// State says what a node may keep and take.
type State int

const (
	// Open nodes keep and take groups.
	Open State = iota
	// Full nodes keep their groups, and take only one that is short of members and has nowhere else to go.
	Full
	// Absent nodes keep their groups and take none. Their groups move only if they must.
	Absent
	// Leaving nodes give up each group as soon as another node can take it.
	Leaving
)

// Node is a place for replicas.
type Node struct {
	Zone, Machine string
	// Weight is positive.
	Weight float64
	State  State
	// UsedBytes counts the groups that it is in. TotalBytes is zero if nothing is known of its disk, or if it cannot hand groups over.
	UsedBytes, TotalBytes int64
}

// Group is where a group is now.
type Group struct {
	// Members are indexes of nodes, the home first. A new group has none.
	Members []int
	// Bytes is the size of one replica.
	Bytes int64
	// Pin, unless empty, lists the only machines that may hold the group.
	Pin []string
	// Declined lists nodes that cannot join the group.
	Declined []int
	// Outpaced lists nodes that could not catch up with the group. Losing lists members that are joining it and cannot
	// now. Only those may be replaced in a group that is Fixed.
	Outpaced, Losing []int
	// Fixed groups count towards their nodes' loads, but stay as they are.
	Fixed bool
	// Hot, unless zero, is the group's place among those that keep their nodes busy. The first gets room first.
	Hot int
}

// Bars reports whether a node has declined the group, or could not catch up with it.
func (g *Group) Bars(node int) bool {
	return slices.Contains(g.Declined, node) || slices.Contains(g.Outpaced, node)
}

// Plan returns the members that each group should have, the home first. A group
// loses a member only for another, or if it has more than replicas.
func Plan(nodes []Node, groups []Group, replicas int) [][]int {
	l := newLayout(nodes, groups, replicas)
	l.found(replicas)
	l.findEmptiestDisk()
	l.findShares(replicas)
	l.replaceLosers()
	l.settle(replicas)
	if l.relieve() {
		l.settle(replicas)
	}
	for l.spreadHomes() {
	}
	plan := make([][]int, len(groups))
	for g := range plan {
		plan[g] = l.groups[g].Members
	}
	return plan
}

// settle makes every move but those that relieve a disk.
func (l *layout) settle(replicas int) {
	l.findEmptiestDisk()
	for changed := true; changed; {
		l.findShares(replicas)
		for g := range l.groups {
			if !l.groups[g].Fixed {
				l.resize(g, replicas)
				for l.mend(g) {
				}
			}
		}
		changed = l.giveRoom() || l.balance(replicas)
	}
}

// resize adds or drops members until the group has enough, if it can.
func (l *layout) resize(g, replicas int) {
	group := &l.groups[g]
	for len(group.Members) < replicas {
		to := l.bestOfAll(g, none, Open)
		if to == none {
			to = l.bestOfAll(g, none, Full)
		}
		if to == none {
			break
		}
		l.join(g, l.familiarWithRoom(g, none, to))
	}
	for len(group.Members) > replicas && !l.degraded(g) {
		worst := slices.MaxFunc(group.Members, func(a, b int) int {
			return cmp.Or(cmp.Compare(l.misfit(g, a), l.misfit(g, b)), cmp.Compare(l.nodes[a].without(), l.nodes[b].without()))
		})
		l.release(worst, g)
		group.Members = slices.DeleteFunc(group.Members, func(n int) bool { return n == worst })
	}
}

// mend replaces the member that fits worst, if any node fits better, and reports whether it did.
func (l *layout) mend(g int) bool {
	from, to, most := none, none, 0
	for _, n := range l.groups[g].Members {
		misfit := l.misfit(g, n)
		if misfit == 0 || misfit < forbidden && l.degraded(g) {
			continue
		}
		other := l.bestOfAll(g, n, Open)
		if other == none {
			continue
		}
		crowd, _ := l.crowd(g, other, n)
		if gain := misfit - crowd; gain > most || gain > 0 && gain == most && l.nodes[n].without() > l.nodes[from].without() {
			from, to, most = n, other, gain
		}
	}
	if from != none {
		l.move(g, from, l.familiarWithRoom(g, from, to))
	}
	return from != none
}

// forbidden is the misfit of a member that must go. It exceeds any crowd.
const forbidden = 1 << 10

// misfit is zero for a member that is alone in its zone and may stay.
func (l *layout) misfit(g, member int) int {
	crowd, allowed := l.crowd(g, member, member)
	if !allowed || l.nodes[member].State == Leaving {
		return forbidden
	}
	return crowd
}

// degraded reports whether the group is too weak to be moved for tidiness.
func (l *layout) degraded(g int) bool {
	return slices.ContainsFunc(l.groups[g].Members, func(n int) bool { return l.nodes[n].State == Absent })
}
