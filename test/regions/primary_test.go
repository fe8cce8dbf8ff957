package regions_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/region/link"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// nameOf returns a cluster's name among the regions.
func nameOf(t *testing.T, c *harness.Cluster) string {
	status, err := c.API.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Regions[slices.IndexFunc(status.Regions, func(r types.RegionStatus) bool { return r.Self })].Name
}

// deadURL is at a port of a cluster's on which nothing listens.
func deadURL(c *harness.Cluster) string { return fmt.Sprint("http://127.0.0.1:", c.Port+9) }

// advance pushes a new commit to the main of "app", and returns it.
func advance(work *gittest.Repo, c *harness.Cluster) string {
	tip := work.Commit("next", "file", noise(10))
	work.Git("push", c.Remote(0, "app"), "main")
	return tip.String()
}

// awaitStatus waits until one status has all of some texts.
func awaitStatus(t *testing.T, c *harness.Cluster, texts ...string) (status string) {
	t.Helper()
	harness.Eventually(t, func() error {
		status = c.Try("status").Stdout
		if i := slices.IndexFunc(texts, func(text string) bool { return !strings.Contains(status, text) }); i >= 0 {
			return fmt.Errorf("no %q in\n%s", texts[i], status)
		}
		return nil
	})
	return status
}

// pairWithApp returns a small primary and a small follower that has copied its repository "app".
func pairWithApp(t *testing.T, link *relay.Link) (a, b *harness.Cluster, work *gittest.Repo) {
	a, work = start(t, small...), gittest.New(t, git.SHA1)
	a.Quorate("repo", "create", "app")
	advance(work, a)
	b = follow(t, a, link, small...)
	awaitSameList(t, a, b, "")
	awaitStatus(t, b, "Healthy.")
	return a, b, work
}

func TestARemovedPrimaryThatReturnsServesNothing(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	name := nameOf(t, a)
	killAll(a)
	b.Quorate("promote", "--accept-loss")
	b.Quorate("regions", "remove", name)
	a.Up()
	gitFails(t, work, "has been removed", "ls-remote", a.Remote(0, "app"))
	gitFails(t, work, "has been removed", "push", a.Remote(0, "app"), "main:rival")
	require.NotContains(t, awaitStatus(t, a, "has been removed from the regions", "1 refusing reads too"), "promote")
	a.Try("regions", "unsent").Fails(t, "quorate export")
	a.Try("promote", "--accept-loss").Fails(t, "has been removed")
}

func TestARemovalThatNeverCrossedReachesTheNextPrimary(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, _ := pairWithApp(t, link)
	third := follow(t, a, link, small...)
	awaitStatus(t, third, "Healthy.")
	name := nameOf(t, third)
	awaitStatus(t, b, name)
	promote(t, b) // So both have stored its row.
	awaitStatus(t, a, "this cluster, a follower", "Healthy.")
	a.Kill("gateway1")
	third.Kill("gateway1")
	b.Quorate("regions", "remove", name)
	lose(b, a)
	third.Up()
	awaitStatus(t, third, "Healthy.")
	b.Up()
	awaitStatus(t, third, "has been removed")
}

func TestAPrimaryThatReturnsFollowsOneThatItHasNeverHeardOf(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, work := pairWithApp(t, link)
	killAll(a)
	b.Quorate("promote", "--accept-loss")
	third := follow(t, b, link, small...)
	promote(t, third)
	tip := advance(work, third)
	killAll(b)
	a.Up()
	awaitStatus(t, a, "this cluster, a follower", "Healthy.")
	require.Contains(t, work.Git("ls-remote", a.Remote(0, "app")), tip)
}

