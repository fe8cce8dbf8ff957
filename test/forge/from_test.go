package forge_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"quorate/test/harness"
)

// The quota shows how much an update brings.
func TestFromBringsOnlyWhatTheTargetLacks(t *testing.T) {
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("first")
	work.Git("push", "origin", "main")
	work.Git("checkout", "-b", "release")
	base := work.Commit("bulk", "bulk", noise(2<<20)).String()
	work.Git("push", "origin", "release")
	for fork, quota := range map[string]string{"app~behind": "1MiB", "app~other": "1MiB", "app~full": "1B"} {
		c.Quorate("repo", "fork", "app", fork)
		c.Quorate("repo", "settings", fork, "--quota", quota)
	}
	const commit = "commit refs/heads/release\ncommitter A <a@example.com> 2000000000 +0000\ndata 0\n"
	work.Pipe(fmt.Appendf(nil, "%sfrom %s\n%s", commit, base, strings.Repeat(commit, 600)), "fast-import", "--quiet")
	work.Git("push", "origin", "release")
	tip := work.ID("release").String()

	for _, u := range []struct{ fork, ref, old, next string }{
		{"app~behind", "refs/heads/release", base, tip},
		{"app~other", "refs/pull/1/head", "", tip},
		{"app~full", "refs/pull/1/head", "", base},
	} {
		assert.Empty(t, c.Try("repo", "update", u.fork, u.ref, "--from", "app", "--old", u.old, "--new", u.next).Stderr, u.fork)
		assert.Contains(t, work.Git("ls-remote", c.Remote(0, u.fork), u.ref), u.next, u.fork)
	}
}
