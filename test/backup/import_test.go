package backup_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAnEmptySourceKeepsItsObjectFormat(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		c.Quorate("import", format.String(), "file://"+gittest.New(t, format).Dir)
		require.Equal(t, format.String(), c.Show(format.String()).ObjectFormat)
	}
}

func TestARefusedPurgeLeavesTheStage(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	work, api := c.NewRepo("app"), c.REST(c.Token, 0)
	stage, err := c.API.OpenStage(t.Context(), "app", types.StageRequest{ObjectFormat: "sha1", Source: "test"})
	require.NoError(t, err)
	api.Call("POST repos/app/-/purge", "", "If-Match", `"12"`).Is(http.StatusPreconditionFailed)
	work.Git("ls-remote", c.Remote(0, stage.Name))
	api.Call("POST repos/app/-/purge", "", "If-Match", fmt.Sprintf(`"%d"`, c.Show("app").Generation)).Is(http.StatusNoContent)
	_, err = work.Try(nil, "ls-remote", c.Remote(0, stage.Name))
	require.ErrorContains(t, err, "not found")
}
