package forge_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/test/harness"
)

func TestAReaderSeesNoGapWhereItSeesNoEvent(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1", "--controls=1"), t.Context()
	work := c.NewRepo("app")
	_, err := c.API.Configure(ctx, "app", types.Settings{HiddenFromFetch: &[]string{"refs/secret/"}})
	require.NoError(t, err)
	token, err := c.API.CreateToken(ctx, types.TokenRequest{Grant: auth.Grant{Repo: "app", Scope: auth.Read}})
	require.NoError(t, err)
	reader := c.REST(token.Secret, 0)
	listed := harness.Decode[types.RefPage](reader.Call("GET repos/app/-/refs", "").Is(http.StatusOK)).Cursor
	require.Equal(t, listed, harness.Decode[types.RefPage](reader.Call("GET repos/app/-/refs?sort=newest", "").Is(http.StatusOK)).Cursor)

	for _, between := range [][]string{{"repo", "prune", "app", "--yes"}, {"repo", "delete", "app"}, nil} {
		tip := work.Commit("next").String()
		work.Git("push", "origin", "main")
		_, err := c.API.UpdateRefs(ctx, "app", "unused-"+tip, types.Update{Ref: "refs/secret/" + tip, New: &tip})
		require.NoError(t, err)
		_, err = c.API.UpdateRefs(ctx, "app", "refused-"+tip, types.Update{Ref: "refs/heads/main", New: &tip}) // Its key takes an entry.
		require.Error(t, err)
		if between != nil {
			c.Quorate(between...)
		}
		if between != nil && between[1] == "delete" {
			c.Quorate("repo", "undelete", "app")
		}
	}
	requireChain := func(parent string, events ...types.Event) {
		for _, e := range events {
			require.Equal(t, parent, e.Parent, "%s at %d", e.Op, e.Position)
			parent = e.ID
		}
	}
	seen := harness.Decode[types.EventPage](reader.Call("GET repos/app/-/events?cursor="+listed, "").Is(http.StatusOK))
	require.Len(t, seen.Events, 3)
	requireChain(listed, seen.Events...)

	var all []types.Event
	for cursor := ""; len(all) < 11; { // Each page looks back for its first parent.
		page, err := c.API.ReadFeed(ctx, types.ReadFeedParams{Cursor: cursor, Wait: "60", Limit: 1})
		require.NoError(t, err)
		all, cursor = append(all, page.Events[0].Event), page.Cursor
	}
	requireChain("", all...)
	require.Equal(t, seen.Events[0].ID, all[2].ID)

	c.Quorate("repo", "purge", "app", "--yes")
	c.NewRepo("app")
	reader.Call("GET repos/app/-/events?cursor="+seen.Cursor, "").Is(http.StatusGone)
}
