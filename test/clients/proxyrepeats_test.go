//go:build otherclients

package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
)

func TestOtherClientsProxiesRepeatNoKeyedDeleteNorWriteToControl(t *testing.T) {
	const keysPath = "/api/v1/signing-keys"
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		var deletes, keys atomic.Int32
		handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodDelete && deletes.Add(1) == 1:
				panic(http.ErrAbortHandler)
			case r.URL.Path == keysPath && keys.Add(1) == 1: // As a gateway answers when its write to control times out.
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		a, b := httptest.NewServer(handler), httptest.NewServer(handler)
		t.Cleanup(a.Close)
		t.Cleanup(b.Close)
		f := newFront(t, start, a.URL, b.URL)
		send := func(method, path string) {
			request, err := http.NewRequestWithContext(t.Context(), method, "https://"+f.address+path, nil)
			require.NoError(t, err)
			request.Header.Set("Idempotency-Key", "k1")
			f.client.CloseIdleConnections() // On a kept connection, this client would repeat the request itself.
			response, err := f.client.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		send(http.MethodPost, keysPath)
		require.EqualValues(t, 1, keys.Load())
		for range 40 { // The proxy then has a connection to each gateway.
			send(http.MethodPut, apiPath)
		}
		send(http.MethodDelete, apiPath)
		require.Positive(t, deletes.Load())
		var broken error
		if deletes.Load() > 1 {
			broken = fmt.Errorf("it was sent again, %d times in all", deletes.Load())
		}
		if proxy := path.Base(t.Name()); proxy == "caddy" || proxy == "traefik" {
			knownissue.Expect(t, "caddy-repeats-keyed-delete", "sent again", broken)
		} else {
			require.NoError(t, broken)
		}
	})
}
