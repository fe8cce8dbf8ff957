package forge_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestARepositoryThatIsDamagedOnEveryReplicaCanBePurged(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("large", "large", noise(900<<10))
	work.Git("push", "origin", "main")
	c.Converge("app")
	const packFiles = "node*/packs/*/*.pack"
	packs, err := filepath.Glob(filepath.Join(c.Dir, packFiles))
	require.NoError(t, err)
	require.Len(t, packs, 3)
	for _, path := range packs {
		require.NoError(t, os.Truncate(path, 100<<10))
	}
	harness.Eventually(t, func() error {
		c.Try("verify", "app")
		if replicas := c.Show("app").Replicas; slices.ContainsFunc(replicas, func(r types.Replica) bool { return r.State != types.Stale }) {
			return fmt.Errorf("not all have diverged: %+v", replicas)
		}
		return nil
	})

	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "erase", "app", work.ID("HEAD:large").String(), "--yes")
	packs, err = filepath.Glob(filepath.Join(c.Dir, packFiles))
	require.NoError(t, err)
	require.Empty(t, packs)

	c.Quorate("repo", "create", "app")
	_, err = work.Try(nil, "push", "origin", "main")
	require.ErrorContains(t, err, "was erased from this repository")
	clean := c.NewRepo("app")
	clean.Commit("another", "large", noise(901<<10))
	clean.Git("push", "origin", "main")
	c.Converge("app")
	c.Quorate("verify", "app")
}

func TestARepositoryWhoseLastPushIsLostCanBePurged(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--trust-disks") // Or node1 would wait for node3, the only witness of its last write.
	work := c.NewRepo("app")
	c.Converge("app")
	c.Stop("node2")
	work.Commit("large", "large", noise(900<<10))
	work.Git("push", "origin", "main")
	harness.Eventually(t, func() error {
		if packs, _ := filepath.Glob(filepath.Join(c.Dir, "node1/packs/*/*.pack")); len(packs) == 0 {
			return errors.New("node1 has not published the push")
		}
		return nil
	})
	c.Stop("node1", "node3")
	for _, pattern := range []string{"node1/packs/*/*.pack", "node1/staged/*"} {
		paths, err := filepath.Glob(filepath.Join(c.Dir, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	c.Start("node1", "node2")
	harness.Eventually(t, func() error { // Node1 first gives node3 ten seconds.
		_, err := c.API.Create(t.Context(), "other", types.CreateRequest{})
		return err
	})

	// Node 2 is needed for a majority, and nobody can give it the push.
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "create", "app")
	work.Git("push", "origin", "main")
	c.Start("node3")
	c.Converge("app")
	c.Quorate("verify", "app")
}
