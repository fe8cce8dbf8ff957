package disks_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
	"quorate/test/faults/trial"
)

// stopPacking has every node's Git end each pack for a reader with those words.
func stopPacking(c *trial.Trial, words string) {
	wrapGit(c, fmt.Sprintf(`case $* in *pack-objects*--stdout*) echo '%s' >&2; exit 128;; esac`, words))
}

func tryClone(c *trial.Trial, repo string) error {
	_, err := c.Git.Try(nil, "-c", "transfer.fsckObjects", "clone", "--bare", c.Remote(0, repo), filepath.Join(c.T.TempDir(), "clone"))
	return err
}

func TestContentsThatNoNodesGitCanPackAreCloned(t *testing.T) {
	for name, words := range map[string]string{"too costly": "fatal: Out of memory, strdup failed", "refused": "fatal: a newer rule forbids this tree"} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			pushNoise(c, "app")
			stopPacking(c, words)
			require.NoError(t, tryClone(c, "app"))
			c.AwaitHealth()
		})
	}
}

func TestAnyNumberOfObjectsIsClonedWithoutGit(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("app")
	script := bytes.NewBufferString("commit refs/heads/main\ncommitter a <a@example.com> 1 +0000\ndata 0\n")
	for i := range 45_000 { // The least budget has room for 41,000.
		fmt.Fprintf(script, "M 100644 inline %d/%d\ndata 6\n%06d\n", i/200, i, i)
	}
	work.Pipe(script.Bytes(), "fast-import", "--quiet")
	work.Git("push", "origin", "main")
	c.Converge("app")
	for _, node := range trial.Nodes {
		path := filepath.Join(c.Dir, "config", node, "config.toml")
		settings, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("memory_bytes = \"128MiB\"\n"), settings...), 0o600))
	}
	stopPacking(c, "fatal: Out of memory, strdup failed")
	knownissue.Expect(t, "large-clone-needs-git", "more time or memory than a node allows", tryClone(c, "app"))
}
