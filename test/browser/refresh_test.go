//go:build browser

package browser

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/gateway/activity"
	"quorate/internal/gateway/statuspage"
)

// servePage opens the page of a cluster that is as status says, over a link with a round trip.
func servePage(t *testing.T, roundTrip time.Duration, pushes *activity.Tally, status func(context.Context) *types.Status) *tab {
	access, admin := authtest.NewAccess(t)
	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("/", statuspage.New(statuspage.Options{Gateway: "gateway7", Access: access, Activity: pushes, Status: status}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(roundTrip)
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return open(t, server.URL, admin.Secret)
}

func TestOnAPhoneARefreshShowsEveryChangeAndDisturbsNothing(t *testing.T) {
	long := strings.Repeat("storage-east-", 4)
	var failed atomic.Bool
	tab := servePage(t, 0, &activity.Tally{}, func(context.Context) *types.Status {
		s := &types.Status{ControlUp: true, Repositories: &types.Repositories{Total: 200}}
		for i := range 3 {
			name := fmt.Sprint(long, i)
			s.Nodes = append(s.Nodes, types.NodeStatus{Name: name, Machine: name, Address: name + ":7411", Up: i == 0 || !failed.Load()})
			s.Busiest = append(s.Busiest, types.Busy{Repo: "team/" + name, Requests: 9})
		}
		s.Nodes[1].Groups, s.Nodes[1].Stale, s.Nodes[1].StaleNames = 16384, 4800, []string{long}
		s.Nodes[0].Drain = &types.Drain{}
		if failed.Load() {
			s.Repositories.Unavailable = 200
		}
		return s
	})
	tab.resize(390)
	tab.await("#health", "Drained, and safe to stop:\n"+long+"0")
	evaluate[bool](tab, `document.body.style.overflowAnchor = "none", scrollTo(0, 300), getSelection().selectAllChildren(document.querySelector(".nodes td")), true`)
	failed.Store(true)
	tab.await("#node-"+long+"1", "down")
	tab.await("#repositories", "Refusing pushes\n200")
	require.Equal(t, 300, evaluate[int](tab, `scrollY`))
	require.Equal(t, long+"0", evaluate[string](tab, `getSelection().toString()`))
	require.Zero(t, evaluate[int](tab, `[...document.querySelectorAll("td")].filter((td) => td.scrollWidth > td.clientWidth).length`), "cut")
	require.Zero(t, evaluate[int](tab, `[...document.querySelectorAll("td, progress")].filter((e) => e.getBoundingClientRect().right > innerWidth).length`), "out of view")
	tab.photograph("phone")
	require.Equal(t, 390, evaluate[int](tab, `document.documentElement.scrollWidth`))
	require.Empty(t, tab.complaints())
}

func TestOverASlowLinkThePageShowsWhatArrives(t *testing.T) {
	t.Parallel()
	var failed atomic.Bool
	tab := servePage(t, 2*time.Second, &activity.Tally{}, func(context.Context) *types.Status {
		if failed.Load() {
			return &types.Status{ControlUp: true, Problems: []types.Problem{{What: "nodes down: node2"}}}
		}
		return &types.Status{ControlUp: true, Healthy: true}
	})
	tab.await("#health.good", "Healthy")
	failed.Store(true)
	tab.await("#health h2", "Serving, but not healthy")
}
