package upgrade_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/node"
	"quorate/test/harness"
)

func TestRegionsSwitchAtEveryStepOfAnUpgrade(t *testing.T) {
	t.Parallel()
	withEachRelease(t, func(t *testing.T, r earlierBuild) {
		old, processes := r.command(t, "quorate"), append(processesOn("1"), "gateway2")
		start := func(flags ...string) *harness.Cluster {
			c := harness.Prepare(t)
			flags = append(flags, "--dir", c.Dir, fmt.Sprint("--port=", c.Port), "--nodes=1", "--replicas=1", "--controls=1", "--groups=4")
			out, err := exec.Command(old, append([]string{"up", "--detach"}, flags...)...).CombinedOutput()
			require.NoError(t, err, "%s", out)
			c.Up() // It only reads what runs.
			t.Cleanup(func() {
				c.Kill(slices.DeleteFunc(slices.Clone(processes), func(name string) bool { return c.PID(name) == 0 })...)
			})
			return c
		}
		east := start()
		west, work := start("--follow", east.Dir), gittest.New(t, git.SHA1)
		east.Quorate("repo", "create", "app")
		// requireOneHistory pushes through each gateway, and reads each push at the other region.
		requireOneHistory := func() {
			t.Helper()
			for _, pair := range [][2]*harness.Cluster{{east, west}, {west, east}} {
				pair[0].Quorate("status", "--wait", harness.Timeout.String())
				pair[1].Quorate("status", "--wait", harness.Timeout.String())
				for gateway := range 2 {
					tip := work.Commit("next", "file", work.Git("rev-list", "--all", "--count"))
					work.Git("push", pair[0].Remote(gateway, "app"), "main")
					require.Contains(t, work.Git("ls-remote", pair[1].Remote(gateway, "app")), tip.String())
				}
			}
		}
		switchTo := func(c *harness.Cluster) {
			t.Helper()
			promote(t, c)
			requireOneHistory()
		}
		upgrade := func(c *harness.Cluster, names ...string) {
			c.Kill(names...)
			c.Up()
			c.Quorate("status", "--wait", harness.Timeout.String())
		}
		finalize := func(c *harness.Cluster) {
			harness.Eventually(t, func() error { _, err := c.API.FinalizeUpgrade(t.Context()); return err })
		}
		recordOf := func(c *harness.Cluster) string {
			view, err := node.LastView(c.Process("node1").Data)
			require.NoError(t, err)
			return string(view.TableRow(clustermap.RegionTable, clustermap.RegionRow).GetValue())
		}

		upgrade(west, "gateway1")
		switchTo(west)
		upgrade(west, processes...)
		finalize(west)
		switchTo(east)
		switchTo(west)

		west.Kill("gateway1", "gateway2")
		east.Quorate("promote", "--accept-loss")
		west.Up()
		requireOneHistory()

		upgrade(east, "gateway1")
		switchTo(west)
		switchTo(east)
		upgrade(east, processes...)
		finalize(east)
		switchTo(west)
		switchTo(east)
		harness.Eventually(t, func() error {
			if record := recordOf(east); !strings.Contains(record, "ancestry") {
				return fmt.Errorf("the record has no ancestry: %s", record)
			}
			return nil
		})
		require.Empty(t, east.Quorate("regions", "unsent")+west.Quorate("regions", "unsent"))
	})
}
