package planner

import (
	"maps"
	"slices"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// However many or few repositories a group holds, a node helps to move this many groups at a time.
const fewestMoves, mostMoves = 2, 2048

// A group's move has claims, notes and rows of its own. Among few nodes those share their messages and writes with other groups'.
// Each further node makes them count as one more repository, up to groupCost.
const groupCost = 64

// schedule is a plan that is being carried out. Making it walks the whole fleet, but each move that ends costs only what is left of it.
type schedule struct {
	fleet *fleet
	// steps has those that have yet to begin, the most urgent first.
	steps  []step
	moving map[uint32]bool
	// room is how many groups a node may help to move at a time.
	room int
	// isEmpty is set if there was nothing to do from the start.
	isEmpty bool
}

func (f *fleet) schedule() *schedule {
	s := &schedule{fleet: f, steps: f.steps(), moving: map[uint32]bool{}}
	for _, c := range f.view.Configs() {
		if protocol.IsMoving(c) {
			s.moving[c.Group] = true
		}
	}
	s.isEmpty = len(s.steps)+len(s.moving) == 0
	var repositories, replicas uint64
	for i, c := range f.conditions {
		if c.up {
			repositories += c.usage.GetRepositories()
			replicas += uint64(f.held[i])
		}
	}
	repositories += replicas * uint64(min(max(len(f.nodes)-fewNodes, 0), groupCost))
	s.room = int(min(max(uint64(f.view.Cluster().MovesPerNode)*replicas/max(1, repositories), fewestMoves), mostMoves))
	return s
}

// advance forgets the moves that have ended in a later view, and the steps of the groups that have changed.
func (s *schedule) advance(view *clustermap.View) {
	planned := s.fleet.view.Configs()
	s.steps = slices.DeleteFunc(s.steps, func(next step) bool {
		group := next.to.Group
		changed := view.Config(group) != planned[group]
		if changed {
			s.moving[group] = true
		}
		return changed
	})
	maps.DeleteFunc(s.moving, func(group uint32, _ bool) bool { return !protocol.IsMoving(view.Config(group)) })
}

// isDone reports whether nothing is left to copy.
func (s *schedule) isDone() bool {
	return len(s.moving) == 0 && (len(s.steps) == 0 || s.steps[0].urgency == rehome)
}

// admit returns the steps for which their nodes have room, in the view that the schedule has advanced to.
func (s *schedule) admit(view *clustermap.View) (admitted []*clustermap.Row) {
	// Every node of the group that is up takes part, as a source or a target.
	helps, moving := map[string]int{}, false
	var room int
	isBusy := func(m *pb.Member) bool {
		return helps[m.Node] >= room && s.fleet.conditions[s.fleet.index[m.Node]].up
	}
	begin := func(c *pb.Config) {
		moving = moving || protocol.IsMoving(c)
		if !protocol.IsMajority(c.Members, s.fleet.up) { // Its move has stopped, and must not hold up those that can go on.
			return
		}
		for _, node := range protocol.NodesOf(c) {
			helps[node]++
		}
	}
	for group := range s.moving {
		begin(view.Config(group))
	}
	for _, next := range s.steps {
		// Each group of a new disk is short of a copy, so its coordinators are kept supplied, and they set the pace.
		if room = s.room; next.urgency == refilling {
			room = mostMoves
		}
		busy := slices.ContainsFunc(next.to.Members, isBusy) || slices.ContainsFunc(protocol.Target(next.to), isBusy)
		if next.urgency == atOnce || !busy && (next.urgency != rehome || !moving) {
			begin(next.to)
			admitted = append(admitted, clustermap.GroupRow(next.to))
		}
	}
	return admitted
}
