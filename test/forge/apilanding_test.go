package forge_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

// The pack leaves out a commit that the target then loses, so the API makes another and submits the landing again.
func TestALandingThatTheAPISubmitsAgainIsCheckedAgainAndLandsOnce(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	configure(t, c, "[webhooks]", allowLoopback, "gateway1", "gateway2")
	work := c.NewRepo("app")
	c.Quorate("repo", "create", "source")
	base := work.Commit("base").String()
	work.Commit("theirs", "theirs", "1")
	work.Git("push", "origin", "main")
	work.Git("checkout", "--quiet", "--detach", base)
	work.Commit("first", "first", "1")
	work.Git("push", "origin", "HEAD:refs/heads/topic/first")
	head := work.Commit("second", "second", "1").String()
	work.Git("push", c.Remote(0, "source"), "HEAD:refs/heads/main")

	var calls atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if calls.Add(1) == 1 {
			_, err := work.Try(nil, "push", "origin", ":topic/first")
			assert.NoError(t, err)
			// To erase it would keep it from coming again. Erasing anything else also waits until it has been pruned.
			assert.Zero(t, c.Try("repo", "erase", "app", strings.Repeat("1", len(head)), "--yes").Code)
		}
	}))
	defer hook.Close()
	_, err := c.API.Configure(t.Context(), "app", types.Settings{Landing: new(true), PreReceive: &types.Webhook{URL: hook.URL, Secret: hookSecret}})
	require.NoError(t, err)

	body := fmt.Sprintf(`{"from": "source", "updates": [{"ref": "refs/land/main", "new": %q}]}`, head)
	c.REST(tokenFor(c, "write", "*"), 0).Call("POST repos/app/-/refs", body).Is(http.StatusOK)
	require.EqualValues(t, 3, calls.Load(), "each submission and the delete")
	work.Git("fetch", "origin")
	require.Equal(t, "second\nfirst\ntheirs\nbase", work.Git("log", "--format=%s", "origin/main"))
}

func TestAKeyedLandingThatLackedItsCommitGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("base")
	work.Git("push", "origin", "main")
	c.Quorate("repo", "settings", "app", "--landing")
	body := fmt.Sprintf(`{"updates": [{"ref": "refs/land/main", "new": %q}]}`, work.Commit("next"))
	api := c.REST(tokenFor(c, "write", "app"), 0)
	api.Call("POST repos/app/-/refs", body, "Idempotency-Key", "k").Is(http.StatusUnprocessableEntity)
	work.Git("push", "origin", "main:topic")
	api.Call("POST repos/app/-/refs", body, "Idempotency-Key", "k").Is(http.StatusUnprocessableEntity)
	api.Call("POST repos/app/-/refs", body, "Idempotency-Key", "other").Is(http.StatusOK)
}
