package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/google/btree"
)

// none is no node.
const none = -1

// layout is a plan in the making.
type layout struct {
	nodes  []node
	groups []Group
	// takers holds the Open and the Full nodes of each zone, the emptiest first.
	takers map[State][]*queue
	// random breaks ties, so that a node's sets have different members, and its failure falls on them all.
	random *rand.Rand
	// emptiestDisk is the least fullness among the nodes that take groups.
	emptiestDisk float64
	// large is the answer of isLarge. Only then is there fair, which has each zone's groups for a unit of weight.
	large bool
	fair  []float64
}

type node struct {
	Node
	index, zone, machine int
	held                 []int
	// id is random, so that a sum of ids names a set. salt changes with each move.
	id, salt uint64
	// partners counts the groups that it shares with each other node.
	partners map[int]int
	// reserved is set if the node is left to a hot group.
	reserved bool
}

// with and without are the cost of one more group, and the gain from one fewer,
// in a sum over nodes of load squared by weight. That sum is least when loads follow weights.
func (n *node) with() float64    { return (float64(len(n.held)) + 0.5) / n.weight() }
func (n *node) without() float64 { return (float64(len(n.held)) - 0.5) / n.weight() }

func (n *node) weight() float64 {
	if n.reserved {
		return n.Weight * reservedWeight
	}
	return n.Weight
}

type queue = btree.BTreeG[*node]

func emptier(a, b *node) bool { return a.with() < b.with() || a.with() == b.with() && a.salt < b.salt }
func fuller(a, b *node) bool {
	return a.without() > b.without() || a.without() == b.without() && a.salt < b.salt
}

func newQueue(first func(a, b *node) bool) *queue { return btree.NewG(8, first) }

func newLayout(nodes []Node, groups []Group, replicas int) *layout {
	l := &layout{
		nodes: make([]node, len(nodes)), groups: slices.Clone(groups),
		takers: map[State][]*queue{}, random: rand.New(rand.NewPCG(1, 1)),
	}
	zones, machines := map[string]int{}, map[string]int{}
	for i, n := range nodes {
		id := l.random.Uint64()
		l.nodes[i] = node{
			Node: n, index: i, zone: number(zones, n.Zone), machine: number(machines, n.Machine),
			id: id, salt: id, partners: map[int]int{},
		}
	}
	l.large = l.isLarge(replicas)
	for g := range l.groups {
		l.groups[g].Members = slices.Clone(l.groups[g].Members)
		for _, n := range l.groups[g].Members {
			l.nodes[n].held = append(l.nodes[n].held, g)
			for _, other := range l.groups[g].Members {
				if other != n {
					l.nodes[n].partners[other]++
				}
			}
		}
	}
	for _, state := range []State{Open, Full} {
		for range zones {
			l.takers[state] = append(l.takers[state], newQueue(emptier))
		}
	}
	for i := range l.nodes {
		if n := &l.nodes[i]; l.takers[n.State] != nil {
			l.takers[n.State][n.zone].ReplaceOrInsert(n)
		}
	}
	return l
}

func number(seen map[string]int, name string) int {
	if _, ok := seen[name]; !ok {
		seen[name] = len(seen)
	}
	return seen[name]
}

// crowd returns how many members of the group, apart from one, share a node's
// zone, and whether the node may stand beside them.
func (l *layout) crowd(g, candidate, apart int) (crowd int, allowed bool) {
	group, n := &l.groups[g], &l.nodes[candidate]
	allowed = len(group.Pin) == 0 || slices.Contains(group.Pin, n.Machine)
	allowed = allowed && (candidate == apart || !group.Bars(candidate))
	for _, m := range group.Members {
		if m == apart {
			continue
		}
		if l.nodes[m].zone == n.zone {
			crowd++
		}
		allowed = allowed && l.nodes[m].machine != n.machine
	}
	return crowd, allowed
}

// best returns the node in a state that should take a member's place, or a new place if that is none.
// It prefers one that has room, but a copy on a tight disk is better than none.
func (l *layout) best(g, member int, state State) int {
	best := l.bestOf(g, member, state, func(*node) bool { return true })
	if best == none || l.hasRoom(g, member, &l.nodes[best]) {
		return best
	}
	least, _ := l.crowd(g, best, member)
	roomy := l.bestOf(g, member, state, func(n *node) bool {
		crowd, _ := l.crowd(g, n.index, member)
		return crowd == least && l.hasRoom(g, member, n)
	})
	if roomy == none {
		return best
	}
	return roomy
}

func (l *layout) bestOf(g, member int, state State, eligible func(*node) bool) int {
	best, least := none, 0
	for _, zone := range l.takers[state] {
		zone.Ascend(func(n *node) bool {
			crowd, allowed := l.crowd(g, n.index, member)
			if best != none && (crowd > least || crowd == least && emptier(&l.nodes[best], n)) {
				return false
			}
			if !allowed || n.index == member || !eligible(n) {
				return true
			}
			best, least = n.index, crowd
			return false
		})
	}
	return best
}

func (l *layout) move(g, from, to int) {
	members := l.groups[g].Members
	l.release(from, g)
	members[slices.Index(members, from)] = to
	l.hold(to, g)
}

func (l *layout) join(g, n int) {
	l.groups[g].Members = append(l.groups[g].Members, n)
	l.hold(n, g)
}

// hold and release are called while the node is among the group's members.
func (l *layout) hold(n, g int) {
	l.pair(g, n, 1)
	l.reload(&l.nodes[n], func(held []int) []int {
		l.nodes[n].UsedBytes += l.groups[g].Bytes
		return append(held, g)
	})
}

func (l *layout) release(n, g int) {
	l.pair(g, n, -1)
	l.reload(&l.nodes[n], func(held []int) []int {
		l.nodes[n].UsedBytes -= l.groups[g].Bytes
		held[slices.Index(held, g)] = held[len(held)-1]
		return held[:len(held)-1]
	})
}

// reload changes what a node holds, and so its place among the takers.
func (l *layout) reload(n *node, change func(held []int) []int) {
	if zones := l.takers[n.State]; zones != nil {
		zones[n.zone].Delete(n)
		defer zones[n.zone].ReplaceOrInsert(n)
	}
	n.held, n.salt = change(n.held), l.random.Uint64()
}
