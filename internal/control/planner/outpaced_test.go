package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

// drainingPaper has one group on three nodes, some spare nodes, and node3 being drained.
func drainingPaper(t *testing.T, spare int) *paper {
	p := newPaper(t, 3, 1)
	for range spare {
		p.add()
	}
	p.edit(t, "node3", func(n *clustermap.Node) { n.State = clustermap.State_DRAINING })
	return p
}

func (p *paper) learner() string { return protocol.Additions(p.view.Config(0))[0].Node }

// lose has a node report that it loses ground in a group.
func (p *paper) lose(node string, group uint32, lasting bool) {
	usage := &clustermap.Usage{Lags: []*clustermap.Lag{{Group: group, Repo: "busy", Entries: 17000, Lasting: lasting}}}
	if lasting {
		usage.Outpaced = []uint32{group}
	}
	p.conditions[node] = condition{up: true, usage: usage}
}

func (p *paper) lagProblems() []types.Problem {
	s := &types.Status{}
	diagnosis{Status: s}.diagnoseLags(p.fleet())
	return s.Problems
}

func TestADrainChoosesAnotherNodeForOneThatCannotCatchUp(t *testing.T) {
	p := drainingPaper(t, 2)
	p.plan()
	slow := p.learner()
	p.lose(slow, 0, false)
	require.Empty(t, p.plan(), "it may still gain")
	require.Equal(t, "moves whose new member is not catching up: "+slow+" lacks 17000 entries of busy", p.fleet().obstacleTo("node3").What)

	p.lose(slow, 0, true)
	require.Equal(t, 1, p.settle())
	require.Zero(t, p.held(slow)+p.held("node3"))
	require.Empty(t, p.lagProblems(), "the report is from before the move went elsewhere")
}

func TestAMoveTriesNoNodeTwiceAndOnlyAFew(t *testing.T) {
	for spare, tries := range map[int]int{1: 1, 2: 2, 9: maxOutpaced} {
		p := drainingPaper(t, spare)
		var tried []string
		for len(p.plan()) > 0 {
			require.NotContains(t, tried, p.learner())
			tried = append(tried, p.learner())
			p.lose(p.learner(), 0, true)
		}
		require.Len(t, tried, tries)
		require.Equal(t, tried[tries-1], p.learner(), "the move goes on with the last")
		require.Equal(t, []string{p.learner()}, learnersOfDrains(p.view))
		require.Equal(t, []types.Problem{*p.fleet().obstacleTo("node3")}, p.lagProblems())
	}
}

func TestAMoveKeepsToItsZonesThoughItsNewMemberCannotCatchUp(t *testing.T) {
	p := drainingPaper(t, 2)
	for node, zone := range map[string]string{"node1": "a", "node2": "b", "node3": "c", "node4": "c", "node5": "a"} {
		p.edit(t, node, func(n *clustermap.Node) { n.Info.Zone = zone })
	}
	p.lose("node4", 0, true) // It was tried before.
	p.plan()
	require.Equal(t, "node4", p.learner())
	require.Empty(t, p.plan())

	p.add()
	p.edit(t, "node6", func(n *clustermap.Node) { n.Info.Zone = "c" })
	p.plan()
	require.Equal(t, "node6", p.learner())
}

func TestARefillThatCannotCatchUpGoesToAnotherNode(t *testing.T) {
	p := newPaper(t, 3, 1)
	p.edit(t, "node3", func(n *clustermap.Node) { n.Disk++ })
	p.plan()
	p.lose("node3", 0, true)
	require.Empty(t, p.plan(), "there is no other")
	require.Len(t, p.lagProblems(), 1)

	p.add()
	require.Equal(t, 1, p.settle())
	require.ElementsMatch(t, []string{"node1", "node2", "node4"}, protocol.NodesOf(p.view.Config(0)))
}

func TestRebalancingLeavesAGroupThatIsTooBusyForTheNewNode(t *testing.T) {
	p := newPaper(t, 3, 8)
	p.add()
	begun := p.plan()
	busy := begun[0].Config.Group
	p.lose("node4", busy, true)
	for _, row := range begun[1:] {
		p.write(clustermap.GroupRow(p.view.Successor(row.Config, protocol.Target(row.Config), nil)))
	}
	p.settle()
	require.False(t, slices.ContainsFunc(p.view.Configs(), protocol.IsMoving))
	require.NotContains(t, protocol.NodesOf(p.view.Config(busy)), "node4")
	require.Equal(t, 6, p.held("node4"), "it gets another in its place")
}

func TestStatusNamesAMemberThatIsNotCatchingUp(t *testing.T) {
	p := newPaper(t, 3, 1)
	p.add()
	p.lose("node2", 0, false)
	require.Equal(t, "replicas that are not catching up: node2 lacks 17000 entries of busy", p.lagProblems()[0].What)
	require.Empty(t, p.plan())
}
