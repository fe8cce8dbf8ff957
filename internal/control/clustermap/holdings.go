package clustermap

import (
	"sync/atomic"

	pb "quorate/internal/protocol/pb"
)

// holdings counts the places that each node has in the groups' configurations, those that it is being given included.
// The first view that is asked walks all groups. Later ones follow from it, so a move costs only its own rows.
type holdings struct {
	counts atomic.Pointer[tree[rowKey, int]]
}

// holds reports whether a node holds a group, or is being given one.
func (v *View) holds(node string) bool {
	if v.holdings == nil {
		return false
	}
	counts := v.holdings.counts.Load()
	if counts == nil {
		places := map[string]int{}
		for _, c := range v.Configs() {
			addPlaces(places, c, 1)
		}
		counts = withPlaces(tree[rowKey, int]{}, places)
		v.holdings.counts.Store(counts)
	}
	return counts.get(rowKey{name: node}) > 0
}

// holdingsAfter returns those of a view that differs from v in some rows.
func (v *View) holdingsAfter(next *View, changed []*Row) *holdings {
	h := new(holdings)
	if v.holdings == nil || v.holdings.counts.Load() == nil || v.Groups() != next.Groups() {
		return h
	}
	places, seen := map[string]int{}, map[uint32]bool{}
	for _, row := range changed {
		if c := row.Config; c != nil && !seen[c.Group] && !next.isPrepared(c.Group) {
			seen[c.Group] = true
			addPlaces(places, v.Config(c.Group), -1)
			addPlaces(places, next.Config(c.Group), 1)
		}
	}
	h.counts.Store(withPlaces(*v.holdings.counts.Load(), places))
	return h
}

func addPlaces(places map[string]int, c *pb.Config, by int) {
	for _, members := range [][]*pb.Member{c.GetMembers(), c.GetNext(), c.GetPlanned()} {
		for _, m := range members {
			places[m.Node] += by
		}
	}
}

func withPlaces(counts tree[rowKey, int], more map[string]int) *tree[rowKey, int] {
	counts = counts.copy()
	for node, places := range more {
		counts.set(rowKey{name: node}, counts.get(rowKey{name: node})+places)
	}
	return &counts
}
