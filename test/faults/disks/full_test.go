//go:build root

package disks_test

import (
	"crypto/rand"
	"errors"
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

// spaceOf returns what is free on a node's disk, and the reserve that it has by default.
func spaceOf(c *trial.Trial, node string) (free, reserve int64) {
	var disk syscall.Statfs_t
	require.NoError(c.T, syscall.Statfs(c.Process(node).Data, &disk))
	return int64(disk.Bavail) * disk.Bsize, int64(disk.Blocks) * disk.Bsize / 20
}

// shrink leaves a node that many bytes above its reserve.
func shrink(c *trial.Trial, node string, spare int64) {
	filler, err := os.Create(filepath.Join(c.Process(node).Data, "filler"))
	require.NoError(c.T, err)
	defer filler.Close()
	free, reserve := spaceOf(c, node)
	require.NoError(c.T, syscall.Fallocate(int(filler.Fd()), 0, 0, free-reserve-spare))
}

func TestFullDisksKeepTheirReserveAndAreFreedByAPurge(t *testing.T) {
	for name, free := range map[string]func(*trial.Trial){
		"of the repository": func(c *trial.Trial) { c.Quorate("repo", "purge", "large", "--yes") },
		"of a deleted branch": func(c *trial.Trial) {
			tip := c.Git.Git("ls-remote", c.Remote(0, "large"), "junk")[:40]
			c.Git.Git("push", c.Remote(0, "large"), ":refs/heads/junk")
			c.Quorate("repo", "erase", "large", tip, "--yes", "--timeout", harness.Timeout.String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			mountImages(c, "512M")
			other, work := c.NewRepo("other"), c.NewRepo("large")
			work.Commit("first", "file", "text")
			work.Git("push", "origin", "main")
			for i, node := range trial.Nodes { // The first falls behind, and the last never fills.
				shrink(c, node, int64(56+12*i)<<20)
			}
			// The last pushes are small, so they go to the log, and are folded.
			for _, size := range []int{10 << 20, 480 << 10} {
				for pushed := 0; size < 1<<20 || pushed < 40<<20; pushed += size {
					noise := make([]byte, size)
					_, _ = rand.Read(noise)
					work.Commit("junk", "noise", string(noise))
					if _, err := work.Try(nil, "push", "origin", "main:junk"); err != nil {
						require.Regexp(t, trial.NoQuorum, err.Error())
						break
					}
				}
			}
			for _, node := range trial.Nodes {
				free, reserve := spaceOf(c, node)
				require.Greater(t, free, reserve-2<<20, node)
			}

			free(c)
			c.AwaitHealth()
			c.Stop("node3")
			other.Commit("after", "file", "text")
			other.Git("push", "origin", "main")
			c.Up()
			c.AwaitHealth()
			c.Quorate("verify")
		})
	}
}

func TestAPruneFreesAFullDiskThatHasMissedMoreReferencesThanFit(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "512M")
	work, noise := c.NewRepo("large"), make([]byte, 64<<20)
	tip := work.Commit("first", "file", "text").String()
	work.Git("push", "origin", "main")
	_, _ = rand.Read(noise)
	junk := work.Commit("junk", "noise", string(noise)).String()
	work.Git("push", "origin", "main:junk")
	c.Converge("large")
	c.Stop("node1")
	_, reserve := spaceOf(c, "node1")
	shrink(c, "node1", 10<<20-reserve)

	work.Git("push", "origin", ":junk")
	for page := range 12 { // They take twice the room that is left.
		var tags []types.Update
		for i := range 2000 {
			tags = append(tags, types.Update{Ref: fmt.Sprintf("refs/tags/%0200d/%0200d", page, i), New: &tip})
		}
		_, err := c.API.UpdateRefs(t.Context(), "large", "", tags...)
		require.NoError(t, err)
	}
	c.Try("repo", "erase", "large", junk, "--yes", "--timeout", "1s") // It prunes, and gives up waiting for node1.
	c.Start("node1")
	c.Quorate("repo", "erase", "large", junk, "--yes", "--timeout", harness.Timeout.String())
	c.AwaitHealth()
	c.Quorate("verify")
}

func TestAFullDiskThatIsBehindStillPurges(t *testing.T) {
	c := trial.New(t)
	mountImages(c, "512M")
	pushNoise(c, "large")
	shrink(c, "node1", -1<<20)
	// These bring no pack, whose loss would send the replica to a snapshot anyway.
	tip, branches := c.Git.Git("ls-remote", c.Remote(0, "large"), "main")[:40], 0
	harness.Eventually(t, func() error {
		branches++
		_, err := c.API.UpdateRefs(t.Context(), "large", "", types.Update{Ref: fmt.Sprint("refs/heads/", branches), New: &tip})
		if err == nil && c.Count("quorate_replica_failures_total", "node1") == 0 {
			return errors.New("node1 has not noticed that it is full")
		}
		return err
	})
	c.AwaitReplica("large", "node1", types.Stale)
	c.Quorate("repo", "purge", "large", "--yes")
	harness.Eventually(t, func() error {
		if free, reserve := spaceOf(c, "node1"); free < reserve {
			return fmt.Errorf("%d bytes are free", free)
		}
		return nil
	})
	c.AwaitHealth()
}
