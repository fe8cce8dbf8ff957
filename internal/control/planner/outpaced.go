package planner

import (
	"fmt"
	"slices"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// A node reports the groups in which it loses ground, and remembers those that it could not catch up with as it was
// joining. A move goes on with such a node unless another may take its place, since the pushes may let up. No node that
// remembers the group may take it, so a move never goes back and forth. Control itself keeps nothing of this.

// maxOutpaced is how many nodes a move tries. A group that is too busy for these would only tour the cluster.
const maxOutpaced = 3

// lagOf returns how a member is losing ground in a group, or nil.
func (f *fleet) lagOf(m *pb.Member, group uint32) *clustermap.Lag {
	lags := f.conditions[f.index[m.Node]].usage.GetLags()
	if i := slices.IndexFunc(lags, func(lag *clustermap.Lag) bool { return lag.Group == group }); i >= 0 && f.up(m) {
		return lags[i]
	}
	return nil
}

// noteOutpaced tells a plan which nodes could not catch up with each group, and which of its new members cannot now.
// The groups that have steps already are left to those.
func (f *fleet) noteOutpaced(groups []placement.Group, steps []step) {
	var noted []uint32
	for n, c := range f.conditions {
		for _, g := range c.usage.GetOutpaced() {
			if int(g) >= len(groups) { // The node may have heard of a doubling first.
				continue
			}
			if groups[g].Outpaced = append(groups[g].Outpaced, n); len(groups[g].Outpaced) == 1 {
				noted = append(noted, g)
			}
		}
	}
	for _, g := range noted {
		c := f.view.Config(g)
		if !protocol.IsMoving(c) || !protocol.IsMajority(c.Members, f.up) || len(groups[g].Outpaced) >= maxOutpaced {
			continue
		}
		for _, m := range protocol.Additions(c) {
			if f.lagOf(m, g).GetLasting() && !slices.ContainsFunc(steps, func(s step) bool { return s.to.Group == g }) {
				groups[g].Losing = append(groups[g].Losing, f.index[m.Node])
			}
		}
	}
}

// paceOf returns all that a plan takes from a report's Lags and Outpaced. The entries that a node lacks change with every report.
func paceOf(usage *clustermap.Usage) string {
	if len(usage.GetOutpaced()) == 0 {
		return ""
	}
	var lasting []uint32
	for _, lag := range usage.Lags {
		if lag.Lasting {
			lasting = append(lasting, lag.Group)
		}
	}
	slices.Sort(lasting)
	return fmt.Sprint(usage.Outpaced, lasting)
}

// lags describes the members that lose ground: those that moves are adding, and the others. Only groups that are wanted count.
func (f *fleet) lags(wanted func(*pb.Config) bool) (joining, others []string) {
	for n, c := range f.conditions {
		for _, lag := range c.usage.GetLags() {
			config, self := f.view.Config(lag.Group), f.member(n)
			if !c.up || config == nil || !wanted(config) {
				continue
			}
			what := fmt.Sprintf("%s lacks %d entries of %s", self.Node, lag.Entries, lag.Repo)
			if lag.Repo == "" {
				what = self.Node + " reaches no member, or its disk hangs"
			}
			switch {
			case slices.ContainsFunc(protocol.Additions(config), self.EqualVT):
				joining = append(joining, what)
			case slices.ContainsFunc(config.Members, self.EqualVT):
				others = append(others, what)
			}
		}
	}
	return slices.Compact(joining), others
}

func stuckMoves(joining []string) types.Problem {
	return types.Problem{
		What: "moves whose new member is not catching up: " + report.Few(joining),
		Do: "Control gives each to another node after half a minute, if one fits as well, and tries three at most. If this lasts, it has none: " +
			"give that node more processors or mend it, add a node in its zone, or wait for fewer pushes. The move goes on meanwhile.",
		Runbook: types.RunbookCopiesBehind,
	}
}

func (s diagnosis) diagnoseLags(f *fleet) {
	s.runbook = types.RunbookCopiesBehind
	joining, others := f.lags(func(*pb.Config) bool { return true })
	if len(joining) > 0 {
		s.Problems = append(s.Problems, stuckMoves(joining))
	}
	if len(others) > 0 {
		s.problem("replicas that are not catching up: "+report.Few(others),
			"Those repositories have no copy to spare, and waiting will not help while their pushes go on. "+
				"Give the node more processors, or run `quorate nodes drain NAME`.")
	}
}

// obstacleTo returns what holds up a node's drain, or nil.
func (f *fleet) obstacleTo(node string) *types.Problem {
	joining, _ := f.lags(func(c *pb.Config) bool {
		return slices.ContainsFunc(c.Members, func(m *pb.Member) bool { return m.Node == node })
	})
	if len(joining) == 0 {
		return nil
	}
	return new(stuckMoves(joining))
}

// learnersOfDrains returns some of the nodes that drains are moving groups to. A drain that is stuck soon has no others.
func learnersOfDrains(view *clustermap.View) (nodes []string) {
	drains := func(m *pb.Member) bool { return view.Node(m.Node).GetState() == clustermap.State_DRAINING }
	for _, c := range view.Configs() {
		if !protocol.IsMoving(c) || !slices.ContainsFunc(c.Members, drains) {
			continue
		}
		for _, m := range protocol.Additions(c) {
			if len(nodes) < fewNodes && !slices.Contains(nodes, m.Node) {
				nodes = append(nodes, m.Node)
			}
		}
	}
	return nodes
}
