package forge_test

import (
	"testing"

	"quorate/internal/dev/knownissue"
	"quorate/test/harness"
)

func TestALandingThatIsSentAgainAfterAPruneIsNotRefusedForTheQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	base := work.Commit("base").String()
	work.Commit("theirs", "theirs", "1")
	work.Git("push", "origin", "HEAD:refs/heads/main")
	c.Quorate("repo", "settings", "app", "--quota", "5MiB", "--landing")
	work.Git("checkout", "--quiet", "--detach", base)
	work.Commit("mine", "mine", noise(3<<20))
	work.Git("push", "origin", "HEAD:refs/land/main")
	c.Converge("app")
	c.Quorate("repo", "prune", "app", "--yes")
	c.Converge("app")
	_, err := work.Try(nil, "push", "origin", "HEAD:refs/land/main")
	knownissue.Expect(t, "resent-landing-over-quota-after-prune", "over quota", err)
}
