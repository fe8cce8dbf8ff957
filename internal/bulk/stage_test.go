package bulk

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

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
	c.t.Cleanup(func() {
		c.gateway.Close()
		require.Eventually(c.t, s.closed.Load, timeout, time.Millisecond)
	})
	return c.gateway.Stage(c.t.Context(), c.config, repo, 1, pushOf(pack), s)
}

func (c *cluster) hasStaged(n *node, pack []byte) bool {
	staged, err := n.store.Staged(c.t.Context(), repo, pushOf(pack).Pack)
	if err != nil {
		return false
	}
	defer staged.Close()
	got, err := io.ReadAll(staged)
	return err == nil && bytes.Equal(pack, got)
}

func TestStageReturnsWithAMajorityAndTheRestFinish(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(3 << 20)
	pack := c.work.Pack("main")
	c.c.stalled.Store(true)
	require.NoError(t, c.stage(pack))
	require.Eventually(t, func() bool {
		return c.hasStaged(c.a, pack) && c.hasStaged(c.b, pack) && c.hasStaged(c.c, pack)
	}, timeout, 10*time.Millisecond)
}

func TestStageNeedsAMajorityOfTheMembersDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(100)
	c.c.server.Close()
	require.NoError(t, c.stage(c.work.Pack("main")))
	c.config.Members[1].Disk = 99
	require.ErrorIs(t, c.stage(c.work.Pack("main")), ErrUnavailable)
}

func TestStageGivesUpOnSilentNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(100)
	require.NoError(t, c.stage(c.work.Pack("main")))
	c.b.allowance.Store(0)
	c.c.allowance.Store(0)
	c.commit(100)
	require.ErrorIs(t, c.stage(c.work.Pack("main")), ErrUnavailable)
}

func TestInvalidPackIsRejected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(1 << 20)
	pack := c.work.Pack("main")
	pack[len(pack)/2] ^= 1
	var rejection *git.Rejection
	require.ErrorAs(t, c.stage(pack), &rejection)
	require.Equal(t, pb.Verdict_INVALID, rejection.Verdict)
}

func TestReplicaThatLacksTheEdgeStillCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	text := string(bytes.Repeat([]byte("a line of text\n"), 1000))
	c.work.Commit("base", "file", text)
	c.push(main, c.a, c.c)
	c.work.Commit("delta", "file", text+"more\n")
	c.c.server.Close()
	require.NoError(t, c.stage(c.work.Pack("main", "^main~")))
}
