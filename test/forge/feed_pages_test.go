package forge_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestEveryCursorGoesOnExactlyAtAnyGatewayAndAfterARestart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--groups=4")
	work := c.NewRepo("app")
	id := work.Commit("first").String()
	work.Git("push", "origin", "main")
	c.Converge("app")
	cursors := []string{harness.Decode[types.FeedPage](c.REST(c.Token, 0).Call("GET events?cursor=now", "").Is(http.StatusOK)).Cursor}
	sizes := []int{1, 3000, 2, 3} // The second is more than a page's share of bytes for one event.
	for i, size := range sizes {
		var updates []types.Update
		for j := range size {
			updates = append(updates, types.Update{Ref: fmt.Sprintf("refs/tags/%d/%d", i, j), New: &id})
		}
		_, err := c.API.UpdateRefs(t.Context(), "app", "", updates...)
		require.NoError(t, err)
	}
	read := func(i, limit int) types.FeedPage {
		request := fmt.Sprintf("GET events?wait=60&limit=%d&cursor=%s", limit, cursors[i])
		page := harness.Decode[types.FeedPage](c.REST(c.Token, i%2).Call(request, "").Is(http.StatusOK))
		require.Len(t, page.Events[0].Updates, sizes[i])
		return page
	}
	for i := range sizes {
		cursors = append(cursors, read(i, 1).Cursor)
	}
	read(1, 10_000)
	c.Stop("node1", "node2", "node3")
	c.Up()
	for i := range sizes {
		read(len(sizes)-1-i, 10_000)
	}
}
