package regions_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/services/feed"
	"quorate/internal/tools/client"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// configure adds keys to a table in the settings of some processes, and starts them anew.
func configure(t *testing.T, c *harness.Cluster, table, keys string, names ...string) {
	for _, name := range names {
		path := filepath.Join(c.Dir, "config", name, "config.toml")
		old, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(old), table, table+"\n"+keys, 1)), 0o600))
		if c.PID(name) != 0 {
			c.Stop(name)
		}
	}
	c.Up()
}

// lose ends a region's service, and promotes another without it.
func lose(primary, successor *harness.Cluster) {
	primary.Kill("gateway1")
	successor.Up()
	successor.Quorate("promote", "--accept-loss")
}

// commitWithKey makes a branch of app through the API.
func commitWithKey(c *harness.Cluster, key, branch string) harness.Answer {
	body := fmt.Sprintf(`{"branch": %q, "old": "%040d", "message": "m", "changes": [{"path": %q, "content": "text"}]}`, branch, 0, key)
	return c.REST(c.Token, 0).Call("POST repos/app/-/commits", body, "Idempotency-Key", key)
}

func positionOfApp(c *harness.Cluster) uint64 {
	return harness.Decode[types.RefPage](c.REST(c.Token, 0).Call("GET repos/app/-/refs", "").Is(200)).Position
}

// unsentOf lists the references of a repository's unsent forks.
func unsentOf(t *testing.T, c *harness.Cluster, repo string) (listed string) {
	list, err := c.API.ListUnsent(t.Context())
	require.NoError(t, err)
	for _, fork := range list.Unsent {
		if fork.Repository == repo {
			listed += gittest.New(t, git.SHA1).Git("ls-remote", c.Remote(0, fork.KeptIn))
		}
	}
	return listed
}

// receiver is post-receive webhooks, one at each path, that do as the manual says.
type receiver struct {
	url  string
	down atomic.Bool
	mu   sync.Mutex
	// last and heard are by path and repository. Heard has the references of the events that were not ignored, and "list" for each lost_through.
	last  map[string]uint64
	heard map[string][]string
	// sent has the path, repository and reference of every event.
	sent sync.Map
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{last: map[string]uint64{}, heard: map[string][]string{}}
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	var d feed.Delivery
	if json.NewDecoder(call.Body).Decode(&d) != nil || r.down.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	key := call.URL.Path + "/" + d.Repository
	before := r.last[key]
	if d.LostThrough > before {
		r.last[key], r.heard[key] = d.LostThrough, append(r.heard[key], "list")
	}
	for _, e := range d.Events {
		if r.sent.Store(key+" "+e.Updates[0].Ref, nil); e.Position > before {
			r.last[key], r.heard[key] = e.Position, append(r.heard[key], strings.TrimPrefix(e.Updates[0].Ref, "refs/heads/"))
		}
	}
}

// await requires that a webhook comes to hear just that of a repository.
func (r *receiver) await(t *testing.T, key string, wanted ...string) {
	t.Helper()
	var heard []string
	harness.Eventually(t, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if heard = slices.Clone(r.heard[key]); len(heard) < len(wanted) {
			return fmt.Errorf("%s has heard %q", key, heard)
		}
		return nil
	})
	require.Equal(t, wanted, heard, key)
}

func (r *receiver) setting(path string) string {
	return `{"post_receive": {"url": "` + r.url + path + `", "secret": "0123456789abcdef"}}`
}

func allowWebhooks(t *testing.T, c *harness.Cluster) {
	configure(t, c, "[webhooks]", `allow = ["127.0.0.1/32"]`, "gateway1", "node1")
}

