package clustermap

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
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
	return Voter{Peer: self, Trusted: func() bool { return false }, Met: func(string) bool { return false }}
}

func heardFrom(t *testing.T, node *Client, self Voter) answer {
	r := &Relay{Client: withoutControl(t, 3), Ask: func(_ context.Context, _ string, digest uint64, offered []byte) ([]byte, error) {
		return node.Tables(self, digest, offered), nil
	}}
	heard, _ := r.askNode(t.Context(), self.Node, 0, nil)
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
	view := placed(3, 6)
	row := Revise(votersRow, view.Row(votersRow))
	row.Value = []byte(`[["node1"]]`)
	node := withoutControl(t, 3)
	node.publish(row)
	require.False(t, heardFrom(t, node, plainVoter(protocol.Peer{Node: "node1", Disk: view.Node("node1").GetDisk()})).waits)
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
	self.Met = func(node string) bool { return node == "node2" }
	require.True(t, heardFrom(t, node, self).waits)

	node.readPeers(t.Context(), self, func(_ context.Context, name string, digest uint64, offered []byte) ([]byte, error) {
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
