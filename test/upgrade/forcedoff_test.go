package upgrade_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAReleasedBackupLetsNoEarlierCommitLand(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, archive string) {
		c, r := harness.Start(t, "--gateways=1"), unpack(t, archive, t.TempDir())
		c.Quorate("restore", filepath.Join(r.dir, "backup"), "team/app")
		work, remote := gittest.New(t, git.SHA1), c.Remote(0, "team/app")
		work.Git("pull", "--quiet", remote, "main")
		work.Commit("from before the backup, so perhaps forced off", "old", "1")
		_, err := work.Try(nil, "push", remote, "HEAD:refs/land/main")
		require.ErrorContains(t, err, "too old to tell")

		work.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", time.Now().AddDate(1, 0, 0).Unix())}
		work.Git("rebase", "--force-rebase", "HEAD~")
		work.Git("push", remote, "HEAD:refs/land/main")
	})
}

// landForcedOff lands the commit that a release forced off a branch before it turned landing on.
func landForcedOff(c *harness.Cluster, r release) error {
	work := gittest.New(r.T, git.SHA1)
	work.Git("pull", "--quiet", filepath.Join(r.dir, "secret.bundle"), "release")
	_, err := work.Try(nil, "push", c.Remote(0, "app"), "HEAD:refs/land/release")
	return err
}

func TestWhatAReleaseForcedOffBeforeLandingWasOnStaysOff(t *testing.T) {
	t.Parallel()
	var broken error
	if err := landForcedOff(start(t, "testdata/forcedoff/5379423.tar.xz")); err == nil {
		broken = errors.New("the commit is back on its branch")
	} else {
		require.ErrorContains(t, err, "forced off")
	}
	knownissue.Expect(t, "forced-off-under-a-release", "is back", broken)
}

func TestTurningLandingOffAndOnKeepsOffWhatAReleaseForcedOff(t *testing.T) {
	t.Parallel()
	c, r := start(t, "testdata/forcedoff/5379423.tar.xz")
	c.Quorate("repo", "settings", "app", "--landing=false")
	c.Quorate("repo", "settings", "app", "--landing")
	require.ErrorContains(t, landForcedOff(c, r), "too old to tell")
}
