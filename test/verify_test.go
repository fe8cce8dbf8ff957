package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestVerifyInBatchesChecksEachRepositoryOnItsOwnNodes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=4")
	const repos = types.MaxVerified + 10
	var creates errgroup.Group
	for i := range repos {
		creates.Go(func() error {
			_, err := c.API.Create(t.Context(), fmt.Sprint("team/p", i), types.CreateRequest{})
			return err
		})
	}
	require.NoError(t, creates.Wait())
	c.Quorate("status", "--wait=60s")
	require.Contains(t, c.Quorate("verify"), fmt.Sprint("checked: ", repos))

	team := c.REST(strings.TrimSpace(c.Quorate("token", "create", "--repo=team/*", "--scope=admin")), 0)
	team.Call("POST verify", `{"names": ["team/p1", "other"]}`).Is(http.StatusForbidden)
	team.Call("POST verify", `{"names": []}`).Is(http.StatusBadRequest)
	failed := harness.Decode[types.Failures](team.Call("POST verify", `{"names": ["team/p1", "team/absent"]}`).Is(http.StatusOK)).Failed
	require.Len(t, failed, 1)
	require.Equal(t, "team/absent", failed[0].Name)

	held := 0
	for i := range repos {
		for _, r := range c.Show(fmt.Sprint("team/p", i)).Replicas {
			if r.Node == "node4" {
				held++
			}
		}
	}
	c.Kill("node4")
	c.Try("verify").Fails(t, fmt.Sprintf("%d of %d repositories failed", held, repos))
}
