package planner

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

const (
	// quietFor is how long a node may go without a report before nothing is asked of it.
	quietFor = 12 * time.Second
	// Beyond one machine, more than one in this many missing is too many to replace unasked.
	missingParts = 50
)

// condition is what is known of a node's health.
type condition struct {
	// up is set if it answers, and has compared its rows with control's in this term.
	up bool
	// silence is how long it has not, as far as this term knows.
	silence time.Duration
	usage   *clustermap.Usage
	// heldGroups has, in order, the groups in which it waits for a peer that is down. They matter only to availability.
	heldGroups []uint32
	// watermark is that of its last report.
	watermark *pb.Watermark
}

// fleet decides which configurations to write next. It does no I/O.
type fleet struct {
	view       *clustermap.View
	nodes      []*clustermap.Node
	conditions []condition
	index      map[string]int
	// held counts each node's groups, old and new.
	held       []int
	reopenings uint64
	// gathering has the groups that are on their way to a goal. It is set by steps.
	gathering map[uint32]bool
}

func newFleet(view *clustermap.View, conditionOf func(node string) condition) *fleet {
	f := &fleet{view: view, nodes: view.AllNodes(), index: map[string]int{}, reopenings: view.Reopenings()}
	for i, n := range f.nodes {
		f.index[n.Info.Name] = i
		c := conditionOf(n.Info.Name)
		c.up = c.up && n.State != clustermap.State_REMOVED && n.Disk != 0
		f.conditions = append(f.conditions, c)
	}
	f.held = make([]int, len(f.nodes))
	for _, c := range view.Configs() {
		for _, name := range protocol.NodesOf(c) {
			f.held[f.index[name]]++
		}
	}
	return f
}

func (f *fleet) up(m *pb.Member) bool { return f.view.Sound(m) && f.conditions[f.index[m.Node]].up }

// takes reports whether a node can store a copy now.
func (f *fleet) takes(n int) bool { return f.conditions[n].up && !f.conditions[n].usage.GetReadOnly() }

// tooManyMissing reports whether so many machines are silent that the cause is
// more likely the network or the power than the machines.
func (f *fleet) tooManyMissing() bool {
	all, missing := map[string]bool{}, map[string]bool{}
	for i, n := range f.nodes {
		if n.State == clustermap.State_ACTIVE && n.Disk != 0 && f.held[i] > 0 {
			all[n.Info.Machine] = true
			if !f.conditions[i].up {
				missing[n.Info.Machine] = true
			}
		}
	}
	return len(missing) > max(1, len(all)/missingParts)
}

func (f *fleet) places() []placement.Node {
	grace := time.Duration(f.view.Cluster().GetGraceSeconds()) * time.Second
	replace := !f.tooManyMissing()
	places := make([]placement.Node, len(f.nodes))
	for i, n := range f.nodes {
		places[i] = placement.Node{Zone: n.Info.Zone, Machine: cmp.Or(n.Info.Machine, n.Info.Name), Weight: cmp.Or(n.Info.Weight, 1)}
		switch c := f.conditions[i]; {
		case n.State != clustermap.State_ACTIVE || n.Disk == 0 || !c.up && c.silence > max(grace, quietFor) && replace:
			places[i].State = placement.Leaving
		case !f.takes(i):
			places[i].State = placement.Absent
		case c.full():
			places[i].State = placement.Full
		}
	}
	return places
}

// steps returns every step that could be taken now, the most urgent first.
func (f *fleet) steps() []step {
	places, groups, steps := f.layOut()
	for g, target := range placement.Plan(places, groups, int(f.view.Cluster().Replicas)) {
		if !slices.Equal(target, groups[g].Members) {
			next := f.toward(f.view.Configs()[g], target)
			if len(groups[g].Losing) > 0 { // It has its room already, and would wait for its own move to end.
				next.urgency = atOnce
			}
			steps = append(steps, next)
		}
	}
	steps = slices.DeleteFunc(steps, func(s step) bool {
		return f.hopeless(s.to) || f.premature(s.to) || s.urgency == rehome && len(f.gathering) > 0
	})
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.urgency, b.urgency) })
	return steps
}

// layOut returns what a plan starts from, and the steps of the groups that it must leave alone.
func (f *fleet) layOut() (places []placement.Node, groups []placement.Group, steps []step) {
	groups, forgotten := make([]placement.Group, len(f.view.Configs())), f.forgotten()
	for g, c := range f.view.Configs() {
		members := c.Members
		if protocol.IsMoving(c) {
			members = protocol.Target(c)
		}
		for _, m := range members {
			groups[g].Members = append(groups[g].Members, f.index[m.Node])
		}
		// Any newer configuration that took effect is known to one of a majority,
		// so even a control that lost data without noticing revives no old one.
		movable := protocol.IsMajority(c.Members, f.up)
		groups[g].Fixed = protocol.IsMoving(c) || !movable || slices.ContainsFunc(c.Members, f.renewed)
		switch promisers := forgotten[c.Group]; {
		case promisers != nil:
			groups[g].Fixed = true
			if next := f.recalled(c, promisers); next != nil {
				steps = append(steps, step{next, atOnce})
			}
		case movable && f.hopeless(c):
			steps = append(steps, step{f.view.Successor(c, c.Members, nil), atOnce})
		case movable && protocol.IsMoving(c) && !f.up(c.Members[0]):
			again := f.view.Successor(c, f.upFirst(c.Members), c.Next)
			again.Planned = c.Planned
			steps = append(steps, step{again, atOnce})
		case movable && !protocol.IsMoving(c) && groups[g].Fixed:
			steps = append(steps, f.refill(c))
		}
	}
	for pin := range f.view.Pins() {
		groups[pin.Group].Pin = pin.Machines
	}
	for n, c := range f.conditions {
		for _, g := range c.usage.GetDeclined() {
			if int(g) < len(groups) { // The node may have heard of a doubling first.
				groups[g].Declined = append(groups[g].Declined, n)
			}
		}
	}
	f.noteOutpaced(groups, steps)
	for i, hot := range hotGroups(f.view) {
		groups[hot.Group].Hot = i + 1
	}
	places = f.places()
	steps = append(steps, f.pursueGoals(places, groups)...)
	f.weigh(places, groups)
	return places, groups, steps
}

// renewed reports whether a member's node has a new disk that can take the old one's place.
func (f *fleet) renewed(m *pb.Member) bool {
	n := f.index[m.Node]
	return f.nodes[n].Disk != m.Disk && f.nodes[n].State == clustermap.State_ACTIVE && f.takes(n)
}

// hopeless reports whether a move has lost a member that it needs or the majority that it needs to finish, or adds one that has no room.
func (f *fleet) hopeless(c *pb.Config) bool {
	lively := func(m *pb.Member) bool {
		condition := f.conditions[f.index[m.Node]]
		return f.view.Sound(m) && (condition.up || condition.silence < quietFor) && condition.promises()
	}
	lost := func(m *pb.Member) bool { return !lively(m) || f.conditions[f.index[m.Node]].usage.GetReadOnly() }
	declines := func(m *pb.Member) bool {
		_, found := slices.BinarySearch(f.conditions[f.index[m.Node]].usage.GetDeclined(), c.Group)
		return found
	}
	return protocol.IsMoving(c) && (slices.ContainsFunc(protocol.Needed(c), lost) || slices.ContainsFunc(protocol.Additions(c), declines) ||
		!protocol.IsMajority(protocol.Target(c), lively))
}

func (f *fleet) member(n int) *pb.Member {
	return &pb.Member{Node: f.nodes[n].Info.Name, Disk: f.nodes[n].Disk}
}
