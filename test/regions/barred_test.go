package regions_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/gateway/region/link"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// door returns a URL that leads to a cluster's first gateway, for the calls of those regions whose credentials are let in.
func door(t *testing.T, c *harness.Cluster, letsIn func(authorization string) bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", c.Port)})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, link.Path) && !letsIn(r.Header.Get("Authorization")) {
			panic(http.ErrAbortHandler)
		}
		_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/1 supports it.
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func TestARemovedRegionStopsNoPrimaryThroughAThird(t *testing.T) {
	t.Parallel()
	east, west, north, work := start(t, small...), prepare(t), prepare(t), gittest.New(t, git.SHA1)
	var wests atomic.Pointer[string]
	var cutsWest, cutsAll atomic.Bool
	toEast := door(t, east, func(authorization string) bool {
		wests.CompareAndSwap(nil, &authorization)
		return !cutsAll.Load() && (!cutsWest.Load() || authorization != *wests.Load())
	})
	toWest := door(t, west, func(authorization string) bool { return authorization != "" }) // A removed region is greeted without any.
	east.Quorate("repo", "create", "app")
	advance(work, east)
	flags := append([]string{"--controls=1", "--groups=64", "--follow", east.Dir, "--primary-url", toEast}, small...)
	west.Up(append(flags, "--own-url", toWest)...)
	awaitStatus(t, west, "Healthy.")
	north.Up(flags...)
	easts, norths := nameOf(t, east), nameOf(t, north)
	awaitStatus(t, north, "Healthy.", nameOf(t, west))
	awaitStatus(t, west, norths)

	cutsAll.Store(true)
	cutsWest.Store(true)
	north.Kill("gateway1") // A call of its that has begun could still bring it the removal.
	east.Quorate("regions", "remove", nameOf(t, west))
	west.Kill("gateway1")
	west.Start("gateway1")
	north.Start("gateway1")
	awaitStatus(t, west, "cannot reach its primary")
	if forced := west.Try("promote", "--accept-loss"); forced.Code != 0 { // East reaches north, which may have passed its word on by now.
		forced.Fails(t, "is the primary of its own term, but it refuses clients")
	}
	cutsAll.Store(false)
	awaitStatus(t, west, "the region "+easts+" refuses this one")
	gitFails(t, work, "refuses this one", "push", west.Remote(0, "app"), "main:other")
	awaitStatus(t, north, "a region that "+easts+" had removed", "promote --over "+nameOf(t, west)+"` at "+easts)
	advance(work, east)

	north.Try("promote", "--accept-loss").Fails(t, eachWasPromoted)
	awaitStatus(t, north, eachWasPromoted, "this one refuses clients")
	advance(work, east)
	east.Kill("gateway1")
	east.Up()
	advance(work, east)
	awaitStatus(t, east, "Healthy.", "promote --over "+norths)
	east.Quorate("promote", "--over", norths)
	awaitStatus(t, north, "this cluster, a follower", "Healthy.")
	requireSame(t, east, north, "app")
}

func TestARemovedRegionCannotBeChosenOverItsDeadRemover(t *testing.T) {
	t.Parallel()
	east, west, _ := pairWithApp(t, new(relay.Link))
	north := follow(t, east, new(relay.Link), small...)
	awaitStatus(t, north, "Healthy.")
	wests, norths := nameOf(t, west), nameOf(t, north)
	west.Kill("gateway1")
	promote(t, north)
	north.Quorate("regions", "remove", wests)
	harness.Eventually(t, func() error {
		if list := east.Try("regions", "list").Stdout; !strings.Contains(list, norths) || strings.Contains(list, wests) {
			return fmt.Errorf("the removal has not crossed: %s", list)
		}
		return nil
	})
	awaitStatus(t, east, "this cluster, a follower", "Healthy.")
	killAll(north)
	lose(east, west)
	east.Start("gateway1")
	awaitStatus(t, west, "refuses this one")
	west.Try("promote", "--over", norths).Fails(t, "nothing has changed, as "+nameOf(t, east)+" has removed this region")
}
