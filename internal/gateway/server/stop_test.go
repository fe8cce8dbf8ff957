package server

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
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
			select {
			case <-stopped:
				require.Fail(t, "it forgot the push when it closed the connection that the refused request had shared")
			case <-time.After(time.Second):
			}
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

func TestAStoppingGatewayWaitsForGitWhileItsConnectionIsOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.header.Set("User-Agent", "git/2.39.5")
	status, text := r.do(http.MethodGet, "/r.git/info/refs?service=git-upload-pack", nil)
	require.Equal(t, http.StatusOK, status, text)
	stopped := r.stop(0, time.Hour)
	select {
	case <-stopped:
		require.Fail(t, "it stopped while Git was looking at what it has")
	case <-time.After(3 * time.Second):
	}
	r.client.CloseIdleConnections()
	r.requireStops(stopped)
}

func TestAStoppingGatewayWaitsForAPushWhoseConnectionItHasClosed(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(cfg *config.Gateway) { cfg.Limits.KeepAliveTime.Duration = 100 * time.Millisecond })
	r.header.Set("User-Agent", "git/2.39.5")
	r.advertisement()
	stopped := r.stop(0, time.Hour)
	select {
	case <-stopped:
		require.Fail(t, "it stopped while Git was running a hook")
	case <-time.After(3 * time.Second):
	}
	require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
	r.requireStops(stopped)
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

func TestAStopEndsThoughAProxyGoesOnSendingPosts(t *testing.T) {
	t.Parallel()
	for attempt := 1; !postThroughAStop(t); attempt++ {
		require.Less(t, attempt, 30)
	}
}

// postThroughAStop returns false if a stall of the machine has left a gap in the posts, in which the gateway may rightly close an idle connection.
func postThroughAStop(t *testing.T) bool {
	r := newRig(t, func(cfg *config.Gateway) { cfg.BehindProxy = true })
	r.command("ls-refs")
	stopped := r.stop(0, 6*time.Second)
	listing := string(wire.Append(nil, "command=ls-refs\n")) + wire.FlushPacket
	for began, lastSent := time.Now(), time.Now(); ; time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		response, err := r.client.Do(r.request(http.MethodPost, "/r.git/git-upload-pack", strings.NewReader(listing)))
		if err != nil && time.Since(lastSent) > 500*time.Millisecond {
			return false
		} else if err != nil {
			require.ErrorIs(t, err, syscall.ECONNREFUSED, "nothing else lets a proxy send a POST elsewhere")
			break
		}
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		// A stop that runs out of time closes nothing here, so no refusal would ever come.
		require.Less(t, time.Since(began), 2*time.Minute, "it served until stop.drain had passed")
		lastSent = sent
	}
	r.requireStops(stopped)
	return true
}

func TestAStoppingGatewayWaitsForAFetchWhoseClientIsBusy(t *testing.T) {
	t.Parallel()
	for _, proxied := range []bool{false, true} {
		t.Run(fmt.Sprint("proxied ", proxied), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, func(cfg *config.Gateway) { cfg.BehindProxy = proxied })
			require.Contains(t, r.push(smallPack, create(trunk)), "ok ")
			r.command("ls-refs")
			stopped := r.stop(0, time.Minute)
			select {
			case <-stopped:
				require.Fail(t, "it stopped between the listing and the fetch")
			case <-time.After(30 * time.Second):
			}
			require.NoError(t, r.routes.closed.Err(), "a lone gateway must go on serving")
			r.fetched = []*pb.Fetched{{Pack: smallPack}}
			text, _ := r.command("fetch", fmt.Sprintf("want %x", id(1)), "done")
			require.Contains(t, text, "packfile")
			require.Eventually(t, func() bool { return !r.routes.connections.MayBeFetching() }, 20*time.Second, time.Millisecond)
			r.requireStops(stopped)
		})
	}
}
