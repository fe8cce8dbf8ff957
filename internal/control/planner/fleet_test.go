package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// paper is a cluster with no processes, for the planner's decisions alone.
type paper struct {
	view       *clustermap.View
	conditions map[string]condition
}

func newPaper(t testing.TB, nodes int, groups uint32) *paper {
	p := &paper{view: new(clustermap.View), conditions: map[string]condition{}}
	for range nodes {
		p.add()
	}
	rows, obstacle := p.fleet().firstPlacement(groups, 3, nodes)
	require.Empty(t, obstacle)
	cluster := &clustermap.Cluster{Format: clustermap.Format, Groups: groups, Replicas: 3, GraceSeconds: 600, MovesPerNode: defaultMovesPerNode}
	p.write(append(rows, &clustermap.Row{Key: clustermap.ClusterRow, Version: 1, Cluster: cluster})...)
	return p
}

func (p *paper) write(rows ...*clustermap.Row) { p.view, _ = p.view.With(rows) }

func (p *paper) fleet() *fleet {
	return newFleet(p.view, func(node string) condition { return p.conditions[node] })
}

func (p *paper) add() {
	n := len(p.conditions) + 1
	name := fmt.Sprint("node", n)
	info := &clustermap.Info{Name: name, Address: name + ":1", Machine: name, Level: protocol.NewestLevel}
	p.write(&clustermap.Row{Key: clustermap.NodeRows + name, Version: 1, Node: &clustermap.Node{Info: info, Disk: uint64(n) * 0x9e3779b97f4a7c15}})
	p.conditions[name] = condition{up: true}
}

func (p *paper) edit(t testing.TB, node string, change func(*clustermap.Node)) {
	rows, err := p.view.EditNodes([]string{node}, change)
	require.NoError(t, err)
	p.write(rows...)
}

// plan writes what the planner would, and returns it.
func (p *paper) plan() []*clustermap.Row {
	rows := p.fleet().schedule().admit(p.view)
	p.write(rows...)
	return rows
}

// settle plans and finishes moves until there are none, and returns how many there were.
func (p *paper) settle() (moves int) {
	for rows := p.plan(); len(rows) > 0; rows = p.plan() {
		var done []*clustermap.Row
		for _, row := range rows {
			if c := row.Config; protocol.IsMoving(c) {
				done = append(done, clustermap.GroupRow(p.view.Successor(c, protocol.Target(c), nil)))
			}
		}
		p.write(done...)
		moves += len(done)
	}
	return moves
}

func (p *paper) held(node string) int {
	f := p.fleet()
	return f.held[f.index[node]]
}

func TestASilentNodeIsReplacedOnlyAfterTheGracePeriod(t *testing.T) {
	p := newPaper(t, 6, 600)
	p.conditions["node1"] = condition{silence: 9 * time.Minute}
	require.Empty(t, p.plan())
	p.conditions["node1"] = condition{silence: 11 * time.Minute}
	require.InEpsilon(t, 300, p.settle(), 0.05)
	require.Zero(t, p.held("node1"))
}

func TestWhenManyVanishOnlyAnOperatorReplacesThem(t *testing.T) {
	p := newPaper(t, 9, 600)
	p.conditions["node1"], p.conditions["node2"] = condition{silence: time.Hour}, condition{silence: time.Hour}
	require.Empty(t, p.plan())
	before := p.view
	for _, node := range []string{"node1", "node2"} {
		p.edit(t, node, func(n *clustermap.Node) { n.State = clustermap.State_DRAINING })
	}
	p.settle()
	for g, c := range p.view.Configs() {
		onBoth := slices.Contains(protocol.NodesOf(before.Configs()[g]), "node1") && slices.Contains(protocol.NodesOf(before.Configs()[g]), "node2")
		require.Equal(t, onBoth, slices.Contains(protocol.NodesOf(c), "node1"), "only a group with a majority up can move")
	}
}

func TestADeadNodeWithNoReplacementKeepsItsPlace(t *testing.T) {
	p := newPaper(t, 3, 60)
	p.conditions["node1"] = condition{silence: time.Hour}
	require.Zero(t, p.settle())
	require.Equal(t, 60, p.held("node1"))
}

