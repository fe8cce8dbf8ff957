package regions_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/services/feed"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func listingCursor(c *harness.Cluster) string {
	return harness.Decode[types.RefPage](c.REST(c.Token, 0).Call("GET repos/app/-/refs", "").Is(200)).Cursor
}

func eventsAt(c *harness.Cluster, cursor string) harness.Answer {
	return c.REST(c.Token, 0).Call("GET repos/app/-/events?cursor="+cursor, "")
}

// opsAt returns the ops of the events that follow a cursor, and the last value that they give main.
func opsAt(c *harness.Cluster, cursor string) (ops []string, tip string) {
	for _, e := range harness.Decode[types.EventPage](eventsAt(c, cursor).Is(200)).Events {
		if ops = append(ops, e.Op); len(e.Updates) > 0 {
			tip = *e.Updates[0].New
		}
	}
	return slices.Compact(ops), tip
}

// callLog is a webhook that keeps its calls, without repeats.
type callLog struct {
	down  atomic.Bool
	mu    sync.Mutex
	calls map[string][]feed.Delivery
}

// logCalls sets a cluster's webhook, whose path is /all, and that of its repository "app", whose path is /own.
func logCalls(t *testing.T, c *harness.Cluster) *callLog {
	l := &callLog{calls: map[string][]feed.Delivery{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d feed.Delivery
		if json.NewDecoder(r.Body).Decode(&d) != nil || l.down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if had := l.calls[r.URL.Path]; !slices.ContainsFunc(had, func(earlier feed.Delivery) bool { return earlier.ID == d.ID }) {
			l.calls[r.URL.Path] = append(had, d)
		}
	}))
	t.Cleanup(server.Close)
	hooks := &receiver{url: server.URL}
	c.REST(c.Token, 0).Call("PATCH repos/app/-/settings", hooks.setting("/own")).Is(200)
	c.REST(c.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	return l
}

// await returns the event that set main to a commit, which both webhooks must get with the same id and parent.
func (l *callLog) await(t *testing.T, tip string) types.Event {
	t.Helper()
	found := map[string]types.Event{}
	harness.Eventually(t, func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for path, calls := range l.calls {
			for _, d := range calls {
				if i := slices.IndexFunc(d.Events, func(e types.Event) bool { return *e.Updates[0].New == tip }); i >= 0 {
					found[path] = d.Events[i]
					require.Equal(t, []string{d.Events[0].Parent, d.Events[len(d.Events)-1].ID}, []string{d.Parent, d.ID})
				}
			}
		}
		if len(found) < 2 {
			return fmt.Errorf("only these have heard of %s: %v", tip, found)
		}
		return nil
	})
	require.NotEmpty(t, found["/own"].ID)
	require.Equal(t, found["/own"], found["/all"])
	return found["/own"]
}

func TestCursorsAndParentsOutlastSwitchesUnlessTheirPushIsLost(t *testing.T) {
	t.Parallel()
	a, work := start(t, small...), gittest.New(t, git.SHA1)
	allowWebhooks(t, a)
	a.Quorate("repo", "create", "app")
	hooks := logCalls(t, a)
	early := hooks.await(t, advance(work, a))
	a.Quorate("repo", "settings", "app", "--landing") // No webhook hears of that.
	heard := hooks.await(t, advance(work, a))
	require.Equal(t, early.ID, heard.Parent)

	a.Quorate("repo", "settings", "app", "--stale-reads")
	b := follow(t, a, new(relay.Link), small...) // Its first copy passes over those states.
	allowWebhooks(t, b)
	awaitStatus(t, b, "Healthy.")
	copied := listingCursor(b)
	hooks.down.Store(true)
	tip := advance(work, a)
	awaitSameList(t, a, b, "")
	caughtUp := listingCursor(b)
	ops, _ := opsAt(b, caughtUp)
	require.Empty(t, ops, "a follower's listing gives the primary's cursor")

	promote(t, b)
	hooks.down.Store(false)
	require.Equal(t, heard.ID, hooks.await(t, tip).Parent, "the new primary makes the call that was owed")
	ops, _ = opsAt(b, caughtUp)
	require.Equal(t, []string{"reset"}, ops)
	for _, behind := range []string{early.ID, heard.ID} {
		require.NotContains(t, eventsAt(b, behind).Is(410).Body, "undone", "a copy has passed over it")
	}
	ops, last := opsAt(b, copied)
	require.Equal(t, []string{"copy", "reset"}, ops)
	require.Equal(t, tip, last)
	eventsAt(b, fmt.Sprintf("%d-%016x", heard.Position, 1)).Is(410, `"undone":true`)

	advance(work, b)
	awaitSameList(t, b, a, "")
	crossed := listingCursor(b)
	a.Stop("gateway1")
	advance(work, b)
	lost := listingCursor(b)
	killAll(b)
	a.Start("gateway1")
	awaitGateway(t, a)
	a.Quorate("promote", "--accept-loss")
	eventsAt(a, lost).Is(410, `"undone":true`)
	ops, _ = opsAt(a, crossed)
	require.Equal(t, []string{"reset"}, ops)
	ops, _ = opsAt(a, caughtUp)
	require.Equal(t, []string{"copy", "reset"}, ops, "a cursor of its own outlasts a failback")
}

