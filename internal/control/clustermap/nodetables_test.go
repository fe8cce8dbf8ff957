package clustermap

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// drainedNode returns the saved map of a node that completed its tables while it held groups, and holds none now.
func drainedNode(t *testing.T) (file string, self protocol.Peer) {
	file = filepath.Join(t.TempDir(), "map")
	view := placed(4, 6)
	self = protocol.Peer{Node: "node4", Disk: view.Node("node4").GetDisk()}
	require.True(t, view.holdsGroup(self))
	require.NoError(t, os.WriteFile(file, view.Snapshot(), 0o600))
	restartedNode(t, file).CompleteTables(t.Context(), self)
	require.NoError(t, os.WriteFile(file, placed(3, 6).Snapshot(), 0o600))
	return file, self
}

func restartedNode(t *testing.T, file string) *Client {
	c, err := Open(Options{Endpoints: withoutControl(t, 3).options.Endpoints, File: file})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// plainVoter is not trusted, and has met nobody.
func plainVoter(self protocol.Peer) Voter {
	return Voter{Peer: self, Trusted: func() bool { return false }, Met: func(*pb.Member) bool { return false }}
}

func heardFrom(t *testing.T, node *Client, self Voter) answer {
	r := &Relay{Client: withoutControl(t, 3), Ask: func(_ context.Context, _ string, digest uint64, offered []byte) ([]byte, error) {
		return node.Tables(self, digest, offered), nil
	}}
	heard, _ := r.askNode(t.Context(), self.Node)
	require.Equal(t, self.Node, heard.node)
	return heard
}

func TestARestartedNodeWithNoGroupCountsAsOneThatMayHaveBeenPutBack(t *testing.T) {
	t.Parallel()
	file, self := drainedNode(t)
	heard := heardFrom(t, restartedNode(t, file), plainVoter(self))
	require.True(t, heard.sure)
	require.True(t, heard.waits)

	self.Disk++
	require.False(t, heardFrom(t, restartedNode(t, file), plainVoter(self)).sure, "with another disk")
}

func TestANodeWithNoGroupThatLostItsMapVouchesForNoRights(t *testing.T) {
	t.Parallel()
	for _, lose := range []func(string) error{os.Remove, func(file string) error { return os.Truncate(file, 9) }} {
		file, self := drainedNode(t)
		require.NoError(t, lose(file))
		node := restartedNode(t, file)
		node.publish(placed(3, 6).all()...) // Control may have lost a revocation.
		require.False(t, heardFrom(t, node, plainVoter(self)).sure)
		require.False(t, heardFrom(t, restartedNode(t, file), plainVoter(self)).sure, "after another restart")
	}
}

// A change may have reached only node1 and the nodes that hold no group. Its peers then have nothing to tell it.
func TestARestartedNodeWaitsWhileItsPeersMayAllHaveMissedAChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		drained        int
		trusted, waits bool
	}{
		"every node is its peer":  {},
		"a majority needs a peer": {drained: 1},
		"a majority needs none":   {drained: 2, waits: true},
		"and its disk is trusted": {drained: 2, trusted: true},
	} {
		t.Run(name, func(t *testing.T) {
			node := withoutControl(t, 3)
			for _, row := range placed(3+c.drained, 6).Under(NodeRows) {
				node.publish(row)
			}
			// The drained nodes are voters until a gateway has settled the list.
			lists, err := json.Marshal(voters{[]string{"node1", "node2", "node3", "node4", "node5"}[:3+c.drained]})
			require.NoError(t, err)
			node.publish(&Row{Key: votersRow, Version: 1, Value: lists})
			require.Len(t, node.View().voters().nodes(), 3+c.drained)
			self := plainVoter(protocol.Peer{Node: "node1", Disk: node.View().Node("node1").GetDisk()})
			self.Trusted = func() bool { return c.trusted }
			require.True(t, node.View().holdsGroup(self.Peer))
			require.Equal(t, c.waits, heardFrom(t, node, self).waits)
			node.compared.Store(true)
			require.False(t, heardFrom(t, node, self).waits)
		})
	}
}

func TestTheOnlyNodeWaitsForNoOther(t *testing.T) {
	t.Parallel()
	node := withVoters(t, `[["node1"]]`)
	require.False(t, heardFrom(t, node, firstNodeOf(node)).waits)
}

func firstNodeOf(node *Client) Voter {
	return plainVoter(protocol.Peer{Node: "node1", Disk: node.View().Node("node1").GetDisk()})
}

