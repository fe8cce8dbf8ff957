package copier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/nodetest"
)

func TestAHistoryThatASnapshotCutShortIsMadeWholeFromTheOneReplicaThatCan(t *testing.T) {
	t.Parallel()
	for _, brought := range []int{0, 1} {
		c := newCluster(t, git.SHA1)
		c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE, Key: "key"}, &pb.Outcome{}, nil, []*nodetest.Node{c.C})
		for range 3 { // More than a page.
			c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE, Options: []string{nodetest.Noise(600 << 10)}}, &pb.Outcome{}, nil, []*nodetest.Node{c.C})
		}
		replaced := c.forceAway(c.C)
		for _, n := range []*nodetest.Node{c.A, c.B} {
			snapshot, err := c.peers[n].Snapshot("c", nodetest.Repo, c.Row(n))
			require.NoError(t, err)
			snapshot.Entries = snapshot.Entries[len(snapshot.Entries)-brought:]
			require.NoError(t, n.Store.Install(nodetest.Repo, snapshot))
		}

		MendGaps(c.B.Client, c.B.Store, func(string) []string { return []string{"a", "c"} })
		require.Eventually(t, func() bool {
			view, err := c.B.Store.Read(nodetest.Repo)
			if err != nil {
				return false
			}
			defer view.Close()
			first, _, err := view.Keyed("key")
			return err == nil && first != nil && view.Entries(0, func(*pb.Entry) bool { return true }) == nil
		}, 20*time.Second, 10*time.Millisecond)
		require.True(t, c.holds(c.B, replaced))
		c.RequireSound(c.B)
	}
}

func keyedAt(t *testing.T, n *nodetest.Node, key string) (*pb.Voted, error) {
	view, err := n.Store.Read(nodetest.Repo)
	require.NoError(t, err)
	defer view.Close()
	first, _, err := view.Keyed(key)
	return first, err
}

func TestAReplicaWhoseHistoryIsStillShortCallsNoKeyUnused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE, Key: "key"}, &pb.Outcome{}, nil, []*nodetest.Node{c.C})
	snapshot, err := c.peers[c.B].Snapshot("c", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	snapshot.Entries = nil
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
	snapshot, err = c.peers[c.A].Snapshot("b", nodetest.Repo, c.Row(c.A))
	require.NoError(t, err)
	require.NoError(t, c.A.Store.Install(nodetest.Repo, snapshot))
	for _, n := range []*nodetest.Node{c.A, c.B} {
		_, err := keyedAt(t, n, "key")
		require.ErrorIs(t, err, replica.ErrShortHistory)
	}

	MendGaps(c.A.Client, c.A.Store, func(string) []string { return []string{"b", "c"} })
	require.Eventually(t, func() bool {
		_, err := keyedAt(t, c.A, "unused")
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	first, err := keyedAt(t, c.A, "key")
	require.NoError(t, err)
	require.NotNil(t, first)
}

func TestACopyOfATrimmedHistoryTakesKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE}, &pb.Outcome{}, nil, []*nodetest.Node{c.C})
	snapshot, err := c.peers[c.B].Snapshot("c", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	snapshot.Entries, snapshot.KeysFrom = nil, snapshot.State.Position+1
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
	require.Eventually(t, func() bool {
		_, err := keyedAt(t, c.B, "unused")
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestAReplicaThatSkippedEntriesOnAFullDiskTakesKeysOnceItHasRoom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	for _, key := range []string{"first", "second", "third"} {
		c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE, Key: key, Pusher: nodetest.Noise(2 << 10)}, &pb.Outcome{}, nil, []*nodetest.Node{c.A})
	}
	c.SetMeta(nodetest.Repo, &pb.Meta{Generation: 1, DeletedMs: 1}, c.A)
	c.restart(c.B, 1<<60)
	c.peers[c.B].windowBytes = 1 << 10
	snapshot, err := c.peers[c.B].Snapshot("a", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
	_, err = keyedAt(t, c.B, "first")
	require.ErrorIs(t, err, replica.ErrShortHistory)
	require.Equal(t, []string{nodetest.Repo}, c.B.Store.ShortHistories())

	c.restart(c.B, 1<<60)
	MendGaps(c.B.Client, c.B.Store, func(string) []string { return []string{"a"} })
	require.Eventually(t, func() bool { return len(c.B.Store.ShortHistories()) == 1 }, time.Minute, 10*time.Millisecond)

	c.restart(c.B, 1)
	MendGaps(c.B.Client, c.B.Store, func(string) []string { return []string{"a"} })
	require.Eventually(t, func() bool {
		_, err := keyedAt(t, c.B, "unused")
		return err == nil && len(c.B.Store.ShortHistories()) == 0
	}, time.Minute, 10*time.Millisecond)
	first, err := keyedAt(t, c.B, "first")
	require.NoError(t, err)
	require.NotNil(t, first)
}
