package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestNoLandingIsAcknowledgedWithoutItsChangeDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newSite(t, earlier(t, protocol.RegionsLevel))
	s.Stop("gateway1")
	s.StartWith(harness.Binary, "gateway1")
	s.AwaitHealth()
	s.Quorate("repo", "create", "app", "--landing")
	s.Quorate("repo", "settings", "app", "--landing-strict")
	work, remote := gittest.New(t, git.SHA1), s.Remote(0, "app")
	base := work.Commit("base", "site.yaml", "bucket:\n")
	work.Commit("theirs", "site.yaml", "bucket:\npublic: false\n")
	work.Git("push", remote, "HEAD:refs/heads/main")

	work.Git("reset", "--hard", base.String())
	work.Commit("mine", "site.yaml", "bucket:\n  public: false\n")
	for range 2 {
		_, err := work.Try(nil, "push", remote, "HEAD:refs/land/main")
		require.ErrorContains(t, err, "cannot be proved")
	}

	work.Git("reset", "--hard", base.String())
	work.Commit("another", "other", "1\n")
	for range 2 { // One that has landed still gets its first answer.
		work.Git("push", remote, "HEAD:refs/land/main")
	}
}
