package copier

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
	"quorate/internal/store"
	"quorate/internal/tools/nodetest"
)

type cluster struct {
	*nodetest.Cluster
	peers map[*nodetest.Node]*peers
	// lastWordMs is for the stores that restart.
	lastWordMs func() int64
}

func newCluster(t *testing.T, format git.Format) *cluster {
	c := &cluster{peers: map[*nodetest.Node]*peers{}}
	c.Cluster = nodetest.New(t, format, func(n *nodetest.Node) streams.Service { return &Service{Views: n.Views, Jobs: n.Jobs} })
	for _, n := range c.Nodes {
		c.peers[n] = Peers(n.Client, n.Store).(*peers)
	}
	return c
}

// repair installs a's snapshot on n, and returns how many bytes a sent.
func (c *cluster) repair(n *nodetest.Node) int64 {
	before := c.A.Sent.Load()
	snapshot, err := c.peers[n].Snapshot("a", nodetest.Repo, c.Row(n))
	require.NoError(c.T, err)
	require.NoError(c.T, n.Store.Install(nodetest.Repo, snapshot))
	c.RequireSound(n)
	return c.A.Sent.Load() - before
}

func (c *cluster) holds(n *nodetest.Node, id git.ID) bool {
	lacking, err := c.peers[n].store.Lacks(nodetest.Repo, 1, c.Meta(1).Format, [][]byte{id.Bytes()})
	require.NoError(c.T, err)
	return len(lacking) == 0
}

func TestCopyPack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(1 << 20)
	pack := c.Work.Pack("main")
	require.ErrorIs(t, c.peers[c.B].CopyPack("a", nodetest.Repo, nodetest.PushOf(pack)), replica.ErrNoPack)
	require.NoError(t, c.A.Store.Stage(t.Context(), nodetest.Repo, nodetest.PushOf(pack), bytes.NewReader(pack)))
	require.NoError(t, c.peers[c.B].CopyPack("a", nodetest.Repo, nodetest.PushOf(pack)))
	require.True(t, c.HasStaged(c.B, pack))
}

func TestCopyPackThatIsCutOffResumes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(4 << 20)
	pack := c.Work.Pack("main")
	for _, n := range []*nodetest.Node{c.A, c.C} {
		require.NoError(t, n.Store.Stage(t.Context(), nodetest.Repo, nodetest.PushOf(pack), bytes.NewReader(pack)))
	}
	c.C.Allowance.Store(3 << 20)
	require.ErrorIs(t, c.peers[c.B].CopyPack("c", nodetest.Repo, nodetest.PushOf(pack)), streams.ErrSilent)
	require.NoError(t, c.peers[c.B].CopyPack("a", nodetest.Repo, nodetest.PushOf(pack)))
	require.Less(t, c.A.Sent.Load(), int64(2<<20))
	require.True(t, c.HasStaged(c.B, pack))
}

func TestCopyObjectsTakesWhatTheSourceHas(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		parent, tip := c.Commit(100), c.Commit(100)
		c.Push(nodetest.Main, c.A)
		unknown := c.Commit(100)
		require.NoError(t, c.peers[c.B].CopyObjects("a", nodetest.Repo, 1, [][]byte{unknown.Bytes()}))
		require.NoError(t, c.peers[c.B].CopyObjects("a", nodetest.Repo, 1, [][]byte{tip.Bytes(), unknown.Bytes()}))
		require.True(t, c.holds(c.B, parent))
		require.False(t, c.holds(c.B, unknown))
		require.Error(t, c.peers[c.C].CopyObjects("a", nodetest.Repo, 2, [][]byte{tip.Bytes()}), "another storage id")
	})
}

func TestSnapshotCostsWhatWasMissed(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		c.Commit(2 << 20)
		c.Push(nodetest.Main, c.A, c.B)
		replaced := c.Commit(100)
		c.Push(nodetest.Main, c.A)
		c.Work.Git("reset", "--hard", "main~")
		c.Commit(100)
		c.Push(nodetest.Main, c.A)
		require.Less(t, c.repair(c.B), int64(20<<10))
		require.True(t, c.holds(c.B, replaced), "what a forced push replaced")
		require.Greater(t, c.repair(c.C), int64(2<<20))
	})
}

