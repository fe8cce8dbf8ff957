package forge_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestARepositorysFeedOutlastsAnUndeleteAndNoPurge(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, admin := c.NewRepo("app"), c.REST(c.Token, 0)
	read := func(after uint64) types.EventPage {
		return harness.Decode[types.EventPage](admin.Call(fmt.Sprint("GET repos/app/-/events?all=true&limit=1&after=", after), "").Is(http.StatusOK))
	}
	work.Commit("of the predecessor")
	work.Git("push", "origin", "main:purged")
	predecessor := read(0).Position
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "create", "app")
	for _, branch := range []string{"one", "two"} {
		work.Git("push", "origin", "main:"+branch)
		c.Quorate("repo", "delete", "app")
		c.Quorate("repo", "undelete", "app")
	}

	var seen []string
	for page := (types.EventPage{Position: 1}); page.Next < page.Position; {
		page = read(page.Next)
		for _, e := range page.Events {
			seen = append(seen, e.Op)
			for _, u := range e.Updates {
				seen = append(seen, u.Ref)
			}
		}
	}
	require.Equal(t, []string{"create", "push", "refs/heads/one", "delete", "undelete", "push", "refs/heads/two", "delete", "undelete"}, seen)
	admin.Call(fmt.Sprint("GET repos/app/-/events?after=", predecessor), "").Is(http.StatusGone)
}
