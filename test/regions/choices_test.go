package regions_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// These tests are of switches that are cut off and of snapshots, after which no push may leave its branch unless an operator has asked.

// filter is a link to a cluster's first gateway that drops the calls for which a function holds.
type filter struct {
	url   string
	drops atomic.Pointer[func(verb string) bool]
}

func newFilter(t *testing.T, c *harness.Cluster) *filter {
	f, proxy := new(filter), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", c.Port)})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if drops := f.drops.Load(); drops != nil && (*drops)(path.Base(r.URL.Path)) {
			panic(http.ErrAbortHandler)
		}
		_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/1 supports it.
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	f.url = server.URL
	return f
}

func (f *filter) drop(calls func(verb string) bool) { f.drops.Store(&calls) }
func (f *filter) cut()                              { f.drop(func(string) bool { return true }) }
func (f *filter) heal()                             { f.drops.Store(nil) }

// filteredPair is pairWithApp with a filter in front of each region.
func filteredPair(t *testing.T, flags ...string) (east, west *harness.Cluster, toEast, toWest *filter, work *gittest.Repo) {
	east, west, work = start(t, small...), prepare(t), gittest.New(t, git.SHA1)
	toEast, toWest = newFilter(t, east), newFilter(t, west)
	east.Quorate("repo", "create", "app")
	advance(work, east)
	west.Up(append([]string{
		"--controls=1", "--groups=64", "--nodes=1", "--replicas=1", "--follow", east.Dir, "--primary-url", toEast.url, "--own-url", toWest.url,
	}, flags...)...)
	awaitStatus(t, west, "Healthy.")
	return east, west, toEast, toWest, work
}

// beginSwitch returns once a follower is draining its primary, which it cannot finish until the filter is changed.
func beginSwitch(t *testing.T, west *harness.Cluster, toEast *filter) <-chan error {
	var yielded atomic.Bool
	toEast.drop(func(verb string) bool {
		yielded.CompareAndSwap(false, verb == "yield")
		return verb == "feed" && yielded.Load()
	})
	planned := make(chan error, 1)
	go func() {
		_, err := west.API.PromoteRegion(t.Context(), types.PromoteRequest{})
		planned <- err
	}()
	harness.Eventually(t, func() error {
		if list := west.Try("regions", "list").Stdout; strings.Contains(list, "the primary") {
			return fmt.Errorf("west is not draining: %s", list)
		}
		return nil
	})
	return planned
}

func TestASwitchThatIsCutOffAndForcedAtBothEndsMakesRivals(t *testing.T) {
	t.Parallel()
	east, west, toEast, toWest, work := filteredPair(t, "--gateways=1")
	planned := beginSwitch(t, west, toEast)
	toEast.cut()
	toWest.cut()
	east.Quorate("promote", "--accept-loss")
	east.Kill("gateway1")
	west.Quorate("promote", "--accept-loss")
	require.ErrorContains(t, <-planned, "by a forced promotion", "the first command must not say that nothing was lost")
	tip := advance(work, west)

	toEast.heal()
	toWest.heal()
	east.Up()
	awaitStatus(t, east, eachWasPromoted, "this one refuses clients")
	require.ErrorContains(t, east.API.Ready(t.Context()), eachWasPromoted)
	east.Try("regions", "unsent").Fails(t, "may be incomplete")
	require.Contains(t, work.Git("ls-remote", west.Remote(0, "app")), tip)
}

func TestAPrimaryThatIsChosenAgainIsNotDeposedByALostSuccessor(t *testing.T) {
	t.Parallel()
	east, west, toEast, toWest, work := filteredPair(t, "--gateways=1")
	toEast.cut()
	toWest.cut()
	west.Quorate("promote", "--accept-loss")
	west.Kill("gateway1")
	east.Quorate("promote", "--accept-loss")
	tip := advance(work, east)
	toEast.heal()
	toWest.heal()
	west.Up()
	awaitStatus(t, west, eachWasPromoted, "this one refuses clients")
	require.Contains(t, work.Git("ls-remote", east.Remote(0, "app")), tip)
}