func TestTheIDOfACopyIsNeverTakenForALostPush(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	for range 3 {
		advance(work, a)
		awaitSameList(t, a, b, "")
	}
	promote(t, b)
	advance(work, b)
	events := harness.Decode[types.EventPage](b.REST(b.Token, 0).Call("GET repos/app/-/events", "").Is(200)).Events
	copies := slices.DeleteFunc(events, func(e types.Event) bool { return e.Op != types.Copy })
	require.GreaterOrEqual(t, len(copies), 3)
	for _, e := range copies {
		eventsAt(b, e.ID).Is(200, `"parent":"`+e.ID)
	}
	awaitStatus(t, a, "this cluster, a follower", "Healthy.")
	promote(t, a)
	for _, e := range copies {
		require.NotContains(t, eventsAt(a, e.ID).Is(410).Body, `"undone"`)
	}
}

// A copy has only the difference between two states, which is not the difference from a state that it passes over.
func TestACursorThatACopyHasPassedOverHidesNoEvent(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	b.Kill("gateway1")
	work.Git("push", a.Remote(0, "app"), "main:brief")
	passedOver := listingCursor(a)
	work.Git("push", a.Remote(0, "app"), "main:other")
	work.Git("push", a.Remote(0, "app"), ":other")
	b.Up()
	awaitSameList(t, a, b, "")
	beforeLoss := listingCursor(a)
	work.Git("push", a.Remote(0, "app"), "main:crossed")
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	work.Git("push", a.Remote(0, "app"), "main:lost")
	lose(a, b)
	requireGone := func(c *harness.Cluster, cursor string) {
		require.NotContains(t, eventsAt(c, cursor).Is(410).Body, "undone")
	}
	requireGone(b, passedOver)
	eventsAt(b, beforeLoss).Is(200, "refs/heads/crossed")

	work.Git("push", b.Remote(0, "app"), ":crossed")
	ofSuccessor := listingCursor(b)
	work.Git("push", b.Remote(0, "app"), "main:crossed") // The former primary has that too, so its copy does not name it.
	a.Up()
	promote(t, a)
	requireGone(a, ofSuccessor)
}

func TestEveryReaderNoticesThatAWholeClusterWasPutBack(t *testing.T) {
	t.Parallel()
	c, work, dir := start(t, small...), gittest.New(t, git.SHA1), t.TempDir()
	allowWebhooks(t, c)
	c.Quorate("repo", "create", "app")
	hooks, api := logCalls(t, c), c.REST(c.Token, 0)
	keptTip := advance(work, c)
	kept := hooks.await(t, keptTip)
	readOn := func(cursor string) string {
		return harness.Decode[types.FeedPage](api.Call("GET events?wait=30&cursor="+cursor, "").Is(200)).Cursor
	}
	before := readOn("")
	putBack := snapshot(t, c)
	lostTip := advance(work, c)
	lost, after := hooks.await(t, lostTip), readOn(before)
	c.Quorate("backup", dir)

	putBack()
	api.Call("GET events?cursor="+after, "").Is(410, "gone back")
	work.Git("reset", "--hard", keptTip)
	next := hooks.await(t, advance(work, c))
	require.Equal(t, kept.ID, next.Parent, "so a receiver that last had %s sees that something is wrong", lost.ID)
	for range 3 {
		advance(work, c)
	}
	api.Call("GET events?cursor="+after, "").Is(410, "gone back")
	readOn(before)
	api.Call(fmt.Sprint("GET repos/app/-/events?after=", lost.Position), "").Is(200) // A position cannot tell.
	eventsAt(c, lost.ID).Is(410, `"undone":true`)
	c.Try("repo", "events", "app", "--cursor", lost.ID).Fails(t, "may be undone")
	require.Contains(t, c.Quorate("repo", "events", "app", "--cursor", kept.ID), *next.Updates[0].New)

	result := c.Try("backup", dir, "--full", "--keep=0s")
	result.OK(t)
	require.Contains(t, result.Stderr, "app: the cluster may have lost pushes")
	require.Contains(t, savedHeads(t, work, dir), lostTip)
}

