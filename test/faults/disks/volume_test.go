//go:build root

package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
)

func TestANodeWaitsForAVolumeThatWasMountedOverItsFolder(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	work.Commit("A")
	work.Git("push", "origin", "main")
	c.Stop("node1")
	data, volume := c.Process("node1").Data, c.CopyDisk("node1")
	oldData, oldState := c.CopyDisk("node1"), t.TempDir()
	require.NoError(t, os.CopyFS(oldState, os.DirFS(filepath.Join(c.Dir, "state", "node1"))))
	c.ReplaceDisk("node1", t.TempDir())
	mount := func() { run(c, "mount", "--bind", volume, data) }
	mount()
	t.Cleanup(func() { run(c, "umount", "--lazy", data) })
	c.Up()
	c.Stop("node1")
	run(c, "umount", data)

	c.Start("node1")
	awaitLog(c, "node1", "waiting for the data folder's volume to be mounted")
	work.Commit("B")
	work.Git("push", "origin", "main")
	beneath, err := os.ReadDir(data)
	require.NoError(t, err)
	require.Empty(t, beneath)
	mount()
	c.AwaitHealth()
	require.Zero(t, c.Rejoins("node1"))
	c.Stop("node1")
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, "state", "node1", "no-volume"), nil, 0o600))
	c.Up()
	require.NoFileExists(t, filepath.Join(c.Dir, "state", "node1", "no-volume"))

	// Nor does an old copy beneath the mount point end the wait, or a state folder that is old or empty.
	state := filepath.Join(c.Dir, "state", "node1")
	for _, standIn := range []string{oldState, t.TempDir()} {
		c.Stop("node1")
		run(c, "umount", data)
		c.ReplaceDisk("node1", oldData)
		require.NoError(t, os.RemoveAll(state))
		require.NoError(t, os.CopyFS(state, os.DirFS(standIn)))
		restart(c, "node1")
		awaitLog(c, "node1", "waiting for the data folder's volume to be mounted")
		mount()
		c.Up()
		c.AwaitHealth()
		require.Zero(t, c.Rejoins("node1"))
	}

	// A container is given the folder beneath the volume's mount point.
	c.Stop("node1")
	run(c, "umount", data)
	run(c, "mount", "--bind", t.TempDir(), data)
	restart(c, "node1")
	awaitLog(c, "node1", "waiting for the data folder's volume to be mounted")

	c.Stop("node1")
	run(c, "umount", data)
	require.NoError(t, os.WriteFile(filepath.Join(state, "no-volume"), nil, 0o600))
	c.Up()
	c.RequireIdenticalDisks("repo")
	require.Equal(t, 1, c.Rejoins("node1"))
	mount()
}