func TestAPrimaryThatWasPausedAcrossAPromotionServesNothingOld(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, &relay.Link{Delay: 50 * time.Millisecond})
	old := work.ID("main").String()
	promote(t, b) // A new cluster's first change of its tables takes seconds.
	promote(t, a)
	awaitStatus(t, b, "Healthy.")
	a.Quorate("regions", "address", nameOf(t, a), deadURL(a)) // The promotion must not be drawn out by timeouts.
	harness.Eventually(t, func() error {
		if _, err := work.Try(nil, "ls-remote", b.Remote(0, "app")); err == nil {
			return fmt.Errorf("the follower does not yet call %s", deadURL(a))
		}
		return nil
	})
	a.Pause("gateway1")
	b.Quorate("promote", "--accept-loss")
	advance(work, b)
	a.Resume("gateway1")
	require.NotContains(t, a.REST(a.Token, 0).Call("GET repos/app/-/refs", "").Body, old)
}

func TestEveryWriteOfAGatewayThatHearsLateIsInAnUnsentFork(t *testing.T) {
	t.Parallel()
	a, b := start(t, "--nodes=1", "--replicas=1"), prepare(t)
	var toA, toB, toControl relay.Link
	b.Up(slices.Concat(small, []string{"--controls=1", "--groups=64", "--follow", a.Dir},
		through(t, &toA, "--primary-url", a, 1), through(t, &toB, "--own-url", b, 1))...)
	file := filepath.Join(a.Dir, "config", "gateway2", "config.toml")
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	control := string(regexp.MustCompile(`(?m)^controls = \['(.*)'\]`).FindSubmatch(text)[1])
	require.NoError(t, os.WriteFile(file, []byte(strings.ReplaceAll(string(text), control, toControl.Proxy(t, control))), 0o600))
	a.Kill("gateway2")
	a.Up()
	awaitStatus(t, b, "Healthy.")

	healToA, healToB, healControl := toA.Hold(), toB.Hold(), toControl.Hold()
	for _, heal := range []func(){healToA, healToB, healControl} {
		defer heal()
	}
	b.Quorate("promote", "--accept-loss")
	// The first gateway is told, and at once compares everything. The second hears with its next greeting, or from the nodes.
	healAfresh := sync.OnceFunc(func() { toB.Break(); healToB() })
	commit := `{"branch": "main", "old": "` + strings.Repeat("0", 40) + `", "message": "m", "changes": [{"path": "f", "content": "x"}]}`
	var acknowledged []string
	for i, second := 0, a.REST(a.Token, 1); ; i++ {
		repo := fmt.Sprint("r", i)
		if second.Call("PUT repos/"+repo, "{}").Status == 201 && second.Call("POST repos/"+repo+"/-/commits", commit).Status == 200 {
			if b.REST(b.Token, 0).Call("GET repos/"+repo+"/-/refs", "").Status == 200 { // It was passed on.
				break
			}
			acknowledged = append(acknowledged, repo)
			healToA()
		}
		log, err := os.ReadFile(a.Process("gateway1").Log)
		require.NoError(t, err)
		if strings.Contains(string(log), "has been promoted") {
			healAfresh()
		}
		require.Less(t, i, 3000, "the second gateway never hears")
		time.Sleep(20 * time.Millisecond)
	}
	healControl()
	harness.Eventually(t, func() error {
		list, err := a.API.ListUnsent(t.Context())
		for _, repo := range acknowledged {
			if err == nil && !slices.ContainsFunc(list.Unsent, func(u types.Unsent) bool { return u.Repository == repo }) {
				err = fmt.Errorf("the write to %s, of %d, is in no unsent fork", repo, len(acknowledged))
			}
		}
		return err
	})
}

