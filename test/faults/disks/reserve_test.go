//go:build root

package disks_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

func TestPushesLeaveFullDisksInodesForReadsAndPurges(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "1G", "-N", "400")
	work, noise := c.NewRepo("r0"), make([]byte, 600<<10)
	_, _ = rand.Read(noise)
	tip := work.Commit("large enough for a pack", "noise", string(noise)).String()
	pushed := 0
	for ; ; pushed++ {
		name := fmt.Sprint("r", pushed)
		_, err := c.API.Create(t.Context(), name, types.CreateRequest{})
		if err == nil {
			_, err = work.Try(nil, "push", c.Remote(0, name), "main")
		}
		if err != nil {
			require.ErrorContains(t, err, "the disk is full")
			break
		}
	}
	require.Contains(t, work.Git("ls-remote", c.Remote(0, fmt.Sprint("r", pushed-1))), tip)
	c.Git.Git("clone", "--bare", c.Remote(0, "r0"), filepath.Join(t.TempDir(), "clone"))
	c.Stop(trial.Nodes...)
	c.Up()
	require.NoError(t, c.API.Purge(t.Context(), "r1"))
}

func TestNodesWithAFewInodesLeftStartAndServeReads(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "256M", "-N", "400")
	work := c.NewRepo("app")
	tip := work.Commit("first", "a", "1").String()
	work.Git("push", "origin", "main")
	c.Stop(trial.Nodes...)
	for _, node := range trial.Nodes {
		folder, made := filepath.Join(c.Process(node).Data, "fillers"), 0
		require.NoError(t, os.RemoveAll(filepath.Join(c.Process(node).Data, "ballast"))) // So one inode is left, whether it was made or not.
		require.NoError(t, os.Mkdir(folder, 0o700))
		for os.WriteFile(filepath.Join(folder, fmt.Sprint(made)), nil, 0o600) == nil {
			made++
		}
		require.NoError(t, os.Remove(filepath.Join(folder, "0")))
	}
	c.Start(trial.Nodes...)
	harness.Eventually(t, func() error { _, err := work.Try(nil, "ls-remote", "origin"); return err })
	require.Contains(t, work.Git("ls-remote", "origin"), tip)

	for _, node := range trial.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(c.Process(node).Data, "fillers")))
	}
	work.Commit("second", "a", "2")
	harness.Eventually(t, func() error { _, err := work.Try(nil, "push", "origin", "main"); return err })
}

// leaveUnderAMegabyte fills each node's disk, but for its ballast and 256 KB.
func leaveUnderAMegabyte(c *trial.Trial) {
	for _, node := range trial.Nodes {
		filler, err := os.Create(filepath.Join(c.Process(node).Data, "filler"))
		require.NoError(c.T, err)
		free, _ := spaceOf(c, node)
		require.NoError(c.T, syscall.Fallocate(int(filler.Fd()), 0, 0, free-256<<10))
		require.NoError(c.T, filler.Close())
	}
}

func TestFullDisksWithUnderAMegabyteLeftStillTakeAPurge(t *testing.T) {
	for name, play := range map[string]func(*trial.Trial){
		"while they run": leaveUnderAMegabyte,
		"at their start": func(c *trial.Trial) {
			c.Stop(trial.Nodes...)
			leaveUnderAMegabyte(c)
			c.Up()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			mountImages(c, "256M")
			c.NewRepo("app")
			for _, node := range trial.Nodes {
				harness.Eventually(t, func() error {
					var ballast syscall.Stat_t
					if err := syscall.Stat(filepath.Join(c.Process(node).Data, "ballast"), &ballast); err != nil || ballast.Blocks*512 < 4<<20 {
						return fmt.Errorf("the ballast of %s has %d blocks: %w", node, ballast.Blocks, err)
					}
					return nil
				})
			}
			play(c)
			for _, node := range trial.Nodes {
				harness.Eventually(t, func() error {
					if free, _ := spaceOf(c, node); free < 1<<20 {
						return fmt.Errorf("%s has %d bytes free", node, free)
					}
					return nil
				})
			}
			require.NoError(t, c.API.Purge(t.Context(), "app"))
		})
	}
}
