package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/bench/smart"
)

// The server answers no push until more are in flight than there are branches, so a generator that queued would time out.
func TestAStallNeitherQueuesPushesNorLengthensListings(t *testing.T) {
	const inFlight = 2 * maxWriters
	var loading atomic.Bool
	var held atomic.Int32
	var branches sync.Map
	released := make(chan struct{})
	server := &fake{push: func(r *fakeRepo, p *fakePush) string {
		if strings.HasPrefix(p.updates[0].Ref, "refs/heads/work/") {
			branches.Store(p.updates[0].Ref, true)
		}
		return r.swap(p)
	}}
	target := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if loading.Load() && strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			if held.Add(1) == inFlight {
				close(released)
			}
			select {
			case <-released:
			case <-time.After(brief.Timeout):
			}
		}
		server.ServeHTTP(w, r)
	}))
	target.Progress = func(phase string) { loading.Store(phase != "setting up") }
	options := brief
	options.Reads = 0
	result := drive(t, target, options, &Fleet{Repos: 1, Rate: 4000, Clients: 1, MaxPack: 2000})
	require.Empty(t, result.Check.Breaches)
	require.Empty(t, result.Errors)
	require.Greater(t, result.Check.Pushes, inFlight)
	var count int
	for range branches.Range {
		count++
	}
	require.Greater(t, count, maxWriters)
	require.LessOrEqual(t, count, maxWriters+sharedBranches)
}

func TestARefusalEndsItsConnection(t *testing.T) {
	var connections atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/busy") {
			http.Error(w, "busy", http.StatusServiceUnavailable)
		}
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	client, err := smart.New([]string{server.URL}, "token", nil)
	require.NoError(t, err)
	defer client.Close()
	for _, repo := range []string{"calm", "calm", "busy", "busy", "calm"} {
		s := client.Begin(time.Now().Add(time.Minute))
		_, _ = s.Advertise(repo, nil)
		s.End()
	}
	require.EqualValues(t, 3, connections.Load())
}

func TestEachTryOfAPushIsCountedAndAFailedOneIsChargedTheTimeout(t *testing.T) {
	var tries atomic.Int32
	server := &fake{push: func(r *fakeRepo, p *fakePush) string {
		if tries.Add(1) == 1 {
			return "busy"
		}
		return r.swap(p)
	}}
	options := brief
	options.Reads, options.Retries, options.Duration = 0, 1, time.Hour
	result := drive(t, serve(t, server), options, &Fleet{Repos: 1, Rate: 1e-6, Clients: 1}) // Only the first arrival falls in the hour.
	pushes := result.Rows[0].Pushes
	require.Equal(t, []int{1, 1}, []int{pushes.Refused, pushes.OK})
	require.InDelta(t, options.Timeout.Milliseconds(), pushes.WaitMs.Max, 1)
}
