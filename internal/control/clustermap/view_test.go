package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/tools/allocations"
)

func TestPeersAndReopeningsFollowTheView(t *testing.T) {
	group := func(group uint32, version, lineage uint64, nodes ...string) *Row {
		config := &pb.Config{Group: group, Version: version, Lineage: lineage}
		for _, node := range nodes {
			config.Members = append(config.Members, &pb.Member{Node: node, Disk: 1})
		}
		return GroupRow(config)
	}
	var c Client
	self := protocol.Peer{Node: "a", Disk: 1}
	c.view.Store(new(View))
	c.publish(&Row{Key: ClusterRow, Cluster: &Cluster{Groups: 2}}, group(0, 1, 0, "a", "b", "c"), group(1, 1, 1, "c", "d", "e"))
	require.Equal(t, []string{"b", "c"}, c.Peers(self))
	require.Empty(t, c.Peers(protocol.Peer{Node: "a", Disk: 2}))
	require.Equal(t, []string{"b", "c"}, c.Peers(self))
	require.EqualValues(t, 1, c.View().Reopenings())

	c.publish(group(1, 3, 2, "a", "e"), group(1, 2, 1, "d"), group(0, 2, 1, "a", "b"))
	require.Equal(t, []string{"b", "e"}, c.Peers(self))
	require.EqualValues(t, 3, c.View().Reopenings())
}

func TestAskingWhetherADiskIsGivenUpWalksNoGroups(t *testing.T) {
	former := protocol.Peer{Node: "a", Disk: 1}
	groups := func(lineage uint64) (rows []*Row) {
		for group := range uint32(16384) {
			rows = append(rows, GroupRow(&pb.Config{Group: group, Version: 1 + lineage, Lineage: lineage, Members: []*pb.Member{{Node: "a", Disk: 2}}}))
		}
		return rows
	}
	require.False(t, new(View).GivesUp(former))
	node := &Node{Info: &Info{Name: "a"}, Disk: 2, Dead: []uint64{1}, Former: []*FormerDisk{{Watermark: &pb.Watermark{Disk: 1}}}}
	replaced := viewOf(append(groups(0), &Row{Key: NodeRows + "a", Version: 1, Node: node}))
	require.False(t, replaced.GivesUp(former), "the disk may yet return")

	reopened, _ := replaced.With(groups(1))
	require.True(t, reopened.GivesUp(former))
	require.False(t, reopened.GivesUp(protocol.Peer{Node: "a", Disk: 2}))
	require.False(t, replaced.GivesUp(former), "a view never changes")
	// A walk gathers the reopened groups, so allocations count it without a clock.
	require.Less(t, allocations.In("control/clustermap.(*View)").Least(func() { reopened.GivesUp(former) }), int64(5))
}

// The trees are deeper in the large fleet, which is all that may cost more.
func TestAChangeOfTheViewCostsItsOwnSize(t *testing.T) {
	cost := func(nodes, groups int) int64 {
		var c Client
		c.install(placed(nodes, groups), nil)
		self, old := protocol.Peer{Node: "node1", Disk: c.View().Node("node1").Disk}, c.View().Config(10)
		c.Peers(self)
		rows, err := c.View().EditNodes([]string{"node12"}, func(n *Node) { n.State = State_DRAINING })
		require.NoError(t, err)
		return allocations.In("control/clustermap", "protocol").Of(func() {
			c.publish(append(rows, GroupRow(c.View().Successor(old, old.Members, old.Members[1:])))...)
			c.Peers(self)
		}).Bytes
	}
	small := cost(100, 1500)
	require.Positive(t, small)
	require.Less(t, cost(10_000, 150_000), 3*small)
}

func TestANodeIsConcernedByItsOwnGroupsAndPeers(t *testing.T) {
	var c Client
	c.install(placed(9, 9), nil)
	view := c.View()
	own, other := view.Config(0), view.Config(4)
	elsewhere := view.Successor(other, other.Members, other.Members[1:])
	require.True(t, c.isConcernedBy(GroupRow(elsewhere)), "a gateway routes to every group")
	c.reporter.Store(new("node1"))
	require.False(t, c.isConcernedBy(GroupRow(elsewhere)))
	require.True(t, c.isConcernedBy(GroupRow(view.Successor(other, other.Members, own.Members))), "it joins")
	require.True(t, c.isConcernedBy(GroupRow(view.Successor(own, other.Members, nil))), "it leaves")
	edited := func(node string, change func(*Node)) *Row {
		rows, err := view.EditNodes([]string{node}, change)
		require.NoError(t, err)
		return rows[0]
	}
	void := func(n *Node) { n.Voids = []*pb.Void{{Disk: 1, Count: 1}} }
	require.True(t, c.isConcernedBy(edited("node5", func(n *Node) { n.Info.Address = "new" })))
	require.True(t, c.isConcernedBy(edited("node2", void)))
	require.False(t, c.isConcernedBy(edited("node5", void)))
	elsewhere.Lineage++
	require.True(t, c.isConcernedBy(GroupRow(elsewhere)))
}

func TestTheVotersFollowAMoveWithoutAWalkOverTheGroups(t *testing.T) {
	view := placed(9, 16384)
	view, _ = view.With([]*Row{
		view.EditCluster(func(c *Cluster) { c.Level = protocol.Level13 }),
		{Key: NodeRows + "new", Version: 1, Node: &Node{Info: &Info{Name: "new"}, Disk: 1}},
	})
	require.NotContains(t, view.wantedVoters(), "new")

	old := view.Config(0)
	begun := view.Successor(old, old.Members, []*pb.Member{old.Members[0], old.Members[1], {Node: "new", Disk: 1}})
	moving, _ := view.With([]*Row{GroupRow(begun), GroupRow(view.Successor(begun, begun.Members, begun.Next))})
	abandoned, _ := moving.With([]*Row{GroupRow(view.Successor(moving.Config(0), old.Members, nil))})
	for _, v := range []*View{moving, abandoned} {
		v.configs = func() []*pb.Config { panic("a walk over the groups") }
	}
	require.Contains(t, moving.wantedVoters(), "new")
	require.ElementsMatch(t, view.wantedVoters(), abandoned.wantedVoters())
}
