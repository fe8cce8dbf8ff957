package regions_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// cutCopy is a follower whose copy of app can be stopped between its keys and its references.
type cutCopy struct {
	t                *testing.T
	a, b             *harness.Cluster
	cutsPacks, asked atomic.Bool
}

func startCutCopy(t *testing.T) *cutCopy {
	c := &cutCopy{t: t, a: start(t, small...), b: prepare(t)}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", c.a.Port)})
	proxy.ErrorLog = log.New(io.Discard, "", 0) // The primary is often down.
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "pack" && c.cutsPacks.Load() {
			c.asked.Store(true)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() {
		killAll(c.b)
		link.Close()
	})
	c.b.Up(append([]string{"--controls=1", "--groups=64", "--follow", c.a.Dir, "--primary-url", link.URL}, small...)...)
	return c
}

// carryEarly makes a branch with a key at the primary, and starts the follower's gateway, which gets only as far as that key.
func (c *cutCopy) carryEarly(key, tip string) {
	var updates []string // They are too many for the keys to go in the entry that moves the references.
	for i := range 2100 {
		updates = append(updates, fmt.Sprintf(`{"ref": "refs/ci/%0200d", "old": "%040d", "new": %q}`, i, 0, tip))
	}
	c.a.REST(c.a.Token, 0).Call("POST repos/app/-/refs", `{"updates": [`+strings.Join(updates, ",")+`]}`, "Idempotency-Key", "large").Is(200)
	commitWithKey(c.a, key, key).Is(200)
	c.cutsPacks.Store(true)
	c.b.Start("gateway1")
	require.Eventually(c.t, c.asked.Load, harness.Timeout, 10*time.Millisecond)
}

func TestKeysThatCrossAheadOfTheirWritesAfterASnapshotCountOnlyWithThem(t *testing.T) {
	t.Parallel()
	for _, finishes := range []bool{false, true} {
		t.Run(fmt.Sprint("finishes=", finishes), func(t *testing.T) {
			t.Parallel()
			c := startCutCopy(t)
			a, b, work := c.a, c.b, c.a.NewRepo("app")
			tip := advance(work, a)
			commitWithKey(a, "kept", "kept").Is(200)
			putBack := snapshot(t, a)
			commitEach(a, map[string]string{}, "lost1", "lost2", "lost3")
			awaitSameList(t, a, b, "")
			b.Kill("gateway1")
			putBack()
			c.carryEarly("instead", tip)
			if finishes {
				c.cutsPacks.Store(false)
				awaitSameList(t, a, b, "")
			}
			lose(a, b)

			require.Equal(t, finishes, work.Git("ls-remote", b.Remote(0, "app"), "instead") != "")
			for _, key := range []string{"kept", "instead"} { // A write that ran twice would find its branch there.
				commitWithKey(b, key, key).Is(200)
				require.NotEmpty(t, work.Git("ls-remote", b.Remote(0, "app"), key), "the retry is told of a write that is not there")
			}
		})
	}
}

func TestKeysAndEventsThatCrossAheadOfWritesThatASnapshotThenUndoesDoNotCount(t *testing.T) {
	t.Parallel()
	c, hooks := startCutCopy(t), newReceiver(t)
	a, b, work := c.a, c.b, c.a.NewRepo("app")
	allowWebhooks(t, a)
	allowWebhooks(t, b)
	tip, kept := advance(work, a), map[string]string{}
	hooks.down.Store(true)
	a.REST(a.Token, 0).Call("PATCH repos/app/-/settings", hooks.setting("/own")).Is(200)
	commitEach(a, kept, "before")
	putBack := snapshot(t, a)
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	work.Commit("large", "file", noise(4<<20)) // A small pack would come with the changes.
	work.Git("push", a.Remote(0, "app"), "main")
	c.carryEarly("lost", tip)
	b.Kill("gateway1")
	putBack()
	commitEach(a, kept, "instead1", "instead2", "instead3")
	c.cutsPacks.Store(false)
	b.Start("gateway1")
	awaitSameList(t, a, b, "")
	require.Empty(t, listedUnsent(t, b), "no reference of the lost writes had crossed")
	killAll(a)
	b.Quorate("promote", "--accept-loss")

	hooks.down.Store(false)
	hooks.await(t, "/own/app", "before", "instead1", "instead2", "instead3", "list")
	assertRetries(t, b, kept, "lost")
}

// A follower that has a lost write misses the forced switch and the failback. The primary's entries still lead from its state.
func TestAFollowerThatMissesAFailbackKeepsNothingOfALostWrite(t *testing.T) {
	t.Parallel()
	for _, hadIt := range []bool{false, true} {
		t.Run(fmt.Sprint("hadIt=", hadIt), func(t *testing.T) {
			t.Parallel()
			link := new(relay.Link)
			a, b, work := pairWithApp(t, link)
			away, kept := follow(t, a, link, small...), map[string]string{}
			a.Quorate("repo", "settings", "app", "--landing")
			commitEach(a, kept, "before")
			base := work.ID("main").String()
			advance(work, a)
			for _, c := range []*harness.Cluster{b, away} {
				awaitSameList(t, a, c, "")
				awaitStatus(t, c, "Healthy.")
			}
			if b.Kill("gateway1"); !hadIt {
				away.Kill("gateway1")
			}
			commitWithKey(a, "lost", "lost").Is(200)
			if hadIt {
				awaitSameList(t, a, away, "")
				away.Kill("gateway1")
			}
			work.Git("reset", "--hard", base)
			work.Commit("lost", "landed", "landed")
			work.Git("push", a.Remote(0, "app"), "main:refs/land/main")
			lose(a, b)
			commitEach(b, kept, "instead")
			a.Up()
			promote(t, a)
			commitEach(a, kept, "after")
			rows := func(c *harness.Cluster) string {
				return c.REST(a.Token, 0).Call("GET repos/app/-/landings", "").Is(200).Body
			}
			wanted := rows(a)

			away.Up()
			promote(t, away)
			assert.Equal(t, wanted, rows(away))
			assertRetries(t, away, kept, "lost")
		})
	}
}

// A first copy of a young repository begins at its creation, whatever an earlier attempt has left.
func TestKeysThatCrossAheadOfAFirstCopyDoNotOutlastASnapshot(t *testing.T) {
	t.Parallel()
	c := startCutCopy(t)
	awaitStatus(t, c.b, "Healthy.")
	c.b.Kill("gateway1")
	a, b, work, kept := c.a, c.b, c.a.NewRepo("app"), map[string]string{}
	putBack := snapshot(t, a)
	work.Commit("large", "file", noise(4<<20))
	c.carryEarly("lost", advance(work, a))
	b.Kill("gateway1")
	putBack()
	commitEach(a, kept, "instead1", "instead2", "instead3")
	c.cutsPacks.Store(false)
	b.Start("gateway1")
	awaitSameList(t, a, b, "")
	lose(a, b)
	assertRetries(t, b, kept, "lost")
}
