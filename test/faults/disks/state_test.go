//go:build root

package disks_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
	"quorate/test/harness"
)

func TestANodeWhoseStateDiskHangsIsNotCalledHealthy(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("app")
	c.Stop("node1")
	state, image := filepath.Join(c.Dir, "state", "node1"), filepath.Join(t.TempDir(), "image")
	run(c, "mkfs.ext4", "-q", "-d", state, image, "16M")
	run(c, "mount", "-o", "loop", image, state)
	t.Cleanup(func() {
		_ = exec.Command("fsfreeze", "--unfreeze", state).Run() // It fails unless the test left it frozen.
		c.Try("down")
		run(c, "umount", state)
	})
	c.Up()
	c.AwaitHealth()

	run(c, "fsfreeze", "--freeze", state)
	require.Eventually(t, func() bool {
		status, err := c.API.Status(t.Context(), 0)
		return err == nil && !status.Healthy && strings.Contains(fmt.Sprint(status.Problems), "node1")
	}, harness.Timeout, time.Second)
	work.Commit("beside the hung disk")
	work.Git("push", "origin", "main")
	run(c, "fsfreeze", "--unfreeze", state)
	c.AwaitHealth()
}
