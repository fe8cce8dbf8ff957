package disks_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/test/harness"
)

const packsBegun = "quorate_bulk_upload_packs_total"

// byGit is a filter that leaves out nothing, and that only stock Git knows. So a node runs Git for the pack.
const byGit = "--filter=tree:99"

// wrapGit restarts the nodes with a shell script in place of Git, in which $git is the real one.
func wrapGit(c *trial.Trial, script string) {
	stock, err := exec.LookPath("git")
	require.NoError(c.T, err)
	bin := c.T.TempDir()
	require.NoError(c.T, os.WriteFile(filepath.Join(bin, "git"), fmt.Appendf(nil, "#!/bin/sh\ngit='%s'\n%s\nexec \"$git\" \"$@\"\n", stock, script), 0o700))
	c.Stop(trial.Nodes...)
	harness.Run(c.T, []string{"PATH=" + bin + ":" + os.Getenv("PATH")}, "up", "--detach", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)).OK(c.T)
	c.Up()
	c.AwaitHealth()
}

// pushNoise makes a repository whose pack is too large for a message.
func pushNoise(c *trial.Trial, repo string) {
	work, noise := c.NewRepo(repo), make([]byte, 4<<20)
	_, _ = rand.Read(noise)
	work.Commit("large", "noise", string(noise))
	work.Git("push", "origin", "main")
	c.Converge(repo)
}

func TestACloneOutlivesTheNodeThatServesIt(t *testing.T) {
	for name, fault := range map[string]func(*trial.Trial, ...string){"killed": (*trial.Trial).Kill, "paused": (*trial.Trial).Pause, "stopped": (*trial.Trial).Stop} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			pushNoise(c, "app")
			// The first pack stops halfway, for as long as that file is there. The folder stays, so that no later pack stops.
			held := filepath.Join(t.TempDir(), "held")
			halfway := filepath.Join(held, "halfway")
			wrapGit(c, fmt.Sprintf(`case $* in *pack-objects*--stdout*) if mkdir '%s' 2>/dev/null; then
				"$git" "$@" | { head -c 2000000; touch '%s'; while [ -e '%[2]s' ]; do sleep 0.1; done; }; exit 1; fi;; esac`, held, halfway))

			var clones errgroup.Group
			for gateway := range trial.Gateways {
				dir := filepath.Join(t.TempDir(), "clone")
				clones.Go(func() error {
					_, err := c.Git.Try(nil, "-c", "transfer.fsckObjects", "clone", "--bare", byGit, c.Remote(gateway, "app"), dir)
					return err
				})
			}
			require.Eventually(t, func() bool { _, err := os.Stat(halfway); return err == nil }, harness.Timeout, 10*time.Millisecond)
			var serving []string
			for _, node := range trial.Nodes {
				if c.Count(packsBegun, node) > 0 {
					serving = append(serving, node)
				}
			}
			require.NotEmpty(t, serving)
			fault(c, serving[0])
			if len(serving) > 1 { // On a busy machine a node was slow to take up a clone, and the held pack may be another's.
				require.NoError(t, os.Remove(halfway))
			}
			require.NoError(t, clones.Wait())
			if name == "paused" {
				c.Resume(serving[0])
			}
		})
	}
}

func TestACloneStartsNoProcess(t *testing.T) {
	c := trial.New(t)
	pushNoise(c, "app")
	ran := filepath.Join(t.TempDir(), "ran")
	wrapGit(c, fmt.Sprintf(`case $* in *--stdout*|*upload-pack*) echo "$@" >>'%s';; esac`, ran))
	for _, flags := range []string{"", "--filter=blob:none", "--filter=blob:limit=1m", "--depth=1", "--depth=1 --filter=blob:none"} {
		dir := filepath.Join(t.TempDir(), "clone")
		c.Git.Env = []string{"GIT_NO_LAZY_FETCH=0"}
		c.Git.Git(append([]string{"clone", c.Remote(0, "app"), dir}, strings.Fields(flags)...)...)
		require.FileExists(t, filepath.Join(dir, "noise"))
	}
	require.NoFileExists(t, ran)
	c.Git.Git("clone", "--bare", byGit, c.Remote(0, "app"), filepath.Join(t.TempDir(), "whole"))
	require.FileExists(t, ran)
}

// The pack is the node's own. Half of it reaches the gateway before the fault.
func TestACloneOutlivesTheNodeThatPacksItInProcess(t *testing.T) {
	for name, fault := range map[string]func(*trial.Trial, ...string){"killed": (*trial.Trial).Kill, "paused": (*trial.Trial).Pause} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			pushNoise(c, "app")
			stopped := c.Interpose().StopFirstLongAnswer(2 << 20)
			cloned := make(chan error, 1)
			go func() {
				_, err := c.Git.Try(nil, "-c", "transfer.fsckObjects", "clone", "--bare", c.Remote(0, "app"), filepath.Join(t.TempDir(), "clone"))
				cloned <- err
			}()
			select {
			case serving := <-stopped:
				fault(c, serving)
				require.NoError(t, <-cloned)
				if name == "paused" {
					c.Resume(serving)
				}
			case err := <-cloned:
				t.Fatal("the clone ended before its pack was cut off:", err)
			}
		})
	}
}
