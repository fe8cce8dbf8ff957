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

// The release branch's commits are older than a page of the log, so only the merge leads to them.
func TestFromDoesNotBringAMergedBranchAgain(t *testing.T) {
	c := harness.Start(t)
	work := c.NewRepo("app")
	root := work.Commit("first").String()
	work.Git("checkout", "-b", "release")
	release := work.Commit("bulk", "bulk", noise(2<<20)).String()
	const commit = "commit refs/heads/%s\ncommitter A <a@example.com> %d +0000\ndata 0\n"
	onMain := fmt.Sprintf(commit, "main", 2000000000)
	work.Pipe(fmt.Appendf(nil, "%sfrom %s\n%s", onMain, root, strings.Repeat(onMain, 600)), "fast-import", "--quiet")
	work.Git("push", "origin", "main", "release")
	c.Quorate("repo", "fork", "app", "app~ada")

	work.Pipe(fmt.Appendf(nil, commit+"from %s\n", "fix", 1000000000, release), "fast-import", "--quiet")
	for i, merged := range []string{"release", "fix"} { // The target has the first, and only the parent of the second.
		work.Pipe(fmt.Appendf(nil, commit+"from %s\nmerge %s\n", "with-"+merged, 2000000001, work.ID("main"), work.ID(merged)), "fast-import", "--quiet")
		work.Git("push", c.Remote(0, "app~ada"), "with-"+merged)
		target := fmt.Sprint("app~target", i)
		c.Quorate("repo", "fork", "app", target)
		c.Quorate("repo", "settings", target, "--quota", "1MiB")
		tip := work.ID("with-" + merged).String()
		assert.Empty(t, c.Try("repo", "update", target, "refs/pull/1/head", "--from", "app~ada", "--old", "", "--new", tip).Stderr, merged)
		assert.Contains(t, work.Git("ls-remote", c.Remote(0, target), "refs/pull/1/head"), tip, merged)
	}
}
