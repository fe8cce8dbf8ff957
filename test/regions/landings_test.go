package regions_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestAFormerPrimaryForgetsTheLandingsThatNeverCrossed(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	repos := []string{"first", "later"}
	base := work.Commit("base", "base", "base").String()
	work.Commit("tip", "tip", "tip")
	for _, repo := range repos {
		a.Quorate("repo", "create", repo)
		a.Quorate("repo", "settings", repo, "--landing")
		work.Git("push", a.Remote(0, repo), "main")
	}
	land := func(c *harness.Cluster, repo, file string) {
		work.Git("reset", "--hard", base)
		work.Commit(file, file, file)
		work.Git("push", c.Remote(0, repo), "main:refs/land/main")
	}
	rows := func(c *harness.Cluster, repo string) string {
		return c.REST(a.Token, 0).Call("GET repos/"+repo+"/-/landings", "").Is(200).Body
	}
	land(a, "later", "crossed")
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	for _, repo := range repos {
		land(a, repo, "lost")
	}
	lose(a, b)
	land(b, "later", "next")
	wanted := []string{rows(b, "first"), rows(b, "later")}
	a.Up()
	promote(t, a)
	require.Equal(t, wanted, []string{rows(a, "first"), rows(a, "later")})
	killAll(a)
	a.Up()
	require.Equal(t, wanted, []string{rows(a, "first"), rows(a, "later")})
	a.Quorate("verify")
}

func TestRowsOfLostLandingsAreReplacedByMoreThanOneEntryHolds(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	add := func(c *harness.Cluster, branch string, count int) {
		var page types.AddLandingsRequest
		for i := range count {
			id := fmt.Appendf(nil, "%020d", i)
			row, err := (&pb.Consumed{Ref: "refs/heads/" + branch + strings.Repeat("/long", 180), Commit: id, Old: id, New: id}).MarshalVT()
			require.NoError(t, err)
			page.Rows = append(page.Rows, row)
		}
		_, err := c.API.AddLandings(t.Context(), "app", page)
		require.NoError(t, err)
	}
	lastRows := func(c *harness.Cluster) string {
		return c.REST(a.Token, 0).Call("GET repos/app/-/landings?from=10000", "").Is(200).Body
	}
	add(a, "crossed", 1)
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	add(a, "lost", 2)
	lose(a, b)
	for i := range 10 { // Each is nearly a megabyte.
		add(b, fmt.Sprint("next", i), types.MaxPage)
	}
	advance(work, b)
	wanted, refs := lastRows(b), work.Git("ls-remote", b.Remote(0, "app"))
	a.Up()
	promote(t, a)
	require.Equal(t, wanted, lastRows(a))
	require.Equal(t, refs, work.Git("ls-remote", a.Remote(0, "app")))
	a.Quorate("verify")
}

func TestACopyKeepsItsRowsAndStaysWholeIfThePrimaryIsLostMeanwhile(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"rows", "pack"} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			a, b, work := start(t, small...), prepare(t), gittest.New(t, git.SHA1)
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", b.Port)})
			var asked atomic.Bool
			link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if path.Base(r.URL.Path) == verb {
					asked.Store(true)
					panic(http.ErrAbortHandler)
				}
				proxy.ServeHTTP(w, r)
			}))
			defer link.Close()
			defer killAll(a)
			b.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir, "--own-url", link.URL}, small...)...)
			a.Quorate("repo", "create", "app")
			a.Quorate("repo", "settings", "app", "--landing")
			base := advance(work, a)
			advance(work, a)
			land := func(file string) string {
				work.Git("reset", "--hard", base)
				refspec := work.Commit(file, file, file).String() + ":refs/land/main"
				work.Git("push", a.Remote(0, "app"), refspec)
				return refspec
			}
			crossed := land("crossed")
			awaitSameList(t, a, b, "")
			awaitStatus(t, b, "Healthy.")
			b.Kill("gateway1")
			lost := land("lost")
			rows := func() string { return a.REST(a.Token, 0).Call("GET repos/app/-/landings", "").Is(200).Body }
			refs, remembered := work.Git("ls-remote", a.Remote(0, "app")), rows()
			lose(a, b)
			work.Commit("next", "next", "next")
			work.Git("push", b.Remote(0, "app"), "main:next")
			a.Start("gateway1")
			require.Eventually(t, asked.Load, harness.Timeout, 10*time.Millisecond)
			killAll(b)
			a.Quorate("promote", "--accept-loss")
			for _, refspec := range []string{crossed, lost} {
				work.Git("push", a.Remote(0, "app"), refspec)
			}
			require.Equal(t, refs, work.Git("ls-remote", a.Remote(0, "app")))
			require.Equal(t, remembered, rows())
		})
	}
}