// Node2 ends node1's wait by answering about their groups, and may leave before any gateway has asked it.
func TestAPeerThatHasAnsweredCountsOnlyOnceItsRightsAreRead(t *testing.T) {
	t.Parallel()
	node, peer := withoutControl(t, 3), withoutControl(t, 3)
	revocation := &Row{Key: valueRows + "revoked/token", Version: 1, Value: []byte("{}")}
	peer.publish(revocation)
	self := firstNodeOf(node)
	self.Met = func(m *pb.Member) bool { return m.Node == "node2" }
	require.True(t, heardFrom(t, node, self).waits)

	node.readVoter(t.Context(), "node2", func(_ context.Context, name string, digest uint64, offered []byte) ([]byte, error) {
		return peer.Tables(plainVoter(protocol.Peer{Node: name, Disk: peer.View().Node(name).GetDisk()}), digest, offered), nil
	})
	require.False(t, heardFrom(t, node, self).waits)
	require.NotNil(t, node.View().Row(revocation.Key))
}

func TestARefilledNodeCountsOnNoPeerThatItHasNotRead(t *testing.T) {
	t.Parallel()
	node := withoutControl(t, 3)
	self := firstNodeOf(node)
	self.Renewed = true
	node.readVoters.Store("node2", true)
	require.Equal(t, []string{"node3"}, node.UnreadVoters(self))
	require.True(t, heardFrom(t, node, self).waits)
	node.readVoters.Store("node3", true)
	require.False(t, heardFrom(t, node, self).waits)
}

func withVoters(t *testing.T, list string) *Client {
	node := withoutControl(t, 3)
	row := Revise(votersRow, node.View().Row(votersRow))
	row.Value = []byte(list)
	node.publish(row)
	return node
}

func TestANodeThatIsNoVoterWaitsForNone(t *testing.T) {
	t.Parallel()
	node := withVoters(t, `[["node7", "node8", "node9"]]`)
	down := func(string) bool { return false }
	require.Empty(t, node.AwaitedVoters(firstNodeOf(node), false, down))
	node = withVoters(t, `[["node1", "node8", "node9"]]`)
	require.Equal(t, []string{"node8", "node9"}, node.AwaitedVoters(firstNodeOf(node), false, down))
}

// Node4 and node5 share no group with it, and node5 is unsure of its own rights.
func TestARestartedVoterReadsEveryOneThatAnswers(t *testing.T) {
	t.Parallel()
	node, other := withVoters(t, `[["node1", "node2", "node3", "node4", "node5"]]`), withoutControl(t, 3)
	self := firstNodeOf(node)
	require.Equal(t, []string{"node4", "node5"}, node.UnreadVoters(self))
	go node.CompareTables(t.Context(), self, func(ctx context.Context, name string, digest uint64, offered []byte) ([]byte, error) {
		if name != "node5" {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return other.Tables(plainVoter(protocol.Peer{Node: name, Disk: 5}), digest, offered), nil
	})
	eventually(t, "read", func() bool { return node.UnreadVoters(self) == nil })
}

func TestAGroupOfFiveThatAMajorityHasAnsweredExcusesNoSilentMember(t *testing.T) {
	t.Parallel()
	config := &pb.Config{Version: 1}
	for disk := range uint64(5) {
		config.Members = append(config.Members, &pb.Member{Node: fmt.Sprint("node", disk+1), Disk: disk + 1})
	}
	configs, self := []*pb.Config{config}, plainVoter(protocol.Peer{Node: "node1", Disk: 1})
	self.Met = func(m *pb.Member) bool { return m.Node != "node5" }
	require.Empty(t, self.awaitedIn(configs))
	self.Met = func(m *pb.Member) bool { return m.Node != "node4" && m.Node != "node5" }
	require.Equal(t, map[string]bool{"node4": true, "node5": true}, self.awaitedIn(configs))
}

// The node may have been put back from a time when either list counted alone.
func TestARestartedVoterWaitsForAMajorityOfEitherList(t *testing.T) {
	t.Parallel()
	const large, small = `["node1", "node2", "node3", "node4", "node5", "node6", "node7"]`, `["node1", "node2", "node3", "node4", "node5"]`
	for _, lists := range []string{large + "," + small, small + "," + large} {
		node := withVoters(t, "["+lists+"]")
		node.readVoters.Store("node6", true)
		node.readVoters.Store("node7", true)
		require.Equal(t, []string{"node4", "node5"}, node.UnreadVoters(firstNodeOf(node)))
	}
}