func TestKeysPositionsAndOwedCallsOutlastAPlannedSwitch(t *testing.T) {
	t.Parallel()
	a, hooks := start(t, small...), newReceiver(t)
	allowWebhooks(t, a)
	work, api := a.NewRepo("app"), a.REST(a.Token, 0)
	work.Commit("one", "file", "one")
	work.Git("push", a.Remote(0, "app"), "main")
	hooks.down.Store(true)
	api.Call("PATCH repos/app/-/settings", hooks.setting("/own")).Is(200)
	api.Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	answers := map[string]string{"early": commitWithKey(a, "early", "early").Is(200).Body}

	b := follow(t, a, new(relay.Link), small...)
	allowWebhooks(t, b)
	awaitSameList(t, a, b, "")
	answers["late"] = commitWithKey(a, "late", "late").Is(200).Body
	work.Git("push", a.Remote(0, "app"), ":late")
	awaitSameList(t, a, b, "")
	refusal := commitWithKey(a, "loser", "early").Is(409).Body // It takes a position, and makes no event.
	shown := positionOfApp(a)

	promote(t, b)
	require.GreaterOrEqual(t, positionOfApp(b), shown)
	killAll(a)
	hooks.down.Store(false)
	for _, hook := range []string{"/own/app", "/all/app"} {
		hooks.await(t, hook, "early", "late", "late", "list")
	}
	for _, branch := range []string{"first", "second"} {
		for key, first := range answers {
			require.Equal(t, first, commitWithKey(b, key, key).Is(200).Body)
		}
		require.Equal(t, refusal, commitWithKey(b, "loser", "early").Is(409).Body)
		work.Git("push", b.Remote(0, "app"), "main:refs/heads/"+branch)
	}
	for _, hook := range []string{"/own/app", "/all/app"} {
		hooks.await(t, hook, "early", "late", "late", "list", "first", "second")
	}
}