func TestSnapshotHoldsOnlyTheEndOfALongHistoryInMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(1 << 20)
	c.Push(nodetest.Main, c.A)
	replaced := c.Commit(100)
	c.Push(nodetest.Main, c.A)
	c.Work.Git("reset", "--hard", "main~")
	c.Push(nodetest.Main, c.A)
	for range 40 { // Several pages.
		c.Publish(nodetest.Repo, &pb.Push{Pusher: nodetest.Noise(100 << 10)}, &pb.Outcome{}, nil, []*nodetest.Node{c.A})
	}
	c.peers[c.B].windowBytes = 1 << 20
	snapshot, err := c.peers[c.B].Snapshot("a", nodetest.Repo, c.Row(c.B))
	require.NoError(t, err)
	require.Less(t, snapshot.SizeVT(), 2<<20)
	require.NoError(t, c.B.Store.Install(nodetest.Repo, snapshot))
	c.RequireSound(c.B)
	require.True(t, c.holds(c.B, replaced), "what an early forced push replaced")
	require.Less(t, c.A.Sent.Load(), int64(5500<<10), "no object comes twice")

	view, err := c.B.Store.View(nodetest.Repo)
	require.NoError(t, err)
	defer view.Close()
	require.NoError(t, view.Entries(0, func(*pb.Entry) bool { return true }), "no entry is missing")
}

func TestSnapshotOfAnotherGenerationOrATombstone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(100)
	c.Push(nodetest.Main, c.Nodes...)
	meta := c.Meta(2)
	c.SetMeta(nodetest.Repo, meta, c.A)
	c.Commit(1 << 20)
	c.Push(nodetest.Main, c.A)
	c.repair(c.B)

	deleted := meta.CloneVT()
	deleted.DeletedMs = 1
	c.SetMeta(nodetest.Repo, deleted, c.A)
	c.repair(c.C)
}

func TestSnapshotThatIsCutOffResumesAfterARestartAndFromAnotherNode(t *testing.T) {
	t.Parallel()
	const total = 18 << 20
	c := newCluster(t, git.SHA1)
	for range 2 {
		c.Commit(total / 2)
		c.Push(nodetest.Main, c.A, c.C)
	}
	c.C.Allowance.Store(total * 3 / 4)
	_, err := c.peers[c.B].Snapshot("c", nodetest.Repo, c.Row(c.B))
	require.ErrorIs(t, err, streams.ErrSilent)
	c.restart(c.B, 0)
	require.Less(t, c.repair(c.B), total-c.C.Sent.Load()+3<<20)
}

func (c *cluster) restart(n *nodetest.Node, reserveBytes uint64) {
	n.Store.Close()
	var err error
	n.Store, err = store.Open(store.Options{Dir: n.Dir, Groups: 4, Log: nodetest.Quiet, ReserveBytes: reserveBytes, LastWordMs: c.lastWordMs})
	require.NoError(c.T, err)
	require.NoError(c.T, n.Store.Start(uint64(slices.Index(c.Nodes, n)+1)))
	n.Views.Store, c.peers[n].store = n.Store, n.Store
}

func TestSnapshotReplacesDamagedObjects(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(1 << 20)
	c.Push(nodetest.Main, c.A, c.B)
	c.Spoil(c.B)
	require.NoError(t, c.B.Store.MarkDiverged(nodetest.Repo))
	c.repair(c.B)
}

func TestNothingIsCopiedFromTheBadSide(t *testing.T) {
	for name, scenario := range map[string]struct {
		harm    func(*cluster)
		reports bool
	}{
		"behind":            {func(c *cluster) { c.Commit(1); c.Push(nodetest.Main, c.B); c.Commit(1); c.Push(nodetest.Main, c.B) }, false},
		"wrong":             {func(c *cluster) { require.NoError(c.T, c.A.Store.MarkDiverged(nodetest.Repo)) }, false},
		"altered reference": {func(c *cluster) { c.AlterRef(c.A) }, true},
		"damaged pack":      {func(c *cluster) { c.Spoil(c.A) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			c.Commit(1 << 20)
			c.Push(nodetest.Main, c.A)
			scenario.harm(c)
			_, err := c.peers[c.B].Snapshot("a", nodetest.Repo, c.Row(c.B))
			require.Error(t, err)
			require.Eventually(t, func() bool { return c.A.Reported.Load() == scenario.reports }, 30*time.Second, time.Millisecond)
		})
	}
}
