package forge_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestAPruneExpiresOnlyTheStatesOfAStandbyThatPrecedeIt(t *testing.T) {
	t.Parallel()
	f := failover{backups: backups{t, harness.Start(t), harness.Start(t), "app", t.TempDir()}}
	f.work = f.from.NewRepo(f.repo)
	f.push(f.from, "first")
	f.from.Quorate("repo", "prune", f.repo, "--yes")
	f.move(f.from, f.to)
	wanted := f.push(f.to, "wanted")
	f.to.Quorate("backup", f.dir)
	then := "--time=" + time.Now().Format(time.RFC3339Nano)
	f.work.Git("push", "--force", f.to.Remote(0, f.repo), "HEAD~:refs/heads/main")
	f.to.Quorate("backup", f.dir, "--full")
	f.move(f.to, f.from)

	f.save()
	require.Contains(t, f.from.Quorate("repo", "restore", f.repo, then, "--backup", f.dir, "--dry-run"), wanted)

	f.from.Quorate("repo", "prune", f.repo, "--yes")
	f.save()
	f.from.Try("repo", "restore", f.repo, then, "--backup", f.dir, "--dry-run").Fails(t, "the backup no longer has the states")
}

func TestAnotherClustersTombstoneKeepsNoLiveRepositoryOutOfARestore(t *testing.T) {
	t.Parallel()
	f := failover{backups: backups{t, harness.Start(t), harness.Start(t), "app", t.TempDir()}}
	f.work = f.from.NewRepo(f.repo)
	f.push(f.from, "first")
	f.move(f.from, f.to)
	isDeleted := func(name string) bool {
		text, err := os.ReadFile(filepath.Join(f.dir, name+".git", "manifest.json"))
		require.NoError(t, err)
		var manifest types.Summary
		require.NoError(t, json.Unmarshal(text, &manifest))
		return !manifest.Deleted.IsZero()
	}
	f.to.Quorate("repo", "delete", f.repo)
	f.to.Quorate("backup", f.dir)
	require.True(t, isDeleted(f.repo))
	f.from.Quorate("backup", f.dir)
	require.False(t, isDeleted(f.repo), "it is live where the last backup was taken")

	f.from.Quorate("repo", "create", "again")
	f.from.Quorate("repo", "delete", "again")
	f.to.Quorate("repo", "create", "again")
	f.to.Quorate("backup", f.dir)
	f.from.Quorate("backup", f.dir)
	require.False(t, isDeleted("again"), "the tombstone is older than the repository")
}
