package copier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/nodetest"
)

func TestABatchBringsSmallRepositoriesWholeInOneWrite(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		c.Commit(100)
		c.Push(nodetest.Main, c.A)
		replaced := c.Commit(100)
		c.Push(nodetest.Main, c.A)
		c.Work.Git("reset", "--hard", "main~")
		c.Commit(100)
		c.Push(nodetest.Main, c.A)
		c.SetMeta("bare", c.Meta(1), c.A)
		group := c.groupOf(c.B, nodetest.Repo)
		require.NoError(t, c.B.Store.Drop(group))

		names := []string{nodetest.Repo, "bare"}
		snapshots, err := c.peers[c.B].Small("a", names)
		require.NoError(t, err)
		writes := c.B.Store.Watermark().Writes
		require.NoError(t, c.B.Store.InstallAll(names, snapshots))
		require.Equal(t, writes+1, c.B.Store.Watermark().Writes)

		c.RequireSound(c.B)
		require.True(t, c.holds(c.B, replaced), "what a forced push replaced")
		require.Equal(t, c.A.Store.GroupDigest(group), c.B.Store.GroupDigest(group))
		copied, err := c.peers[c.C].Small("b", names)
		require.NoError(t, err)
		for i := range names {
			require.True(t, snapshots[i].EqualVT(copied[i]), names[i])
		}
		c.Commit(100)
		c.Push(nodetest.Main, c.A, c.B)
		c.RequireSound(c.B)
	})
}

// groupOf returns the group in which a node lists a repository.
func (c *cluster) groupOf(n *nodetest.Node, repo string) uint32 {
	groups, _ := n.Store.GroupSizes()
	for _, group := range groups {
		listed, err := n.Store.List(group)
		require.NoError(c.T, err)
		for _, s := range listed {
			if s.Repo == repo {
				return group
			}
		}
	}
	require.FailNow(c.T, "the repository is in no group")
	return 0
}

func TestABatchLeavesOutWhatMustBeCopiedByItself(t *testing.T) {
	for name, prepare := range map[string]func(*cluster){
		"a pack of Git's": func(c *cluster) {
			c.Commit(600 << 10)
			c.Push(nodetest.Main, c.A)
		},
		"too many bytes": func(c *cluster) {
			for range 3 {
				c.Commit(400 << 10)
				c.Push(nodetest.Main, c.A)
			}
		},
		"too many landings":    func(c *cluster) { c.consume(30_000, c.A) },
		"a diverged source":    func(c *cluster) { require.NoError(c.T, c.A.Store.MarkDiverged(nodetest.Repo)) },
		"an altered reference": func(c *cluster) { c.AlterRef(c.A) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			c.Commit(100)
			c.Push(nodetest.Main, c.A)
			c.SetMeta("bare", c.Meta(1), c.A)
			prepare(c)
			snapshots, err := c.peers[c.B].Small("a", []string{nodetest.Repo, "absent", "../bad", "bare"})
			require.NoError(t, err)
			require.Equal(t, []*pb.State{nil, nil, nil}, []*pb.State{snapshots[0].State, snapshots[1].State, snapshots[2].State})
			require.EqualValues(t, 1, snapshots[3].State.Position)
		})
	}
}

func TestABatchThatCannotBeStoredWholeStoresNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	c.Commit(100)
	c.Push(nodetest.Main, c.A)
	c.SetMeta("bare", c.Meta(1), c.A)
	names := []string{"bare", nodetest.Repo}
	snapshots, err := c.peers[c.B].Small("a", names)
	require.NoError(t, err)
	require.ErrorContains(t, c.B.Store.InstallAll(names, snapshots), "is not empty")

	require.NoError(t, c.B.Store.Drop(c.groupOf(c.B, nodetest.Repo)))
	objects := snapshots[1].Objects
	objects[len(objects)-1] ^= 1
	require.ErrorContains(t, c.B.Store.InstallAll(names, snapshots), "checksums")
	groups, _ := c.B.Store.GroupSizes()
	require.Empty(t, groups)

	objects[len(objects)-1] ^= 1
	require.NoError(t, c.B.Store.InstallAll(names, snapshots))
	c.RequireSound(c.B)
}

func TestABatchBringsWhatARepositoryRemembersOfLandings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	commit, names := c.consume(10, c.A), []string{nodetest.Repo}
	require.NoError(t, c.B.Store.Drop(c.groupOf(c.B, nodetest.Repo)))
	snapshots, err := c.peers[c.B].Small("a", names)
	require.NoError(t, err)
	require.NoError(t, c.B.Store.InstallAll(names, snapshots))
	c.RequireSound(c.B)
	require.True(t, c.remembers(c.B, commit))

	snapshots[0].Consumed[3].Ref += "-altered"
	require.False(t, hasItsLandings(snapshots[0]))
	snapshots[0].Consumed = nil
	require.False(t, hasItsLandings(snapshots[0]))
}