func TestABackupKeepsWhatAClusterMayHaveLostBeforeItsHistory(t *testing.T) {
	t.Parallel()
	c, work, dir := start(t, small...), gittest.New(t, git.SHA1), t.TempDir()
	gateway, err := url.Parse(c.URLs[0])
	require.NoError(t, err)
	var forgotten atomic.Pointer[string]
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // History takes days to be trimmed.
		if cursor := forgotten.Load(); cursor != nil && r.URL.Query().Get("cursor") == *cursor {
			w.WriteHeader(http.StatusGone)
			_ = json.NewEncoder(w).Encode(types.ErrorBody{Message: "no longer kept", Resume: new(uint64(1))})
			return
		}
		body, _ := io.ReadAll(r.Body) // The gateway refuses a body that is cut short.
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	backUpRarely := func(flags ...string) string {
		result := harness.Run(t, []string{"QUORATE_URL=" + proxy.URL, "QUORATE_TOKEN=" + c.Token}, append([]string{"backup", dir, "--keep=0s"}, flags...)...)
		result.OK(t)
		forgotten.Store(new(listingCursor(c)))
		return result.Stderr
	}
	c.Quorate("repo", "create", "app")
	keptTip := advance(work, c)
	backUpRarely()
	putBack := snapshot(t, c)
	lostTip := advance(work, c)
	require.NotContains(t, backUpRarely("--full"), "cannot tell", "a fast-forward loses nothing")
	require.NotContains(t, savedHeads(t, work, dir), keptTip, "so the earlier state expires")

	putBack()
	work.Git("reset", "--hard", keptTip)
	for range 3 {
		advance(work, c)
	}
	require.Contains(t, backUpRarely(), "cannot tell whether the commits that are gone since were deleted or lost")
	tip := advance(work, c)
	backUpRarely("--full")
	require.Contains(t, savedHeads(t, work, dir), lostTip)

	c.Quorate("repo", "prune", "--yes", "app")
	backUpRarely()
	require.NotContains(t, savedHeads(t, work, dir), lostTip, "a prune reaches the backup")
	require.Contains(t, savedHeads(t, work, dir), tip)
}

func TestAFollowingBackupNoticesThatTheClusterWasPutBack(t *testing.T) {
	t.Parallel()
	c, work, dir := start(t, small...), gittest.New(t, git.SHA1), t.TempDir()
	c.Quorate("repo", "create", "app")
	keptTip := advance(work, c)
	ctx, stop := context.WithCancel(t.Context())
	following := harness.Command(ctx, "backup", dir, "--follow")
	following.Env = append(following.Env, "QUORATE_URL="+c.URLs[0], "QUORATE_TOKEN="+c.Token)
	require.NoError(t, following.Start())
	defer func() {
		stop()
		_ = following.Wait() // It is killed.
	}()
	awaitSaved := func() {
		version := harness.Decode[types.Description](c.REST(c.Token, 0).Call("GET repos/app/-/description", "").Is(200)).Version
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			manifest, _ := os.ReadFile(filepath.Join(dir, "app.git", "manifest.json")) // It may not be there yet.
			require.Contains(t, string(manifest), version)
		}, harness.Timeout, harness.Timeout/2000)
	}
	awaitSaved()
	putBack := snapshot(t, c)
	var lostTip string
	for range 2 { // The run's first comparison may save one of them before its event has come.
		lostTip = advance(work, c)
		awaitSaved()
	}

	putBack() // No event follows.
	awaitSaved()
	require.Contains(t, savedHeads(t, work, dir), keptTip)
	require.Contains(t, savedHeads(t, work, dir), lostTip)
}

func TestASwitchWithinASaveIsNoLoss(t *testing.T) {
	t.Parallel()
	a, b, _ := pairWithApp(t, new(relay.Link))
	gateway, err := url.Parse(a.URLs[0])
	require.NoError(t, err)
	listing, switched := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() {
		close(listing)
		<-switched
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The gateway refuses a body that is cut short.
		if r.Body = io.NopCloser(bytes.NewReader(body)); strings.Contains(r.URL.String(), "git-upload-pack") {
			hold()
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	go func() {
		defer close(switched)
		<-listing
		assert.Eventually(t, func() bool { return b.Try("promote").Code == 0 }, harness.Timeout, harness.Timeout/2000)
	}()
	dir := t.TempDir()
	for range 2 {
		result := harness.Run(t, []string{"QUORATE_URL=" + proxy.URL, "QUORATE_TOKEN=" + a.Token}, "backup", dir)
		result.OK(t)
		require.NotContains(t, result.Stderr, "lost")
	}
	require.False(t, harness.Decode[types.Description](b.REST(b.Token, 0).Call("GET repos/app/-/description", "").Is(200)).Promoted.IsZero())
}

func TestAReaderThatHadCaughtUpGoesOnThoughQuietWritesFollowed(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	b.Kill("gateway1")
	advance(work, a)
	pushed := listingCursor(a)
	a.Quorate("repo", "settings", "app", "--stale-reads") // A plain reader is shown no event for it, and it crosses together with the push.
	b.Up()
	awaitStatus(t, b, "Healthy.")
	promote(t, b)
	ops, _ := opsAt(b, pushed)
	require.Equal(t, []string{types.Reset}, ops)
}
