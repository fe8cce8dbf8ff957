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

func TestAnAdminResumesLandingsThatAReleaseStopped(t *testing.T) {
	t.Parallel()
	c, r := start(t, "testdata/future/5331d214.tar.xz")
	work, backup := gittest.New(t, git.SHA1), t.TempDir()
	work.Git("pull", "--quiet", c.Remote(0, "app"), "main")
	work.Git("fetch", "--quiet", filepath.Join(r.dir, "future.bundle"), "future:future")
	work.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", time.Now().Add(time.Hour).Unix())}
	work.Commit("new", "file", "1")
	land := func(c *harness.Cluster, commit string) error {
		_, err := work.Try(nil, "push", c.Remote(0, "app"), commit+":refs/land/main")
		return err
	}
	require.ErrorContains(t, land(c, "HEAD"), "quorate repo resume-landings")
	c.Quorate("backup", backup)

	c.Try("repo", "resume-landings", "app").Fails(t, "--yes")
	c.Try("repo", "resume-landings", "other", "--yes").Fails(t, "no such repository")
	c.Quorate("repo", "resume-landings", "app", "--yes")
	c.Quorate("backup", backup)
	restored := harness.Start(t, "--gateways=1")
	restored.Quorate("restore", backup)
	for _, c := range []*harness.Cluster{c, restored} {
		require.ErrorContains(t, land(c, "future"), "was forced off")
		require.NoError(t, land(c, "HEAD"))
		c.Quorate("verify")
	}
}
