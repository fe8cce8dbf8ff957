package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/protocol/pb"
)

func TestTheClustersWebhookGoesOnFromAReleasedCheckpointAndFromItsOwn(t *testing.T) {
	t.Parallel()
	f := newFleet(0, 3, 1)
	defer f.close()
	var mu sync.Mutex
	heard, called := map[string]uint64{"behind": 2}, 0
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d Delivery
		if json.NewDecoder(r.Body).Decode(&d) != nil { // Its caller has stopped.
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if called++; called%50 == 1 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		assert.LessOrEqual(t, len(d.Events), maxUpdates)
		for _, e := range d.Events {
			assert.LessOrEqual(t, e.Position, heard[d.Repository]+1, "%s left an event out", d.Repository)
			heard[d.Repository] = max(heard[d.Repository], e.Position)
		}
	}))
	defer server.Close()
	for range 5 {
		f.push("behind")
	}
	var checkpoint atomic.Pointer[string]
	checkpoint.Store(new(f.releasedCursor(9, 0) + ` {"behind":{"after":2,"through":5}}`))

	client := webhook.New([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, time.Minute)
	for round := range 4 { // Each gateway but the last stops in the middle of its work.
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			relayFeed(ctx, f.reader(), f, client, func() *pb.Webhook { return &pb.Webhook{Url: server.URL} }, f.list, &checkpoint)
		})
		for i := range 4000 { // That is more than the relay keeps for one repository.
			f.push([]string{"hot", "hot", fmt.Sprint("r", i%(2*maxLagging))}[i%3])
		}
		require.Eventually(t, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return maps.Equal(heard, f.committed) || round < 3 && called > 300*(round+1)
		}, time.Minute, time.Millisecond)
		stop()
		running.Wait()
	}
}

func TestAResetThatTakesPositionsDownIsNotTakenForARepeat(t *testing.T) {
	event := func(op string, position uint64) []types.FeedEvent {
		return []types.FeedEvent{{Repository: "app", Event: types.Event{Op: op, Position: position, Updates: make([]types.Update, 1)}}}
	}
	waiting := lagsOf(event("push", 1<<51))["app"]
	require.Len(t, waiting.followedBy(lagsOf(event("push", 1<<50))["app"]).events, 1, "a repeat")
	require.Empty(t, waiting.followedBy(lagsOf(event(types.Reset, 1<<50))["app"]).events, "the history must be read again")
}
