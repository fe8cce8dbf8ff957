//go:build root

package copier

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
	"quorate/internal/tools/nodetest"
)

// The new history fits on b's disk only once the purged one is gone.
const purgedBytes, newBytes, freeBytes, smallReserveBytes = 32 << 20, 8 << 20, 4 << 20, 6 << 20

// purgedBesideAFullDisk returns a cluster in which a has purged the repository, while b still has it and is under its reserve.
func purgedBesideAFullDisk(t *testing.T) *cluster {
	disk := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=96m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c := newCluster(t, git.SHA1)
	c.B.Dir = filepath.Join(disk, "data")
	c.restart(c.B, smallReserveBytes)
	c.Commit(purgedBytes)
	c.Push(nodetest.Main, c.A)
	c.repair(c.B)
	c.restart(c.B, smallReserveBytes) // No temporary file is left to make room later.

	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(disk, &stat))
	require.NoError(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, int64(stat.Bavail)*stat.Bsize-freeBytes), 0o600))
	c.restart(c.B, smallReserveBytes)
	require.False(t, c.B.Store.Writable())
	c.SetMeta(nodetest.Repo, &pb.Meta{Generation: 1, DeletedMs: 1}, c.A)
	return c
}

func (c *cluster) createAgain() {
	c.SetMeta(nodetest.Repo, c.Meta(2), c.A)
	c.Work.Git("update-ref", "-d", nodetest.Main)
	c.Work.Git("rm", "-rfq", ".")
	c.Commit(newBytes)
	c.Push(nodetest.Main, c.A)
}

func (c *cluster) tryRepair(n *nodetest.Node) error {
	snapshot, err := c.peers[n].Snapshot("a", nodetest.Repo, c.Row(n))
	if err != nil {
		return err
	}
	return n.Store.Install(nodetest.Repo, snapshot)
}

func TestAPurgeMakesRoomForTheNextRepositoryOfItsName(t *testing.T) {
	t.Parallel()
	c := purgedBesideAFullDisk(t)
	require.NoError(t, c.tryRepair(c.B))
	c.createAgain()
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, c.tryRepair(c.B)) }, time.Minute, 100*time.Millisecond)
	c.RequireSound(c.B)
}

func TestAPurgeFreesAFullReplicaThatFindsTheNameCreatedAgain(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		c := purgedBesideAFullDisk(t)
		c.createAgain()
		err := c.tryRepair(c.B)
		require.ErrorIs(t, err, store.ErrFull)
		require.ErrorIs(t, err, replica.ErrMadeRoom)
		if restarts {
			c.restart(c.B, smallReserveBytes)
		}
		require.True(t, c.Row(c.B).Diverged)
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, c.tryRepair(c.B)) }, time.Minute, 100*time.Millisecond)
		c.RequireSound(c.B)
	}
}