func TestAMoveIsAbandonedWhenItsNewMemberFails(t *testing.T) {
	for name, failed := range map[string]condition{
		"silent":    {silence: quietFor},
		"read-only": {up: true, usage: &clustermap.Usage{ReadOnly: true}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPaper(t, 3, 60)
			p.add()
			begun := p.plan()
			require.Len(t, begun, 45)
			p.conditions["node4"] = failed
			require.Len(t, p.plan(), 45)
			for _, row := range begun {
				c := p.view.Configs()[row.Config.Group]
				require.True(t, c.EqualVT(&pb.Config{Group: c.Group, Version: 3, Members: row.Config.Members}))
			}
			require.Zero(t, p.settle())
		})
	}
}

func TestAGroupGoesElsewhereIfItsNewMemberHasNoRoom(t *testing.T) {
	p := newPaper(t, 3, 1)
	p.add()
	p.add()
	p.conditions["node3"] = condition{silence: time.Hour}
	small := protocol.Additions(p.plan()[0].Config)[0].Node
	p.conditions[small] = condition{up: true, usage: &clustermap.Usage{Declined: []uint32{0}}}
	require.False(t, protocol.IsMoving(p.plan()[0].Config))
	require.Equal(t, 1, p.settle())
	require.Zero(t, p.held(small)+p.held("node3"))
}

func TestRebalancingIsBoundedForEachNodeButANewDiskIsNot(t *testing.T) {
	p := newPaper(t, 3, 600)
	for name := range p.conditions {
		p.conditions[name] = condition{up: true, usage: &clustermap.Usage{Repositories: 600 * 100}}
	}
	p.add()
	require.Len(t, p.plan(), defaultMovesPerNode/100)
	require.Empty(t, p.plan())
	p.edit(t, "node1", func(n *clustermap.Node) { n.Disk++ })
	require.Len(t, p.plan(), 600-defaultMovesPerNode/100)
}

func TestANewDiskIsGivenItsGroupsInWaves(t *testing.T) {
	p := newPaper(t, 3, 2*mostMoves+1)
	p.edit(t, "node1", func(n *clustermap.Node) { n.Disk++ })
	first := p.plan()
	require.Len(t, first, mostMoves)
	require.Empty(t, p.plan())
	for _, row := range first[:10] {
		p.write(clustermap.GroupRow(p.view.Successor(row.Config, row.Config.Next, nil)))
	}
	require.Len(t, p.plan(), 10)
}

func TestMovesThatHaveLostTheirMajorityHoldUpNoOthers(t *testing.T) {
	p := newPaper(t, 6, 6*mostMoves)
	p.edit(t, "node1", func(n *clustermap.Node) { n.Disk++ })
	first := p.plan()
	partner := first[0].Config.Members[0].Node
	p.conditions[partner] = condition{silence: time.Minute}
	stopped := slices.DeleteFunc(first, func(row *clustermap.Row) bool { return !slices.Contains(protocol.NodesOf(row.Config), partner) })
	require.Len(t, p.plan(), len(stopped))
}

func TestANearlyFullDiskTakesNothing(t *testing.T) {
	p := newPaper(t, 3, 60)
	p.add()
	p.conditions["node4"] = condition{up: true, usage: &clustermap.Usage{FreeBytes: 4, TotalBytes: 100}}
	require.Empty(t, p.plan())
}

func TestTwoNewDisksCloseAGroup(t *testing.T) {
	p := newPaper(t, 3, 60)
	p.edit(t, "node1", func(n *clustermap.Node) { n.Disk++ })
	p.edit(t, "node2", func(n *clustermap.Node) { n.Disk++ })
	require.Empty(t, p.plan())
	require.Equal(t, types.Groups{Total: 60, Short: 60, Closed: 60}, p.fleet().availability().groups)
	nodes := p.fleet().describe(nil)
	require.Equal(t, []int{60, 60, 0}, []int{nodes[0].LostGroups, nodes[1].LostGroups, nodes[2].LostGroups})
}

