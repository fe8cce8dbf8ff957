package upgrade_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestPositionsThatAReleaseWorkedOutKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	c, r := start(t, "testdata/reopened/29f95cc.tar.xz")
	admin := c.REST(c.Token, 0)
	eventsAfter := func(repo string, cursor uint64) []types.Event {
		return harness.Decode[types.EventPage](admin.Call(fmt.Sprintf("GET repos/%s/-/events?all=true&after=%d", repo, cursor), "").Is(http.StatusOK)).Events
	}

	// Nothing has read the repositories yet.
	resets, cursor := map[string]uint64{}, read[types.FeedPage](r, "feed.json").Cursor
	harness.Eventually(t, func() error {
		page := harness.Decode[types.FeedPage](admin.Call("GET events?wait=1&cursor="+cursor, "").Is(http.StatusOK))
		for _, e := range page.Events {
			if e.IsReset() {
				resets[e.Repository] = e.Position
			}
		}
		if cursor = page.Cursor; len(resets) < 2 {
			return fmt.Errorf("the resets so far are %v", resets)
		}
		return nil
	})
	for repo, reset := range resets {
		was, all := read[types.EventPage](r, repo+".json"), eventsAfter(repo, 0)
		require.Equal(t, was.Position+1, reset, repo)
		for i, e := range was.Events {
			e.ID, e.Parent = all[i].ID, all[i].Parent // That release gave none.
			require.Equal(t, e, all[i], repo)
			byID := admin.Call(fmt.Sprintf("GET repos/%s/-/events?all=true&cursor=%s", repo, e.ID), "").Is(http.StatusOK)
			require.Equal(t, all[i+1], harness.Decode[types.EventPage](byID).Events[0], repo)
			require.Equal(t, all[i+1], eventsAfter(repo, e.Position)[0], repo)
		}
	}
	admin.Call(fmt.Sprint("GET repos/app/-/events?after=", read[types.Summary](r, "before.json").Position), "").Is(http.StatusGone, "reopened")

	work := gittest.New(t, git.SHA1)
	work.Git("pull", "--quiet", c.Remote(0, "app"), "main")
	work.Commit("after the upgrade", "new", "1")
	work.Git("push", c.Remote(0, "app"), "HEAD:refs/heads/main")
	pushed := eventsAfter("app", resets["app"])
	require.Equal(t, work.ID("HEAD").String(), *pushed[len(pushed)-1].Updates[0].New)
	require.InDelta(t, c.Show("app").Position, pushed[len(pushed)-1].Position, 100, "only empty entries may follow")
	c.Quorate("verify")
}
