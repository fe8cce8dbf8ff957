// Package forge_test checks what a forge and its operator rely on besides pushes and reads.
package forge_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// configure adds keys to a table in the files of processes, and restarts them.
func configure(t *testing.T, c *harness.Cluster, table, keys string, names ...string) {
	for _, name := range names {
		path := filepath.Join(c.Dir, "config", name, "config.toml")
		old, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(old), table, table+"\n"+keys, 1)), 0o600))
	}
	c.Stop(names...)
	c.Up()
}

// noise returns text that does not compress.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// listing returns the references of a repository, and where HEAD points.
func listing(work *gittest.Repo, remote string) string {
	return work.Git("ls-remote", "--symref", remote)
}
