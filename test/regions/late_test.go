package regions_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
)

// The link holds up one connection. Its client seems to be waiting still, as it does behind a proxy.
func TestAWriteThatIsHeldUpBetweenRegionsUndoesNothing(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, work := pairWithApp(t, link)
	api, tip := a.REST(a.Token, 0), work.ID("main").String()
	// holdUp has send pass a marker through the follower, and lets that reach the primary only after meanwhile.
	holdUp := func(marker string, send func() string, meanwhile func()) string {
		held, heal := link.HoldAt(marker)
		defer heal()
		answer := make(chan string, 1)
		go func() { answer <- send() }()
		select {
		case <-held:
		case early := <-answer:
			require.Fail(t, "the write was never passed on", early)
		}
		givenUp := time.After(3 * time.Second)
		time.Sleep(500 * time.Millisecond) // A write is dated only to within the time that it would have taken to arrive.
		meanwhile()
		<-givenUp
		heal()
		return <-answer
	}
	push := func(branch string) func() string {
		return func() string {
			_, err := work.Try(nil, "push", b.Remote(0, "app"), "main:"+branch)
			return fmt.Sprint(err)
		}
	}
	call := func(line, body string) func() string {
		return func() string { return b.REST(a.Token, 0).Call(line, body).Body }
	}
	swap := func(branch, from, to string) string {
		return fmt.Sprintf(`{"updates":[{"ref":"refs/heads/%s","old":%q,"new":%q}]}`, branch, from, to)
	}
	settleAndUndo := func(branch string) func() {
		return func() {
			api.Call("POST repos/app/-/refs", swap(branch, "", tip)).Is(http.StatusOK)
			api.Call("POST repos/app/-/refs", swap(branch, tip, strings.Repeat("0", len(tip)))).Is(http.StatusOK)
		}
	}

	require.Contains(t, holdUp("POST /app.git/git-receive-pack", push("by-git"), settleAndUndo("by-git")), "overtaken")
	require.Contains(t, holdUp("/app/-/refs", call("POST repos/app/-/refs", swap("by-api", "", tip)), settleAndUndo("by-api")), "overtaken")
	require.Empty(t, work.Git("ls-remote", a.Remote(0, "app"), "refs/heads/by-*"))
	require.Contains(t, holdUp("PATCH /api/v1/tenants", call("PATCH tenants", `{"prefix":"team/","max_repos":5}`), func() {}), "send it again")

	require.Equal(t, "<nil>", holdUp("POST /app.git/git-receive-pack", push("only-slow"), settleAndUndo("other")))
	for range 3 { // A client's own last write does not overtake its next, though the follower's copy may lack it.
		work.Git("push", b.Remote(0, "app"), ":only-slow")
		work.Git("push", b.Remote(0, "app"), "main:only-slow")
	}
}
