package upgrade_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/nodetest"
	"quorate/test/harness"
)

// The backups of these releases do not say what was forced off, so every commit in them is in doubt.
var withoutForcedOff = []string{firstRelease, "7eb7592.tar.xz", "5379423.tar.xz"}

func TestAReleasedBackupLetsNoEarlierCommitLand(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, archive string) {
		c, r := harness.Start(t, "--gateways=1"), unpack(t, archive, t.TempDir())
		c.Quorate("restore", filepath.Join(r.dir, "backup"), "team/app")
		work, remote := gittest.New(t, git.SHA1), c.Remote(0, "team/app")
		work.Git("pull", "--quiet", remote, "main")
		work.Commit("from before the backup, so perhaps forced off", "old", "1")
		_, err := work.Try(nil, "push", remote, "HEAD:refs/land/main")
		if !slices.Contains(withoutForcedOff, filepath.Base(archive)) {
			require.NoError(t, err)
			return
		}
		require.ErrorContains(t, err, "too old to tell")

		work.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", time.Now().AddDate(1, 0, 0).Unix())}
		work.Git("rebase", "--force-rebase", "HEAD~")
		work.Git("push", remote, "HEAD:refs/land/main")
	})
}

// awaitUpgrade returns once a gateway knows that every node has the present rules.
func awaitUpgrade(t *testing.T, c *harness.Cluster, repo string) {
	harness.Eventually(t, func() error {
		page, err := c.API.ListRewinds(t.Context(), repo, types.ListRewindsParams{})
		if err == nil && len(page.Rewinds) == 0 {
			return errors.New("its branches doubt nothing")
		}
		return err
	})
}

func TestWhatAReleaseForcedOffBeforeLandingWasOnStaysOff(t *testing.T) {
	t.Parallel()
	c, r := start(t, "testdata/forcedoff/5379423.tar.xz")
	awaitUpgrade(t, c, "app")
	work := gittest.New(t, git.SHA1)
	work.Git("pull", "--quiet", filepath.Join(r.dir, "secret.bundle"), "release")
	requireRefused := func(remote, branch string) {
		t.Helper()
		_, err := work.Try(nil, "push", remote, "HEAD:refs/land/"+branch)
		require.ErrorContains(t, err, "too old to tell")
	}
	requireRefused(c.Remote(0, "app"), "release")
	work.Commit("too large to travel inline", "large", nodetest.Noise(3<<20))
	requireRefused(c.Remote(0, "app"), "release")
	work.Git("reset", "--hard", "HEAD~")
	// Earlier releases watched the default branch only while it was that, or not at all.
	requireRefused(c.Remote(0, "app"), "main")

	c.Quorate("repo", "fork", "app", "app~f")
	c.Quorate("repo", "settings", "app~f", "--landing")
	requireRefused(c.Remote(0, "app~f"), "main")

	backup, other := t.TempDir(), harness.Start(t, "--gateways=1")
	c.Quorate("backup", backup)
	other.Quorate("restore", backup, "app")
	requireRefused(other.Remote(0, "app"), "release")
	requireRefused(other.Remote(0, "app"), "main")

	c.Quorate("repo", "create", "new")
	c.Quorate("repo", "settings", "new", "--landing")
	work.Git("push", c.Remote(0, "new"), "HEAD~:refs/heads/release")
	work.Git("push", c.Remote(0, "new"), "HEAD:refs/land/release")

	work.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", time.Now().Add(time.Minute).Unix())}
	work.Git("rebase", "--force-rebase", "HEAD~")
	work.Git("push", c.Remote(0, "app"), "HEAD:refs/land/release")
	c.Quorate("verify")
}
