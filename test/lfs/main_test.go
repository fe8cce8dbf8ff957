// Package lfs tests Git LFS, and the tables that it rests on, with raw requests. Package clients has the real client.
package lfs

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func token(c *harness.Cluster, subject, scope, repo string) string {
	return c.Quorate("token", "create", "--subject", subject, "--scope", scope, "--repo", repo)
}

// storedFiles returns the paths of the uploaded files in a local cluster's store.
func storedFiles(t testing.TB, c *harness.Cluster) (paths []string) {
	require.NoError(t, filepath.WalkDir(filepath.Join(c.Dir, "lfs"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), "@") {
			return fs.SkipDir
		} else if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
