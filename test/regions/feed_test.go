package regions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestNoCursorOfTheFeedOutlastsAFailback(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	read := func(cursor string) harness.Answer {
		return a.REST(a.Token, 0).Call("GET events?wait=1&cursor="+cursor, "")
	}
	for range 2 { // The first cursor is from before any promotion.
		page := harness.Decode[types.FeedPage](a.REST(a.Token, 0).Call("GET events?cursor=now", "").Is(200))
		advance(work, a)
		page = harness.Decode[types.FeedPage](read(page.Cursor).Is(200))
		promote(t, b)
		promote(t, a)
		require.Contains(t, read(page.Cursor).Is(410).Body, "another region has been the primary")
	}
}
