package regions_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestABackupGoesByThePrimaryAndKeepsWhatAForcedSwitchLost(t *testing.T) {
	t.Parallel()
	east, dir := start(t, "--gateways=1"), t.TempDir()
	west := follow(t, east, &relay.Link{}, "--gateways=1")
	cache := follow(t, east, &relay.Link{}, "--gateways=1", "--nodes=1", "--replicas=1", "--follow-prefix=ci/")
	work := east.NewRepo("app")
	east.NewRepo("quiet")
	work.Commit("crossed")
	for _, repo := range []string{"app", "quiet"} {
		work.Git("push", east.Remote(0, repo), "main")
	}
	awaitSameList(t, east, west, "")
	west.Stop("gateway1")
	lost := work.Commit("lost")
	work.Git("push", "origin", "main")
	require.Contains(t, cache.Quorate("backup", dir), "Saved: 2.")

	killAll(east)
	killAll(cache)
	west.Start("gateway1")
	awaitGateway(t, west)
	west.Quorate("promote", "--accept-loss")
	result := west.Try("backup", dir, "--full", "--keep=0s")
	result.OK(t)
	require.Contains(t, result.Stderr, "app: the cluster may have lost pushes")
	require.NotContains(t, result.Stderr, "quiet")
	require.Contains(t, savedHeads(t, work, dir), lost.String())
}

func savedHeads(t *testing.T, work *gittest.Repo, dir string) (saved string) {
	bundles, err := filepath.Glob(filepath.Join(dir, "app.git", "*.bundle"))
	require.NoError(t, err)
	for _, file := range bundles {
		saved += work.Git("bundle", "list-heads", file)
	}
	return saved
}

func TestASecondSwitchHidesNoLostPushFromABackup(t *testing.T) {
	t.Parallel()
	east, dir := start(t, "--gateways=1"), t.TempDir()
	west := follow(t, east, &relay.Link{}, "--gateways=1")
	work, whole := east.NewRepo("app"), east.NewRepo("whole")
	push := func(at *harness.Cluster, message string) {
		for repo, from := range map[string]*gittest.Repo{"app": work, "whole": whole} {
			from.Commit(message)
			from.Git("push", at.Remote(0, repo), "main")
		}
	}
	push(east, "crossed")
	awaitSameList(t, east, west, "")
	west.Stop("gateway1")
	lost := work.Commit("lost")
	work.Git("push", "origin", "main")
	east.Quorate("backup", dir)
	east.Stop("gateway1")
	west.Start("gateway1")
	awaitGateway(t, west)
	west.Quorate("promote", "--accept-loss")
	work.Git("reset", "--hard", "HEAD~")
	push(west, "later")
	east.Start("gateway1")
	awaitSameList(t, west, east, "whole")
	east.Quorate("status", "--wait=2m")
	promote(t, east)

	result := east.Try("backup", dir, "--full", "--keep=0s")
	result.OK(t)
	require.Contains(t, savedHeads(t, work, dir), lost.String())
	require.Contains(t, result.Stderr, "app: the cluster may have lost pushes")
	require.NotContains(t, result.Stderr, "whole")

	push(east, "unsaved")
	west.Quorate("status", "--wait=2m")
	promote(t, west)
	result = west.Try("backup", dir)
	result.OK(t)
	require.NotContains(t, result.Stderr, "lost pushes", "a planned switch ends no chain")
}

func TestABackupTakesNoRepositoryForDeletedThatNeverCrossed(t *testing.T) {
	t.Parallel()
	east, dir := start(t, "--gateways=1"), t.TempDir()
	west := follow(t, east, &relay.Link{}, "--gateways=1")
	west.Stop("gateway1")
	east.NewRepo("uncrossed")
	east.Quorate("backup", dir)
	east.Stop("gateway1")
	west.Start("gateway1")
	awaitGateway(t, west)
	west.Quorate("promote", "--accept-loss")
	east.Start("gateway1")
	awaitSameList(t, west, east, "")
	east.Quorate("status", "--wait=2m")
	west.Quorate("status", "--wait=2m")
	east.Quorate("promote")

	east.NewRepo("purged")
	east.Quorate("backup", dir)
	east.Quorate("repo", "purge", "purged", "--yes")
	requireKept := func(primary *harness.Cluster) {
		primary.Quorate("backup", dir)
		result := primary.Try("restore", dir, "--force", "--dry-run")
		require.Contains(t, result.OK(t), "Would restore: 1.")
		require.Contains(t, result.Stderr, "uncrossed: would create it")

		folder, away := filepath.Join(dir, "uncrossed.git"), filepath.Join(t.TempDir(), "away")
		require.NoError(t, os.Rename(folder, away))
		require.Contains(t, primary.Try("restore", dir, "--force", "--dry-run").Stderr, "uncrossed: the backup lists it, but has none of its files")
		require.NoError(t, os.Rename(away, folder))
	}
	requireKept(east)
	west.Quorate("status", "--wait=2m")
	promote(t, west)
	requireKept(west)
	west.Quorate("restore", dir, "uncrossed")
}

func TestNoBackupPassesOverAnUnsentFork(t *testing.T) {
	t.Parallel()
	east, followed, nightly := start(t, "--gateways=1"), t.TempDir(), t.TempDir()
	west := follow(t, east, &relay.Link{}, "--gateways=1")
	work := east.NewRepo("app")
	awaitSameList(t, east, west, "")
	west.Stop("gateway1")
	work.Commit("lost")
	work.Git("push", "origin", "main")
	following := harness.Command(t.Context(), "backup", followed, "--follow", "--dir", east.Dir)
	require.NoError(t, following.Start())
	t.Cleanup(func() { _ = following.Wait() }) // The test's end kills it.
	awaitSaved := func(repo string) {
		require.Eventually(t, func() bool {
			saved, _ := filepath.Glob(filepath.Join(followed, repo+".git", "manifest.json"))
			return len(saved) > 0
		}, harness.Timeout, 50*time.Millisecond, repo)
	}
	awaitSaved("app")
	east.Stop("gateway1")
	west.Start("gateway1")
	awaitGateway(t, west)
	west.Quorate("promote", "--accept-loss")
	east.Start("gateway1")
	awaitSaved("app~unsent@*")

	east.Quorate("status", "--wait=2m")
	promote(t, east)
	west.Try("backup", nightly).Fails(t, "only the primary's region has these unsent pushes")
	east.Quorate("backup", nightly)
	west.Quorate("backup", nightly)

	folders, _ := filepath.Glob(filepath.Join(nightly, "app~unsent@*.git"))
	require.Len(t, folders, 1)
	east.Quorate("repo", "purge", "--yes", strings.TrimSuffix(filepath.Base(folders[0]), ".git"))
	west.Quorate("backup", nightly)
	manifest, err := os.ReadFile(filepath.Join(folders[0], "manifest.json"))
	require.NoError(t, err)
	require.Contains(t, string(manifest), `"deleted":`, "a restore of everything would bring it back")
}

func awaitGateway(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, func() error {
		_, err := c.API.GetStatus(t.Context())
		return err
	})
}
