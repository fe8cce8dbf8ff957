package regions_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/test/harness"
)

func TestARegionIsNeverBothRemovedAndPromoted(t *testing.T) {
	t.Parallel()
	east, west := start(t, "--nodes=1", "--replicas=1"), prepare(t)
	target, err := url.Parse(east.URLs[0])
	require.NoError(t, err)
	proxy, asked := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	// The primary waits for a paused gateway after it has looked at its successor, and before it yields.
	pause := sync.OnceFunc(func() {
		east.Pause("gateway2")
		close(asked)
	})
	answered := make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/yield") {
			pause()
			defer answer()
			r = r.WithContext(t.Context()) // The news that the follower has given up may come late.
		}
		proxy.ServeHTTP(w, r)
	}))
	defer link.Close()
	defer killAll(west)
	west.Up(append([]string{"--controls=1", "--groups=64", "--follow", east.Dir, "--primary-url", link.URL}, small...)...)
	west.Quorate("status", "--wait", harness.Timeout.String())
	own := func(c *harness.Cluster) (self types.RegionStatus) {
		status, err := c.API.GetStatus(t.Context())
		require.NoError(t, err)
		for _, region := range status.Regions {
			if region.Self {
				self = region
			}
		}
		return self
	}
	name := own(west).Name

	await := func(event chan struct{}) {
		select {
		case <-event:
		case <-time.After(harness.Timeout):
			t.Fatal("the primary has not answered a call to yield")
		}
	}
	const step = 300 * time.Millisecond
	var promoting, removing errgroup.Group
	promoting.Go(func() error {
		for { // A slow machine may keep it from beginning.
			_, err := west.API.PromoteRegion(t.Context(), types.PromoteRequest{})
			select {
			case <-asked:
				return err
			case <-t.Context().Done():
				return err
			case <-time.After(step):
			}
		}
	})
	await(asked)
	time.Sleep(step)
	removing.Go(func() error { return east.API.RemoveRegion(t.Context(), name) })
	time.Sleep(step)
	east.Resume("gateway2")
	await(answered)
	promoteErr, removeErr := promoting.Wait(), removing.Wait()
	t.Logf("promote: %v; remove: %v", promoteErr, removeErr)
	if removeErr != nil && !strings.Contains(removeErr.Error(), auth.ErrNotEverywhere.Error()) { // With that error it is stored.
		refusals := "the primary region is changing|" + regexp.QuoteMeta(name) + " is the primary: promote another region first"
		require.Regexp(t, refusals, removeErr.Error(), "only the switch may refuse the removal")
		return
	}
	require.True(t, promoteErr != nil && own(east).Primary, "the primary has yielded to a region that it removed")
}
