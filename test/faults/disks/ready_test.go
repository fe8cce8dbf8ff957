package disks_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

func awaitReadyz(c *trial.Trial, status int) {
	harness.Eventually(c.T, func() error {
		request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, c.URLs[0]+"/readyz", nil)
		require.NoError(c.T, err)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if answer.StatusCode != status {
			err = fmt.Errorf("/readyz answers %s", answer.Status)
		}
		return errors.Join(err, answer.Body.Close())
	})
}

// awaitCannotServe goes past the moment in which the gateway has yet to hear from the nodes.
func awaitCannotServe(c *trial.Trial) {
	harness.Eventually(c.T, func() error {
		if err := c.API.Ready(c.T.Context()); !strings.Contains(fmt.Sprint(err), types.NodesCannotServe) {
			return fmt.Errorf("/readyz?all says: %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	awaitReadyz(c, http.StatusServiceUnavailable)
}

func TestAGatewayIsNotReadyWhileItsGroupsWait(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("repo")
	c.AwaitHealth()
	c.Pause(trial.Nodes...)
	c.Kill(trial.Nodes...)
	restart(c, "node1", "node3")
	awaitProblem(c, "restarted nodes that wait for node2")
	awaitLog(c, "node1", "msg=serving")
	awaitLog(c, "node3", "msg=serving")
	work.Commit("A")
	_, err := work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "no quorum")
	awaitCannotServe(c)

	restart(c, "node2")
	awaitReadyz(c, http.StatusOK)
	harness.Eventually(t, func() error { return c.API.Ready(t.Context()) })
}

func TestAGatewayIsNotReadyWhileItsGroupsAreClosed(t *testing.T) {
	c := trial.New(t)
	c.AwaitHealth()
	c.Kill("node1", "node2")
	c.ReplaceDisk("node1", t.TempDir())
	c.ReplaceDisk("node2", t.TempDir())
	require.Contains(t, c.TryUp().Stderr, "refuses some pushes")
	awaitCannotServe(c)
}