func TestAFollowerCallsNoWebhookAndAForcedFailbackResets(t *testing.T) {
	t.Parallel()
	a, hooks := start(t, small...), newReceiver(t)
	allowWebhooks(t, a)
	b := follow(t, a, new(relay.Link), small...)
	allowWebhooks(t, b)
	work := a.NewRepo("app")
	work.Commit("one", "file", "one")
	work.Git("push", a.Remote(0, "app"), "main")
	awaitSameList(t, a, b, "")
	commitWithKey(a, "loser", "main").Is(409)
	shown := positionOfApp(a)
	promote(t, b)
	require.GreaterOrEqual(t, positionOfApp(b), shown)
	a.REST(a.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	b.Quorate("repo", "create", "crosses")
	work.Git("push", b.Remote(0, "crosses"), "main")
	hooks.await(t, "/all/crosses", "main")
	awaitSameList(t, b, a, "")
	a.Quorate("status", "--wait", harness.Timeout.String())

	a.Kill("gateway1")
	pushBoth := func(c *harness.Cluster, branch string) {
		c.Quorate("repo", "create", "new")
		for _, repo := range []string{"app", "new"} {
			work.Git("push", c.Remote(0, repo), "main:refs/heads/"+branch)
		}
	}
	pushBoth(b, "lost")
	hooks.await(t, "/all/app", "list", "lost")
	hooks.await(t, "/all/new", "lost")
	b.Quorate("repo", "create", "gone")
	work.Git("push", b.Remote(0, "gone"), "main")
	hooks.await(t, "/all/gone", "main")
	lose(b, a)
	pushBoth(a, "next")
	hooks.await(t, "/all/app", "list", "lost", "list", "next")
	hooks.await(t, "/all/new", "lost", "next")
	hooks.await(t, "/all/crosses", "main", "list")
	_, replayed := hooks.sent.Load("/all/app refs/heads/main")
	require.False(t, replayed, "a push from before the webhook was set")
	a.Quorate("repo", "restore", "app", "--position", fmt.Sprint(shown)) // That history is its own.

	b.Up()
	hooks.await(t, "/all/gone", "main", "list")
	a.REST(a.Token, 0).Call("GET repos/gone/-/refs", "").Is(404)
	harness.Eventually(t, func() error {
		list, err := b.API.ListUnsent(t.Context())
		if !slices.ContainsFunc(list.Unsent, func(fork types.Unsent) bool { return fork.Repository == "gone" }) {
			return errors.Join(err, errors.New("the former primary has not compared it yet"))
		}
		return nil
	})
	described, err := a.API.Describe(t.Context(), "gone", types.DescribeRepoParams{Deleted: true})
	require.NoError(t, err)
	require.True(t, described.Uncrossed, "a backup must not take it for purged")
	a.Quorate("repo", "create", "gone")
	work.Git("push", a.Remote(0, "gone"), "main:refs/heads/again")
	hooks.await(t, "/all/gone", "main", "list", "again")
}

func TestAFormerPrimaryKeepsWhatNeverCrossedAndForgetsItsKeys(t *testing.T) {
	t.Parallel()
	a := start(t, small...)
	b := follow(t, a, new(relay.Link), small...)
	work, api := a.NewRepo("app"), a.REST(a.Token, 0)
	work.Commit("one", "file", "one")
	last := work.Commit("two", "file", "two")
	a.Quorate("repo", "create", "pruned")
	for _, repo := range []string{"app", "pruned"} {
		work.Git("push", a.Remote(0, repo), "main")
		work.Git("push", "--force", a.Remote(0, repo), "main~:main")
	}
	awaitSameList(t, a, b, "")

	b.Kill("gateway1")
	commitWithKey(a, "key", "topic").Is(200)
	a.Quorate("repo", "erase", "pruned", last.String(), "--yes")
	a.Quorate("repo", "create", "deleted")
	work.Git("push", a.Remote(0, "deleted"), "main")
	api.Call("DELETE repos/deleted", "").Is(204)
	lose(a, b)
	a.Up()
	promote(t, a)

	require.Contains(t, unsentOf(t, a, "app"), "topic")
	require.Contains(t, unsentOf(t, a, "deleted"), last.String())
	require.NotContains(t, work.Git("ls-remote", a.Remote(0, "app")), "topic")
	commitWithKey(a, "key", "topic").Is(200)
	require.Contains(t, work.Git("ls-remote", a.Remote(0, "app")), "topic")
	a.Quorate("verify")
}

func TestAFollowerKeepsWhatItsNewPrimaryHasMissedATermOf(t *testing.T) {
	t.Parallel()
	a, link := start(t, small...), new(relay.Link)
	b, third := follow(t, a, link, small...), follow(t, a, link, small...)
	work := a.NewRepo("old")
	work.Commit("one", "file", "one")
	work.Git("push", a.Remote(0, "old"), "main")
	promote(t, b)
	a.Kill("gateway1")
	last := work.Commit("two", "file", "two")
	for _, repo := range []string{"old", "again"} {
		b.Quorate("repo", "create", repo)
		work.Git("push", b.Remote(0, repo), "main")
	}
	awaitSameList(t, b, third, "")
	third.Kill("gateway1")
	lose(b, a)
	a.Quorate("repo", "create", "again")
	third.Up()
	for _, repo := range []string{"old", "again"} {
		awaitSameList(t, a, third, repo)
		require.Contains(t, unsentOf(t, third, repo), last.String())
	}
}

func TestPositionsPassThoseOfAFormerPrimaryThatJumpedLater(t *testing.T) {
	t.Parallel()
	a := start(t, small...)
	b := follow(t, a, new(relay.Link), small...)
	work := a.NewRepo("app")
	work.Commit("one", "file", "one")
	promote(t, b)
	a.Quorate("status", "--wait", harness.Timeout.String())
	lose(b, a)
	quiet := time.Now().Format(time.RFC3339Nano)
	work.Git("push", a.Remote(0, "app"), "main:mistake")
	a.Quorate("repo", "restore", "app", "--time", quiet)
	require.Empty(t, work.Git("ls-remote", a.Remote(0, "app")), "the first push after a switch can be undone")
	a.Kill("gateway1")
	b.Up()
	work.Git("push", b.Remote(0, "app"), "main")
	shown := positionOfApp(b)
	a.Up()
	awaitSameList(t, a, b, "")
	require.Greater(t, positionOfApp(a), shown)
}

func TestASwitchHandsOverABacklogThatIsTooLargeToName(t *testing.T) {
	t.Parallel()
	a, hooks := start(t, small...), newReceiver(t)
	allowWebhooks(t, a)
	b := follow(t, a, new(relay.Link), small...)
	allowWebhooks(t, b)
	work, api := a.NewRepo("app"), a.REST(a.Token, 0)
	work.Commit("one", "file", "one")
	work.Git("push", a.Remote(0, "app"), "main")
	hooks.down.Store(true)
	api.Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	const forks = 1030
	var forking errgroup.Group
	forking.SetLimit(8)
	for i := range forks {
		forking.Go(func() error {
			for began := time.Now(); ; { // A busy cluster may refuse one.
				_, err := a.API.Create(t.Context(), fmt.Sprint("app~", i), types.CreateRequest{ForkOf: "app"})
				if client.Status(err) < http.StatusInternalServerError || time.Since(began) > harness.Timeout {
					return err
				}
			}
		})
	}
	require.NoError(t, forking.Wait())
	api.Call("PATCH webhooks", `{"post_receive": {"url": ""}}`).Is(200)
	promote(t, b)
	hooks.down.Store(false)
	b.REST(b.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	require.Eventually(t, func() bool {
		hooks.mu.Lock()
		defer hooks.mu.Unlock()
		for i := range forks {
			if !slices.Contains(hooks.heard[fmt.Sprint("/all/app~", i)], "main") {
				return false
			}
		}
		return true
	}, harness.Timeout, 50*time.Millisecond)
}