func TestAReopenedGroupTakesOnlyNodesThatHaveLeftIt(t *testing.T) {
	p := newPaper(t, 3, 60)
	p.edit(t, "node1", func(n *clustermap.Node) { n.Disk++ })
	p.edit(t, "node2", func(n *clustermap.Node) { n.Disk++ })
	described := make([]types.ClosedGroup, 60)
	for g := range described {
		described[g].Group = uint32(g)
	}
	plans, err := p.fleet().bequeath(described)
	require.NoError(t, err)
	rows, err := p.fleet().reopen(plans)
	require.NoError(t, err)
	p.write(rows...)
	p.conditions["node1"] = condition{up: true, usage: &clustermap.Usage{Reopenings: 60}}
	p.conditions["node2"] = condition{up: true, usage: &clustermap.Usage{Reopenings: 59}}
	require.Empty(t, p.plan())
	p.conditions["node2"] = p.conditions["node1"]
	p.settle()
	require.Equal(t, 60, p.held("node2"))
}

func TestTheFirstPlacementSaysWhatItWaitsFor(t *testing.T) {
	p := &paper{view: new(clustermap.View), conditions: map[string]condition{}}
	obstacle := func(initial int) string {
		_, obstacle := p.fleet().firstPlacement(8, 3, initial)
		return obstacle
	}
	p.add()
	p.add()
	require.Contains(t, obstacle(4), "2 of the first 4 nodes")
	p.add()
	p.edit(t, "node3", func(n *clustermap.Node) { n.Info.Machine = "node2" })
	require.Contains(t, obstacle(0), "3 replicas need 3 machines")
	p.add()
	require.Empty(t, obstacle(0))
	p.conditions["node1"] = condition{up: true, usage: &clustermap.Usage{Repositories: 1}}
	require.Contains(t, obstacle(0), "node1 holds repositories")
}

func BenchmarkPlanForAFleetOf1100(b *testing.B) {
	p := newPaper(b, 1100, 16384)
	for b.Loop() {
		p.plan()
	}
}

func TestRepositoriesAreCountedByTheWorstThatIsTrueOfThem(t *testing.T) {
	p := newPaper(t, 3, 4)
	usage := func(readOnly bool, sizes ...uint32) *clustermap.Usage {
		return &clustermap.Usage{ReadOnly: readOnly, Groups: []uint32{0, 3}, GroupSizes: sizes}
	}
	p.conditions["node1"] = condition{up: true, usage: usage(false, 5, 1)}
	p.conditions["node2"] = condition{up: true, usage: usage(false, 4, 2)}
	require.Equal(t, types.Repositories{Total: 7}, p.fleet().availability().repositories)
	p.conditions["node3"] = condition{}
	require.Equal(t, types.Repositories{Total: 7, Short: 7}, p.fleet().availability().repositories)
	p.conditions["node2"] = condition{up: true, usage: usage(true, 4, 2)}
	require.Equal(t, types.Repositories{Total: 7, Unwritable: 7}, p.fleet().availability().repositories)
	require.Equal(t, 4, p.fleet().availability().groups.Unwritable)
	p.conditions["node2"] = condition{usage: usage(false, 4, 2)}
	require.Equal(t, types.Repositories{Total: 7, Unavailable: 7}, p.fleet().availability().repositories)
}

func TestGroupsThatLostEveryCopyAreSaidToBeUncounted(t *testing.T) {
	p := newPaper(t, 3, 4)
	for _, node := range []string{"node1", "node2", "node3"} {
		p.conditions[node] = condition{up: true, usage: &clustermap.Usage{}}
	}
	f := p.fleet()
	require.Zero(t, f.availability().repositories, "empty groups are counted")

	var rows []*clustermap.Row
	for _, row := range f.view.Under(clustermap.NodeRows) {
		renewed := clustermap.Revise(row.Key, row)
		renewed.Node = row.Node.CloneVT()
		renewed.Node.Dead, renewed.Node.Disk = []uint64{row.Node.Disk}, row.Node.Disk+100
		rows = append(rows, renewed)
	}
	f.view, _ = f.view.With(rows)
	served := f.availability()
	require.Equal(t, types.Repositories{UncountedGroups: 4}, served.repositories)
	s := &types.Status{ControlUp: true, Repositories: &served.repositories, Groups: served.groups}
	diagnosis{Status: s}.diagnose(f, knowledge{view: f.view}, served)
	require.Contains(t, s.Problems[0].What, "leave out the repositories of 4 groups")
}
