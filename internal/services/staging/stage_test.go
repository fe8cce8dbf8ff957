package staging

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
	"quorate/internal/tools/nodetest"
)

type cluster struct {
	*nodetest.Cluster
	client *Client
}

func newCluster(t *testing.T) *cluster {
	c := nodetest.New(t, git.SHA1, func(n *nodetest.Node) streams.Service { return NewService(n.Views, n.Jobs) })
	return &cluster{c, newClient(c)}
}

type testSpool struct {
	io.ReaderAt
	closed atomic.Bool
}

func (s *testSpool) Close() error {
	s.closed.Store(true)
	return nil
}

func (c *cluster) stage(pack []byte) error {
	s := &testSpool{ReaderAt: bytes.NewReader(pack)}
	c.T.Cleanup(func() {
		c.Gateway.Close()
		require.Eventually(c.T, s.closed.Load, 30*time.Second, time.Millisecond)
	})
	_, err := c.client.Stage(c.T.Context(), c.Config, nodetest.Repo, 1, nodetest.PushOf(pack), s)
	return err
}

func TestStageReturnsWithAMajorityAndTheRestFinish(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(3 << 20)
	pack := c.Work.Pack("main")
	c.C.Stalled.Store(true)
	require.NoError(t, c.stage(pack))
	require.Eventually(t, func() bool {
		return c.HasStaged(c.A, pack) && c.HasStaged(c.B, pack) && c.HasStaged(c.C, pack)
	}, 30*time.Second, 10*time.Millisecond)
}

func TestStageNeedsAMajorityOfTheMembersDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(100)
	c.C.Server.Close()
	require.NoError(t, c.stage(c.Work.Pack("main")))
	c.Config.Members[1].Disk = 99
	require.ErrorIs(t, c.stage(c.Work.Pack("main")), streams.ErrUnavailable)
}

func TestStageGivesUpOnSilentNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(100)
	require.NoError(t, c.stage(c.Work.Pack("main")))
	c.B.Allowance.Store(0)
	c.C.Allowance.Store(0)
	c.Commit(100)
	require.ErrorIs(t, c.stage(c.Work.Pack("main")), streams.ErrUnavailable)
}

func TestInvalidPackIsRejected(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(1 << 20)
	pack := c.Work.Pack("main")
	pack[len(pack)/2] ^= 1
	var rejection *git.Rejection
	require.ErrorAs(t, c.stage(pack), &rejection)
	require.Equal(t, pb.Verdict_INVALID, rejection.Verdict)
}

func TestReplicaThatLacksTheEdgeStillCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	text := string(bytes.Repeat([]byte("a line of text\n"), 1000))
	c.Work.Commit("base", "file", text)
	c.Push(nodetest.Main, c.A, c.C)
	c.Work.Commit("delta", "file", text+"more\n")
	c.C.Server.Close()
	require.NoError(t, c.stage(c.Work.Pack("main", "^main~")))
}

func newClient(c *nodetest.Cluster) *Client {
	return NewClient(c.Gateway, nodetest.Quiet, func() uint32 { return protocol.NewestLevel })
}
