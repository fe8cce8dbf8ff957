//go:build otherclients

package clients

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A connection that a proxy closes holds one of its ports for a minute. Loopback hides that, so this counts connections.
func TestOtherClientsProxiesKeepTheirConnectionsToGateways(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		const requests = 50
		var opened atomic.Int32
		gateway := func() string {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				_, _ = io.WriteString(w, "100")
			}))
			server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateNew {
					opened.Add(1)
				}
			}
			server.Start()
			t.Cleanup(server.Close)
			return server.URL
		}
		f := newFront(t, start, gateway(), gateway())
		opened.Store(0)
		for range requests {
			f.requireServed(http.MethodPost, gitPath, 100)
		}
		limit := requests / 2 // Health checks open some too.
		if strings.HasSuffix(t.Name(), "nginx") {
			limit += requests // It keeps only those of its probes, and asks the gateway to close the others.
		}
		require.Less(t, int(opened.Load()), limit)
	})
}
