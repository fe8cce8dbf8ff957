package copier

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/nodetest"
)

func TestAForkThatIsBeingCreatedGivesTheObjectsThatItsParentLacksHere(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 2 << 20} {
		c := newCluster(t, git.SHA1)
		tip := [][]byte{c.Commit(size).Bytes()}
		c.Push(nodetest.Main, c.A)
		fork, meta := nodetest.Repo+"~f", c.Meta(3)
		meta.ForkOf = nodetest.Repo
		require.NoError(t, c.peers[c.A].Inherit(nil, fork, meta, tip))
		require.NoError(t, c.peers[c.B].Inherit([]string{"a"}, fork, meta, tip))
		unvoted, err := c.B.Store.Lacks(fork, meta.StorageId, meta.Format, tip)
		require.NoError(t, err)
		require.Empty(t, unvoted)

		push := &pb.Push{
			Id: []byte("id"), Op: pb.Op_OP_CREATE, Meta: meta, Rules: &pb.Rules{Version: protocol.RulesVersion},
			Updates: []*pb.Update{{Ref: nodetest.Main, New: tip[0]}},
		}
		view, err := c.A.Store.View(fork)
		require.NoError(t, err)
		checked, err := view.CheckFork(push, meta)
		view.Close()
		require.NoError(t, err)
		entry, _ := protocol.NextEntry(&pb.State{}, []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: meta}}}, 1)
		require.NoError(t, c.A.Store.Record(fork, &pb.Recorded{Entry: entry}, []replica.Checked{checked}))

		require.NoError(t, c.peers[c.C].Inherit([]string{"a"}, fork, meta, tip))
		lacking, err := c.C.Store.Lacks(fork, meta.StorageId, meta.Format, tip)
		require.NoError(t, err)
		require.Empty(t, lacking)
	}
}

func TestAReplicaThatHasLostAForksStageLinksToTheDonor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := [][]byte{c.Commit(2 << 20).Bytes()}
	c.Push(nodetest.Main, c.A, c.B)
	fork, meta := nodetest.Repo+"~f", c.Meta(3)
	meta.ForkOf, meta.ForkDonor = nodetest.Repo+"~gone", nodetest.Repo
	require.NoError(t, c.peers[c.B].Adopt([]string{"a"}, fork, meta, &pb.Staging{Generation: 1}, tip, &atomic.Bool{}))
	lacking, err := c.B.Store.Lacks(fork, meta.StorageId, meta.Format, tip)
	require.NoError(t, err)
	require.Empty(t, lacking)
	require.Zero(t, c.A.Sent.Load())
}
