package lfs_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestAKeyedPullRequestGetsItsFirstAnswerWhateverStopsItNow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("team/app")
	c.Quorate("repo", "fork", "team/app", "team/fork")
	c.LFS(c.Token, 0, "team/fork").Upload("art")
	tip := work.Commit("add", "a.bin", harness.LFSPointer("art")).String()
	work.Git("push", c.Remote(0, "team/fork"), "main")
	forge := c.REST(strings.TrimSpace(c.Quorate("token", "create", "--repo=team/*", "--scope=write", "--subject=forge")), 0)
	bring := func(key string) harness.Answer {
		request := `{"from": "team/fork", "updates": [{"ref": "refs/pull/1/head", "new": "` + tip + `"}]}`
		return forge.Call("POST repos/team/app/-/refs", request, "Idempotency-Key", key)
	}
	first := bring("one").Is(http.StatusOK).Body

	c.Quorate("repo", "settings", "team/app", "--blocked")
	bring("two").Is(http.StatusForbidden, "blocked")
	require.Equal(t, first, bring("one").Is(http.StatusOK).Body)

	c.Quorate("repo", "settings", "team/app", "--no-blocked")
	c.Quorate("repo", "update", "team/app", "refs/pull/1/head", "--old", tip, "--new", strings.Repeat("0", len(tip)))
	c.Quorate("repo", "prune", "team/app", "--yes")
	c.Quorate("repo", "settings", "team/app", "--read-only")
	require.Equal(t, first, bring("one").Is(http.StatusOK).Body)

	c.Quorate("repo", "rename", "team/fork", "other/fork")
	require.Equal(t, first, bring("one").Is(http.StatusOK).Body)
}
