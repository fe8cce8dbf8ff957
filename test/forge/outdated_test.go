package forge_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestExportOfAReplicaThatIsBehindFailsWithNoCluster(t *testing.T) {
	t.Parallel()
	c := withReplicaBehind(t)
	c.Stop("node2", "node3")
	data, alone := c.Process("node1").Data, filepath.Join(t.TempDir(), "copy")
	harness.Run(t, nil, "export", "--data", data, "app", t.TempDir()).Fails(t, "is behind")
	harness.Run(t, nil, "export", "--data", data, "other", t.TempDir()).OK(t)

	require.NoError(t, os.CopyFS(alone, os.DirFS(data)))
	// A lone copy has the same bytes as if the push had never come, so it can only say what it does not know.
	out := t.TempDir()
	result := harness.Run(t, nil, "export", "--json", "--data", alone, "app", out)
	require.Equal(t, 3, result.Code)
	require.Contains(t, result.Stdout, `"confirmed": false`)
	require.FileExists(t, filepath.Join(out, "HEAD"))
	harness.Run(t, nil, "export", "--unconfirmed", "--data", alone, "app", t.TempDir()).OK(t)
	require.Equal(t, 1, harness.Run(t, nil, "export", "--unconfirmed", "--data", data, "app", t.TempDir()).Code)
	require.Contains(t, result.Stderr, "Not confirmed as current: no cluster is known")
}
