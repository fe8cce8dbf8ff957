package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

// stop begins to stop the gateway, and returns what is closed once it has.
func (r *rig) stop(notice, drain time.Duration) <-chan struct{} {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		r.routes.stop(r.server, config.Stop{Notice: config.Duration{Duration: notice}, Drain: config.Duration{Duration: drain}})
	}()
	return stopped
}

func TestAStoppingGatewayWaitsForThePostOfAPush(t *testing.T) {
	for _, proxied := range []bool{false, true} {
		t.Run(fmt.Sprint("proxied ", proxied), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			if proxied { // As nginx does, with a connection for each request.
				r.header.Set("Connection", "close")
			}
			r.advertisement()
			stopped := r.stop(0, time.Minute)
			select {
			case <-stopped:
				require.Fail(t, "it stopped while Git was making its pack")
			case <-time.After(2 * time.Second):
			}
			<-r.routes.closed.Done()
			status, text := r.do(http.MethodGet, openingPath, nil)
			require.Equal(t, http.StatusServiceUnavailable, status)
			require.Contains(t, text, "this gateway is stopping")
			require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
			r.requireStops(stopped)
		})
	}
}

func (r *rig) requireStops(stopped <-chan struct{}) {
	select {
	case <-stopped:
	case <-time.After(30 * time.Second):
		require.Fail(r.t, "it waits for nobody")
	}
}

func TestAStoppingGatewayDoesNotWaitForAPusherThatHasLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.advertisement()
	r.client.CloseIdleConnections()
	r.requireStops(r.stop(time.Hour, time.Hour))
}

func TestALoadBalancerGetsNoticeWhileRequestsAreStillServed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.do(http.MethodGet, "/readyz", nil)
	r.stop(time.Hour, 0)
	require.Eventually(t, func() bool {
		status, text := r.do(http.MethodGet, "/readyz", nil)
		return status == http.StatusServiceUnavailable && strings.HasPrefix(text, "stopping")
	}, time.Minute, time.Millisecond)
	r.advertisement()
	require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
}
