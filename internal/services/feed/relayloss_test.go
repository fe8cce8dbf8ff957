package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth/webhook"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
)

func (f *fleet) list(_ context.Context, each func(string, protocol.Position)) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for repo, index := range f.committed {
		each(repo, protocol.Position(index))
	}
	return nil
}

// receiver is the cluster's webhook. It refuses the repositories whose names start with "bad", until it is mended.
type receiver struct {
	*testing.T
	*fleet
	checkpoint atomic.Pointer[string]
	mended     atomic.Bool

	mu    sync.Mutex
	heard map[string]string
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{T: t, fleet: newFleet(0, 3, 1), heard: map[string]string{}}
	t.Cleanup(r.close)
	on, err := parseCheckpoint(Now).opened(t.Context(), r.reader(), Hooks{})
	require.NoError(t, err)
	r.checkpoint.Store(&on)
	return r
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var d Delivery
	if json.NewDecoder(request.Body).Decode(&d) != nil || strings.HasPrefix(d.Repository, "bad") && !r.mended.Load() {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if d.LostThrough > 0 {
		r.heard[d.Repository] += fmt.Sprint("lost through ", d.LostThrough, ";")
	}
	for _, e := range d.Events {
		r.heard[d.Repository] += fmt.Sprint(e.Position, ";")
	}
}

func (r *receiver) relay() (stop func()) {
	server := httptest.NewServer(r)
	client := webhook.New([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, time.Minute)
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() {
		relayFeed(ctx, r.reader(), r.fleet, client, func() *pb.Webhook { return &pb.Webhook{Url: server.URL} }, r.list, &r.checkpoint)
	})
	return func() {
		cancel()
		running.Wait()
		server.Close()
	}
}

func (r *receiver) await(want map[string]string) {
	r.Helper()
	require.Eventually(r, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return maps.Equal(r.heard, want)
	}, time.Minute, time.Millisecond)
}

func TestFailingCallsOfManyRepositoriesHoldUpNoOther(t *testing.T) {
	t.Parallel()
	r, want := newReceiver(t), map[string]string{}
	stop := r.relay()
	for round := range 2 { // In the first they fit a checkpoint.
		for i := range maxSaved * 2 / 3 {
			r.push(fmt.Sprint("bad", round, "-", i))
		}
		for i := range 2 { // The second is in a later page than any of those.
			sound := fmt.Sprint("sound", round, i)
			r.push(sound)
			want[sound] = "1;"
			r.await(want)
		}
	}
	stop()

	r.mended.Store(true)
	defer r.relay()()
	require.Eventually(t, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.heard) == len(r.committed)
	}, time.Minute, time.Millisecond)
}

func TestTheClustersWebhookIsToldWhatAnExpiredCursorLost(t *testing.T) {
	t.Parallel()
	r := newReceiver(t)
	for _, repo := range []string{"idle", "idle", "busy", "busy", "busy", "young"} {
		r.push(repo)
	}
	r.edit(func() {
		r.trimmed["idle"], r.trimmed["busy"] = 2, 2
		for _, d := range r.disks {
			d.trimmed = &feedpb.Trimmed{Sequence: d.log[3].Sequence}
		}
	})
	r.checkpoint.Store(new(r.releasedCursor(1, 0)))
	defer r.relay()()
	r.await(map[string]string{"idle": "lost through 2;", "busy": "lost through 2;3;", "young": "1;"})
}

func TestTheClustersWebhookIsToldOfAReopeningOfAnIdleRepository(t *testing.T) {
	t.Parallel()
	r := newReceiver(t)
	defer r.relay()()
	r.push("app")
	r.await(map[string]string{"app": "1;"})
	r.edit(func() {
		r.configure(0, 1)
		r.reset("app", 1000)
	})
	r.reopenings.Add(1)
	r.await(map[string]string{"app": "1;lost through 1000;"})
}

func TestTurningTheClustersWebhookOffKeepsChangesThatAreNotYetDurable(t *testing.T) {
	t.Parallel()
	for down := range 3 {
		r := newReceiver(t)
		for _, d := range r.disks {
			d.linger = 200 * time.Millisecond
		}
		for _, d := range r.disks[:down] {
			d.kill(false)
		}
		on, err := parseCheckpoint(Now).opened(t.Context(), r.reader(), Hooks{})
		require.NoError(t, err)
		r.push("app")
		r.push("app")
		off, err := parseCheckpoint(on).closed(t.Context(), r.reader(), Hooks{Paused: true})
		if down == 2 {
			require.Error(t, err, "the disks that are down may have more")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, map[string]lag{"app": {After: 0, Through: 2}}, parseCheckpoint(off).lags)
		require.True(t, parseCheckpoint(off).hasAllOwed(Hooks{Paused: true}))
	}
}
