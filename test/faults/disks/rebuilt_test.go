package disks_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
	"quorate/test/harness"
)

func TestARestartBesideARebuiltControlDoesWithoutADeadMember(t *testing.T) {
	controls := []string{"control1", "control2", "control3"}
	c := trial.New(t, "--controls=3")
	work := c.NewRepo("repo")
	c.AwaitHealth()
	c.Kill("node3")
	c.AwaitAbsence("node3", "node1", "node2")
	c.Kill(controls...)
	for _, name := range controls {
		require.NoError(t, os.RemoveAll(c.Process(name).Data))
	}
	c.Start(controls...)
	harness.Eventually(t, func() error {
		status, err := c.API.Status(t.Context(), 0)
		if err == nil && !strings.Contains(fmt.Sprint(status.Problems), "it has not heard from node3") {
			return fmt.Errorf("control has yet to hear from the others: %v", status.Problems)
		}
		return err
	})
	c.Stop("node1")
	restart(c, "node1")

	work.Commit("after the restart")
	eventuallyPush(t, work)
	awaitProblem(c, "it has not heard from node3")
}
