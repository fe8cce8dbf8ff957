package bulk

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

// repair installs a's snapshot on n, and returns how many bytes a sent.
func (c *cluster) repair(n *node) int64 {
	before := c.a.sent.Load()
	snapshot, err := n.peers.Snapshot("a", repo, c.row(n))
	require.NoError(c.t, err)
	require.NoError(c.t, n.store.Install(repo, snapshot))
	c.requireSound(n)
	return c.a.sent.Load() - before
}

func (c *cluster) holds(n *node, id git.ID) bool {
	lacking, err := n.peers.store.Lacks(repo, 1, c.meta(1).Format, [][]byte{id.Bytes()})
	require.NoError(c.t, err)
	return len(lacking) == 0
}

func TestCopyPack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(1 << 20)
	pack := c.work.Pack("main")
	require.ErrorIs(t, c.b.peers.CopyPack("a", repo, pushOf(pack)), replica.ErrNoPack)
	require.NoError(t, c.a.store.Stage(t.Context(), repo, pushOf(pack), bytes.NewReader(pack)))
	require.NoError(t, c.b.peers.CopyPack("a", repo, pushOf(pack)))
	require.True(t, c.hasStaged(c.b, pack))
}

func TestCopyPackThatIsCutOffResumes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(4 << 20)
	pack := c.work.Pack("main")
	for _, n := range []*node{c.a, c.c} {
		require.NoError(t, n.store.Stage(t.Context(), repo, pushOf(pack), bytes.NewReader(pack)))
	}
	c.c.allowance.Store(3 << 20)
	require.ErrorIs(t, c.b.peers.CopyPack("c", repo, pushOf(pack)), errSilent)
	require.NoError(t, c.b.peers.CopyPack("a", repo, pushOf(pack)))
	require.Less(t, c.a.sent.Load(), int64(2<<20))
	require.True(t, c.hasStaged(c.b, pack))
}

func TestCopyObjectsTakesWhatTheSourceHas(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		parent, tip := c.commit(100), c.commit(100)
		c.push(main, c.a)
		unknown := c.commit(100)
		require.NoError(t, c.b.peers.CopyObjects("a", repo, 1, [][]byte{unknown.Bytes()}))
		require.NoError(t, c.b.peers.CopyObjects("a", repo, 1, [][]byte{tip.Bytes(), unknown.Bytes()}))
		require.True(t, c.holds(c.b, parent))
		require.False(t, c.holds(c.b, unknown))
		require.Error(t, c.c.peers.CopyObjects("a", repo, 2, [][]byte{tip.Bytes()}), "another storage id")
	})
}

func TestSnapshotCostsWhatWasMissed(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		c.commit(2 << 20)
		c.push(main, c.a, c.b)
		replaced := c.commit(100)
		c.push(main, c.a)
		c.work.Git("reset", "--hard", "main~")
		c.commit(100)
		c.push(main, c.a)
		require.Less(t, c.repair(c.b), int64(20<<10))
		require.True(t, c.holds(c.b, replaced), "what a forced push replaced")
		require.Greater(t, c.repair(c.c), int64(2<<20))
	})
}

func TestSnapshotHoldsOnlyTheEndOfALongHistoryInMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(1 << 20)
	c.push(main, c.a)
	replaced := c.commit(100)
	c.push(main, c.a)
	c.work.Git("reset", "--hard", "main~")
	c.push(main, c.a)
	for range 40 { // Several pages.
		c.publish(repo, &pb.Push{Pusher: noise(100 << 10)}, &pb.Outcome{}, nil, []*node{c.a})
	}
	c.b.peers.windowBytes = 1 << 20
	snapshot, err := c.b.peers.Snapshot("a", repo, c.row(c.b))
	require.NoError(t, err)
	require.Less(t, snapshot.SizeVT(), 2<<20)
	require.NoError(t, c.b.store.Install(repo, snapshot))
	c.requireSound(c.b)
	require.True(t, c.holds(c.b, replaced), "what an early forced push replaced")
	require.Less(t, c.a.sent.Load(), int64(5500<<10), "no object comes twice")

	view, err := c.b.store.View(repo)
	require.NoError(t, err)
	defer view.Close()
	require.NoError(t, view.Entries(0, func(*pb.Entry) bool { return true }), "no entry is missing")
}

func TestSnapshotOfAnotherGenerationOrATombstone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(100)
	c.push(main, c.nodes...)
	meta := c.meta(2)
	c.setMeta(repo, meta, c.a)
	c.commit(1 << 20)
	c.push(main, c.a)
	c.repair(c.b)

	deleted := meta.CloneVT()
	deleted.DeletedMs = 1
	c.setMeta(repo, deleted, c.a)
	c.repair(c.c)
}

func TestSnapshotThatIsCutOffResumes(t *testing.T) {
	const total = 18 << 20
	for name, build := range map[string]func(*cluster){
		"many commits": func(c *cluster) {
			for range 24 {
				c.commit(total / 24)
			}
		},
		"one commit of large files": func(c *cluster) {
			for range 6 {
				c.commit(total / 6)
			}
			c.work.Git("reset", c.work.Git("commit-tree", "-m", "all", "main^{tree}"))
		},
		"one commit of small files": func(c *cluster) {
			var files []string
			for range 200 {
				files = append(files, rand.Text(), noise(total/200))
			}
			c.work.Commit("all", files...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			build(c)
			c.push(main, c.a, c.c)
			c.b.peers.sliceBytes = 2 << 20
			c.c.allowance.Store(total * 3 / 4)
			_, err := c.b.peers.Snapshot("c", repo, c.row(c.b))
			require.ErrorIs(t, err, errSilent)
			require.Less(t, c.repair(c.b), int64(total/2), "and from another node")
		})
	}
}

func TestSnapshotReplacesDamagedObjects(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.commit(1 << 20)
	c.push(main, c.a, c.b)
	c.spoil(c.b)
	require.NoError(t, c.b.store.MarkDiverged(repo))
	c.repair(c.b)
}

func TestNothingIsCopiedFromTheBadSide(t *testing.T) {
	for name, scenario := range map[string]struct {
		harm    func(*cluster)
		reports bool
	}{
		"behind":            {func(c *cluster) { c.commit(1); c.push(main, c.b); c.commit(1); c.push(main, c.b) }, false},
		"wrong":             {func(c *cluster) { require.NoError(c.t, c.a.store.MarkDiverged(repo)) }, false},
		"altered reference": {func(c *cluster) { c.alterRef(c.a) }, true},
		"damaged pack":      {func(c *cluster) { c.spoil(c.a) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			c.commit(1 << 20)
			c.push(main, c.a)
			scenario.harm(c)
			_, err := c.b.peers.Snapshot("a", repo, c.row(c.b))
			require.Error(t, err)
			require.Eventually(t, func() bool { return c.a.damaged.Load() == scenario.reports }, timeout, time.Millisecond)
		})
	}
}
