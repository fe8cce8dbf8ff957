package forge_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestNoCommitOrMergeReplacesAnAnnotatedTag(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, api := c.NewRepo("app"), c.REST(c.Token, 0)
	first := work.Commit("first", "a", "1")
	second := work.Commit("second", "a", "2")
	work.Git("tag", "--message=notes", "annotated")
	work.Git("tag", "light")
	work.Git("push", "--tags", "origin", "main")
	tag, before := work.Git("rev-parse", "annotated"), c.Quorate("repo", "refs", "app")

	const author = `"author":{"name":"Ada","email":"ada@example.com"}`
	merge := func(name string, old any, dryRun bool) harness.Answer {
		return api.Call("POST repos/app/-/merge", fmt.Sprintf(`{"branch":"refs/tags/%s","old":"%s","source":"%s","dry_run":%t,%s}`, name, old, first, dryRun, author))
	}
	for _, dryRun := range []bool{true, false} {
		merge("annotated", tag, dryRun).Is(http.StatusBadRequest, "annotated tag")
		merge("light", second, dryRun).Is(http.StatusOK, `"up_to_date":true`)
	}
	api.Call("POST repos/app/-/commits", fmt.Sprintf(`{"branch":"refs/tags/annotated","old":"%s","message":"m","changes":[{"path":"b","content":"1"}],%s}`, tag, author)).
		Is(http.StatusBadRequest, "annotated tag")
	require.Equal(t, before, c.Quorate("repo", "refs", "app"))
}
