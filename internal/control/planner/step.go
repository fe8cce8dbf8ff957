package planner

import (
	"cmp"
	"slices"

	pb "quorate/internal/protocol/pb"
)

// step is a change of one group's configuration.
type step struct {
	to      *pb.Config
	urgency urgency
}

type urgency int

const (
	// atOnce steps copy nothing.
	atOnce urgency = iota
	// refilling steps copy to a new disk that has nothing else to do.
	refilling
	// weakened groups are short of a copy.
	weakened
	routine
	// gather steps only give nodes fewer partners.
	gather
	// rehome steps change only the home, which the other steps may change again.
	rehome
)

// upFirst orders the members of a moving group. Its home has to follow the map and report each stage's end,
// and one that control does not hear may still seem sound to its peers, which then leave the group to it.
func (f *fleet) upFirst(members []*pb.Member) []*pb.Member {
	up := slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return !f.up(m) })
	return append(up, except(members, up)...)
}

// refill gives new disks their predecessors' places. They need not be learners first: the old
// members' majority must do without those predecessors, so it is a majority of the new members too.
func (f *fleet) refill(c *pb.Config) step {
	next := slices.Clone(c.Members)
	for i, m := range next {
		if f.renewed(m) {
			next[i] = f.member(f.index[m.Node])
		}
	}
	return step{f.view.Successor(c, f.upFirst(c.Members), next), refilling}
}

// toward returns the first step from a group's members to the target nodes. The next plan finds the rest.
func (f *fleet) toward(c *pb.Config, target []int) step {
	next := make([]*pb.Member, len(target))
	for i, n := range target {
		next[i] = f.member(n)
		if old := slices.IndexFunc(c.Members, func(m *pb.Member) bool { return m.Node == next[i].Node }); old >= 0 {
			next[i] = c.Members[old]
		}
	}
	if len(next) == len(c.Members) && len(except(next, c.Members)) == 0 {
		return step{f.view.Successor(c, next, nil), rehome}
	}
	s := step{f.view.Successor(c, f.upFirst(c.Members), nil), routine}
	s.to.Planned = f.replacingOne(c.Members, next)
	if len(next) > len(c.Members) || slices.ContainsFunc(c.Members, func(m *pb.Member) bool { return !f.up(m) }) {
		s.urgency = weakened
	}
	return s
}

// replacingOne puts members back into next until it replaces at most one, which is a member that is down if any is.
// It leaves the size alone, as four members bear no more failures than three, and two bear fewer than one.
func (f *fleet) replacingOne(members, next []*pb.Member) []*pb.Member {
	for {
		leaving, joining := except(members, next), except(next, members)
		if min(len(leaving), len(joining)) <= 1 {
			return next
		}
		stays := leaving[max(slices.IndexFunc(leaving, f.up), 0)]
		waits := slices.MaxFunc(joining, func(a, b *pb.Member) int { return cmp.Compare(f.nearness(a, stays), f.nearness(b, stays)) })
		next[slices.Index(next, waits)] = stays
	}
}

// nearness is 2 for members on one machine, 1 for members in one zone, and otherwise 0.
func (f *fleet) nearness(a, b *pb.Member) int {
	switch one, other := f.nodes[f.index[a.Node]].Info, f.nodes[f.index[b.Node]].Info; {
	case one.Machine != "" && one.Machine == other.Machine:
		return 2
	case one.Zone == other.Zone:
		return 1
	}
	return 0
}

func except(members, others []*pb.Member) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *pb.Member) bool { return slices.ContainsFunc(others, m.EqualVT) })
}