func TestARemovedRegionThatWasForcedStaysStoppedWhenItIsCutOff(t *testing.T) {
	t.Parallel()
	east, west, toEast, toWest, work := filteredPair(t, "--gateways=1")
	easts, wests := nameOf(t, east), nameOf(t, west)
	west.Kill("gateway1")
	toEast.cut()
	toWest.cut()
	east.Quorate("regions", "remove", wests)
	west.Up()
	west.Quorate("promote", "--accept-loss")
	toEast.heal()
	awaitStatus(t, west, "refuses this one")
	harness.Eventually(t, func() error {
		if record := storedRow(t, west, "region", "record"); !strings.Contains(record, "refused_by") {
			return fmt.Errorf("the refusal is not stored: %s", record)
		}
		return nil
	})
	toEast.cut()
	west.Kill("gateway1")
	west.Up()
	gitFails(t, work, "refuses this one", "push", west.Remote(0, "app"), "main:other")
	west.Quorate("regions", "remove", easts)
	awaitStatus(t, west, "Healthy.")
	advance(work, west)
}

func TestARegionLearnsOfItsRemovalFromAnotherFollower(t *testing.T) {
	t.Parallel()
	east, west, _ := pairWithApp(t, new(relay.Link))
	north, wests := follow(t, east, new(relay.Link), small...), nameOf(t, west)
	awaitStatus(t, north, "Healthy.", wests)
	awaitStatus(t, west, nameOf(t, north))
	harness.Eventually(t, func() error {
		if storedRow(t, west, "regions", nameOf(t, north)) == "" {
			return fmt.Errorf("west has not stored north's row")
		}
		return nil
	})
	west.Kill("gateway1")
	east.Quorate("regions", "remove", wests)
	harness.Eventually(t, func() error {
		if list := north.Try("regions", "list").Stdout; strings.Contains(list, wests) {
			return fmt.Errorf("the removal has not crossed: %s", list)
		}
		return nil
	})
	killAll(east)
	west.Up()
	awaitStatus(t, west, "this cluster has been removed")
	west.Try("regions", "unsent").Fails(t, "has been removed")
	west.Try("promote", "--accept-loss").Fails(t, "has been removed")
}

func TestAPrimaryThatIsPutBackToBeforeItsFirstFollowerFollowsItsSuccessor(t *testing.T) {
	t.Parallel()
	east, work := start(t, small...), gittest.New(t, git.SHA1)
	east.Quorate("repo", "create", "app")
	advance(work, east)
	putBack := snapshot(t, east)
	west := follow(t, east, new(relay.Link), small...)
	advance(work, east)
	awaitSameList(t, east, west, "")
	awaitStatus(t, west, "Healthy.")
	lose(east, west)
	putBack()
	awaitStatus(t, east, "this cluster, a follower", "Healthy.")
	advance(work, east)
	requireSame(t, west, east, "app")
	east.Kill("gateway1")
	east.Up()
	awaitStatus(t, east, "this cluster, a follower", "Healthy.")
	promote(t, east)
}

// Its nodes may come back from a snapshot that is a moment older than control's, which nothing in the cluster can tell.
func TestAFollowerWhoseNodesHaveRestartedTrustsNoCheckpoint(t *testing.T) {
	t.Parallel()
	_, west, toEast, _, _ := filteredPair(t, "--gateways=1")
	var compares atomic.Bool
	toEast.drop(func(verb string) bool {
		compares.CompareAndSwap(false, verb == "list")
		return verb == "list"
	})
	west.Kill("gateway1")
	west.Up()
	awaitStatus(t, west, "Healthy.")
	require.False(t, compares.Load(), "a gateway's restart loses no copy")

	killAll(west)
	west.Up()
	require.NotContains(t, awaitStatus(t, west, "has yet to finish comparing"), "Healthy.")
	harness.Eventually(t, func() error {
		if !compares.Load() {
			return errors.New("the follower has not asked for the primary's list")
		}
		return nil
	})
	toEast.heal()
	awaitStatus(t, west, "Healthy.")
	promote(t, west)
}

func TestAFollowerServesNoStateThatItsPrimaryHasLost(t *testing.T) {
	t.Parallel()
	east, west, toEast, _, work := filteredPair(t, "--gateways=2")
	putBack := snapshot(t, east)
	for range 3 {
		advance(work, east)
	}
	awaitSameList(t, east, west, "")
	// Only a reader's own question can now show that the copy is of another history.
	toEast.drop(func(verb string) bool { return verb == "feed" || verb == "list" })
	putBack()
	tip := work.Commit("after the snapshot").String()
	work.Git("push", east.Remote(0, "app"), "main:new")
	other := 1 - int(protocol.GroupOf("app", 2)) // That gateway leaves the copying to its peer.
	require.Contains(t, work.Git("ls-remote", west.Remote(other, "app")), tip)
}
