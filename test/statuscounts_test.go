package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func TestStatusCountsTheCommandsOfGit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--nodes=1", "--replicas=1")
	work := c.NewRepo("app")
	work.Commit("first")
	work.Git("push", "origin", "main")
	work.Git("fetch", "origin") // It brings nothing new.
	work.Git("clone", c.Remote(0, "app"), t.TempDir())
	var traffic types.Traffic
	harness.Eventually(t, func() error { // The clone comes last, so its count has all the others.
		status, err := c.API.GetStatus(t.Context())
		for _, p := range status.Processes {
			if traffic = p.Traffic; traffic.Fetches > 0 {
				return nil
			}
		}
		return errors.Join(err, errors.New("the gateway has reported no fetch"))
	})
	var broken error
	if traffic.Fetches != 2 {
		broken = fmt.Errorf("two fetches count as %d, and one push as %d", traffic.Fetches, traffic.Pushes)
	}
	knownissue.Expect(t, "status-page-miscounts-traffic", "two fetches count as 1", broken)
}

func TestARepositoryThatLostEveryCopyIsCountedAndItsClientsAreTold(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--nodes=1", "--replicas=1")
	work := c.NewRepo("app")
	awaitStatus := func(wanted func(types.Status) bool) (status types.Status) {
		harness.Eventually(t, func() (err error) {
			if status, err = c.API.GetStatus(t.Context()); err == nil && (status.Repositories == nil || !wanted(status)) {
				err = fmt.Errorf("still %+v", status)
			}
			return err
		})
		return status
	}
	awaitStatus(func(s types.Status) bool { return s.Repositories.Total == 1 })
	c.Kill("node1")
	require.NoError(t, os.RemoveAll(c.Process("node1").Data))
	require.NoError(t, os.Mkdir(c.Process("node1").Data, 0o700))
	c.Start("node1")
	status := awaitStatus(func(s types.Status) bool {
		return s.Groups.Closed == s.Groups.Total && s.Repositories.UncountedGroups > 0
	})

	var forgotten, misled error
	if counts := status.Repositories; counts.Unavailable != 1 {
		forgotten = fmt.Errorf("%d of %d are unavailable", counts.Unavailable, counts.Total)
	}
	knownissue.Expect(t, "status-forgets-lost-repositories", "0 of 0", forgotten)
	_, err := work.Try(nil, "ls-remote", "origin")
	require.Error(t, err)
	if strings.Contains(err.Error(), "try again") {
		misled = err
	}
	knownissue.Expect(t, "closed-group-says-try-again", "try again", misled)
}
