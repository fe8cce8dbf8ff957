package copier

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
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

func TestAReplicaWhoseHistoryIsStillShortCallsNoKeyUnused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Publish(nodetest.Repo, &pb.Push{Op: pb.Op_OP_UPDATE, Key: "key"}, &pb.Outcome{}, nil, []*nodetest.Node{c.C})
	snapshot, err := c.peers[c.B].Snapshot("c", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	snapshot.Entries = nil
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))

	view, err := c.B.Store.Read(nodetest.Repo)
	require.NoError(t, err)
	defer view.Close()
	var broken error
	if first, _, err := view.Keyed("key"); first == nil && err == nil {
		broken = errors.New("the key counts as unused")
	}
	knownissue.Expect(t, "short-history-forgets-keys", "counts as unused", broken)
}
