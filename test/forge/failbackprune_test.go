package forge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
