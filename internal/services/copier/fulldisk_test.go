package copier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
	"quorate/internal/tools/nodetest"
)

func TestAFullReplicaFarBehindReachesAPurge(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(100)
	c.Push(nodetest.Main, c.Nodes...)
	for range 5 {
		c.Publish(nodetest.Repo, &pb.Push{Pusher: nodetest.Noise(1 << 10)}, &pb.Outcome{}, nil, []*nodetest.Node{c.A})
	}
	c.restart(c.B, 1<<60)
	full := c.peers[c.B]
	full.windowBytes = 1 << 10

	_, err := full.Snapshot("a", nodetest.Repo, c.Row(c.B))
	require.ErrorContains(t, err, store.ErrFull.Error())

	c.SetMeta(nodetest.Repo, &pb.Meta{Generation: 1, DeletedMs: 1}, c.A)
	snapshot, err := full.Snapshot("a", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
	require.Equal(t, c.Row(c.A).State.Id, c.Row(c.B).State.Id)
}

// After an operator's word, a replica keeps a copy of what a snapshot's history is not known to include.
func TestAPurgeLeavesAFullReplicaNeitherALongHistoryNorACopy(t *testing.T) {
	t.Parallel()
	for _, window := range []int{1 << 10, windowBytes} {
		t.Run(fmt.Sprint(window), func(t *testing.T) {
			c := newCluster(t, git.SHA1)
			c.Commit(100)
			c.Push(nodetest.Main, c.Nodes...)
			for range 8 {
				c.Publish(nodetest.Repo, &pb.Push{Pusher: nodetest.Noise(100 << 10)}, &pb.Outcome{}, nil, []*nodetest.Node{c.A})
			}
			c.SetMeta(nodetest.Repo, &pb.Meta{Generation: 1, DeletedMs: 1}, c.A)
			c.lastWordMs = func() int64 { return 1 << 62 }
			c.restart(c.B, 1<<60)
			c.peers[c.B].windowBytes = window

			snapshot, err := c.peers[c.B].Snapshot("a", nodetest.Repo, c.Row(c.B))
			require.NoError(t, err)
			require.LessOrEqual(t, len(snapshot.Entries), 3)
			require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
			require.Equal(t, c.Row(c.A).State.Id, c.Row(c.B).State.Id)
			require.Empty(t, c.B.Store.Overruled())
		})
	}
}
