package upgrade_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