func TestAChangeOfTheWebhooksThatArrivesAcrossASwitchIsNotLost(t *testing.T) {
	t.Parallel()
	a, b, _ := pairWithApp(t, new(relay.Link))
	conn, err := net.Dial("tcp", strings.TrimPrefix(a.URLs[0], "http://"))
	require.NoError(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	statusAfter := func(text string) int {
		_, err := fmt.Fprint(conn, text)
		require.NoError(t, err)
		response, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	const hook = "https://hooks.example.com/strict" // No push follows, so it is never called.
	body := `{"pre_receive": {"url": "` + hook + `", "secret": "0123456789abcdef"}}`
	head := fmt.Sprintf("PATCH /api/v1/webhooks HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: %d\r\nAuthorization: Bearer %s\r\n\r\n", len(body), a.Token)
	require.Equal(t, http.StatusContinue, statusAfter(head))
	promote(t, b)
	require.Equal(t, http.StatusOK, statusAfter(body))
	b.REST(b.Token, 0).Call("GET webhooks", "").Is(200, hook)

	// A handler that was past that point at the switch writes to its own control, as this does.
	cfg := config.DefaultGateway()
	require.NoError(t, config.Load(filepath.Join(a.Dir, "config", "gateway1", "config.toml"), cfg))
	cfg.State = t.TempDir()
	control, err := clustermap.Connect(&cfg.Process, types.Process{})
	require.NoError(t, err)
	defer control.Close()
	former, err := region.New(cfg, control)
	require.NoError(t, err)
	defer former.Close()
	err = clustermap.NewTable[string](control, "webhooks").Update(t.Context(), "late", func(string, bool) (string, error) { return hook, nil })
	require.ErrorIs(t, err, admission.ErrBusy)
}

func TestAFollowerWithoutControlServesByNewRightsAndCannotStopItsPrimary(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	token := strings.TrimSpace(a.Quorate("token", "create", "--repo=*", "--scope=read"))
	b.Kill("control1")
	b.Try("promote").Fails(t, "nothing has changed")
	tip := advance(work, a)
	a.Quorate("token", "revoke", token)
	b.REST(b.Token, 0).Call("GET repos/app/-/refs", "").Is(200, tip)
	b.REST(token, 0).Call("GET repos/app/-/refs", "").Is(401, "revoked")
}

func TestASwitchThatCannotEndIsNotBegunOrIsCalledOff(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"the operator", "itself"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			a, b, work := pairWithApp(t, new(relay.Link))
			b.Kill("node1")
			awaitStatus(t, a, "a follower, refusing all repositories", "Healthy.")
			b.Try("promote").Fails(t, "nothing has changed")
			advance(work, a)

			// The follower's call, as if its node had died just after the checks.
			e, err := region.ReadEnrolment(filepath.Join(b.Dir, "keys", "follow.json"))
			require.NoError(t, err)
			yield, err := http.NewRequestWithContext(t.Context(), http.MethodPost, a.URLs[0]+link.Path+"yield", nil)
			require.NoError(t, err)
			yield.Header = http.Header{"Authorization": {"Bearer " + e.Secret}, "Quorate-Term": {fmt.Sprint(e.Term)}}
			response, err := http.DefaultClient.Do(yield)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			if by == "the operator" {
				awaitStatus(t, a, "is unfinished")
				awaitStatus(t, b, "is unfinished")
				require.Contains(t, a.Quorate("promote"), "This cluster is the primary")
			}
			awaitStatus(t, a, "this cluster, the primary", "Healthy.")
			advance(work, a)
			b.Up()
			awaitSameList(t, a, b, "")
			requireSame(t, a, b, "app")
			require.Empty(t, b.Quorate("regions", "unsent"))
		})
	}
}

func TestFollowersFindAPrimaryThatHasMovedAndOutliveAnotherAtTheirURL(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	name, caches := nameOf(t, a), []*harness.Cluster{prepare(t), prepare(t)}
	for _, cache := range caches {
		cache.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir, "--follow-prefix=app", "--own-url", deadURL(a)}, small...)...)
	}
	cache := caches[0]
	require.Contains(t, a.Quorate("regions", "list"), nameOf(t, cache))

	a.Quorate("regions", "address", name, deadURL(a))
	awaitStatus(t, b, "cannot reach its primary", "1 refusing reads too")
	awaitStatus(t, cache, "cannot reach its primary")
	a.Quorate("regions", "address", name, a.URLs[0])
	cache.Quorate("regions", "address", name, a.URLs[0])
	tip := advance(work, a)
	for _, c := range []*harness.Cluster{b, cache} {
		awaitStatus(t, c, "Healthy.")
		require.Contains(t, work.Git("ls-remote", c.Remote(0, "app")), tip)
	}

	a.Quorate("regions", "remove", nameOf(t, cache))
	require.NotContains(t, awaitStatus(t, cache, "has been removed from the regions"), "promote")
}
