package connlimit

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const limit = 16

// rig is a server whose requests name their holder in the path, and last until their body ends.
type rig struct {
	*httptest.Server
	t           *testing.T
	connections atomic.Int32
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.Server = httptest.NewUnstartedServer(Streams(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		Identify(request.Context(), request.URL.Path)
		_ = http.NewResponseController(w).Flush()
		_, _ = io.Copy(w, request.Body)
	})))
	r.Listener, r.EnableHTTP2 = Listen(r.Listener, limit), true
	r.Config.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		r.connections.Add(1)
		return Context(ctx, socket)
	}
	r.StartTLS()
	t.Cleanup(r.Close)
	return r
}

// begin returns a request's status, and a function that ends it and reports whether it was still alive.
func (r *rig) begin(holder string) (status int, survived func() bool) {
	body, sender := io.Pipe()
	response, err := r.Client().Post(r.URL+"/"+holder, "text/plain", body)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _, _ = sender.Close(), response.Body.Close() })
	return response.StatusCode, func() bool {
		sender.Close()
		_, err := io.ReadAll(response.Body)
		return err == nil
	}
}

func TestOneHoldersStreamsMakeRoomForOthersOnTheSameConnection(t *testing.T) {
	r := newRig(t)
	_, earlier := r.begin("ada")
	var hoarded []func() bool
	for range 3 * limit {
		status, survived := r.begin("eve")
		require.Equal(t, http.StatusOK, status)
		hoarded = append(hoarded, survived)
	}
	_, later := r.begin("bob")
	require.True(t, earlier())
	require.True(t, later())
	for i, survived := range hoarded {
		require.Equal(t, i >= len(hoarded)-(limit-2), survived(), i)
	}
	require.EqualValues(t, 1, r.connections.Load())
}

func TestAStreamIsRefusedWhileAllPlacesAreFairlyUsed(t *testing.T) {
	r := newRig(t)
	var running []func() bool
	for i := range limit {
		_, survived := r.begin(strconv.Itoa(i))
		running = append(running, survived)
	}
	status, _ := r.begin("late")
	require.Equal(t, http.StatusServiceUnavailable, status)
	for _, survived := range running {
		require.True(t, survived())
	}
	status, _ = r.begin("late")
	require.Equal(t, http.StatusOK, status)
}
