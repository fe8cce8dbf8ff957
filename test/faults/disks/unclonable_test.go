package disks_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/faults/trial"
)

// beforePacking has every node's Git run a script before each pack for a reader.
func beforePacking(c *trial.Trial, script string) {
	wrapGit(c, fmt.Sprintf(`case $* in *pack-objects*--stdout*) %s;; esac`, script))
}

const outOfMemory = "echo 'fatal: Out of memory, strdup failed' >&2; exit 128"

// setLeastBudget takes effect when the nodes next start.
func setLeastBudget(c *trial.Trial) {
	for _, node := range trial.Nodes {
		path := filepath.Join(c.Dir, "config", node, "config.toml")
		settings, err := os.ReadFile(path)
		require.NoError(c.T, err)
		require.NoError(c.T, os.WriteFile(path, append([]byte("memory_bytes = \"128MiB\"\n"), settings...), 0o600))
	}
}

func tryClone(c *trial.Trial, repo string) error {
	_, err := c.Git.Try(nil, "-c", "transfer.fsckObjects", "clone", "--bare", byGit, c.Remote(0, repo), filepath.Join(c.T.TempDir(), "clone"))
	return err
}

func TestContentsThatNoNodesGitCanPackAreCloned(t *testing.T) {
	for name, script := range map[string]string{
		"too costly": outOfMemory, "refused": "echo 'fatal: a newer rule forbids this tree' >&2; exit 128", "killed": "kill -KILL $$",
	} {
		t.Run(name, func(t *testing.T) {
			c := trial.New(t)
			pushNoise(c, "app")
			beforePacking(c, script)
			require.NoError(t, tryClone(c, "app"))
			c.AwaitHealth()
		})
	}
}

func TestAnyNumberOfObjectsIsClonedWithoutGit(t *testing.T) {
	c := trial.New(t)
	work := c.NewRepo("app")
	script := bytes.NewBufferString("commit refs/heads/main\ncommitter a <a@example.com> 1 +0000\ndata 0\n")
	for i := range 45_000 {
		fmt.Fprintf(script, "M 100644 inline %d/%d\ndata 6\n%06d\n", i/200, i, i)
	}
	work.Pipe(script.Bytes(), "fast-import", "--quiet")
	work.Git("push", "origin", "main")
	c.Converge("app")
	setLeastBudget(c)
	beforePacking(c, outOfMemory)
	require.NoError(t, tryClone(c, "app"))
}

func TestGitStaysWithinItsNodesBudget(t *testing.T) {
	c := trial.New(t)
	pushNoise(c, "app")
	setLeastBudget(c)
	// It holds more than the budget, and would never end by itself.
	began := filepath.Join(t.TempDir(), "began")
	beforePacking(c, fmt.Sprintf(`touch '%s'; held=$(head -c 150000000 /dev/zero | tr '\0' x); sleep 3600`, began))
	require.NoError(t, tryClone(c, "app"))
	require.FileExists(t, began)
	c.AwaitHealth()
}
