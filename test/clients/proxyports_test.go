//go:build otherclients

package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// heldPorts returns the local addresses of the connections to a URL that are in TIME_WAIT.
func heldPorts(t *testing.T, url string) map[string]bool {
	const timeWait = "06"
	remote := fmt.Sprintf(":%04X", netip.MustParseAddrPort(strings.TrimPrefix(url, "http://")).Port())
	sockets, err := os.ReadFile("/proc/net/tcp")
	require.NoError(t, err)
	held := map[string]bool{}
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); strings.HasSuffix(fields[2], remote) && fields[3] == timeWait {
			held[fields[1]] = true
		}
	}
	return held
}

// A connection that a proxy closes may hold one of its ports for a minute. Loopback reuses such ports, so this counts them.
func TestOtherClientsProxiesUseUpNoPorts(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		const requests = 1000
		forge := newForge(t)
		forge.NewRepo("app")
		gateways := forge.URLs
		f := newFront(t, start, gateways...)
		for _, kind := range []struct{ method, path, body string }{{http.MethodGet, apiPath + "/-/refs", ""}, {http.MethodPost, gitPath, "0000"}} {
			began := time.Now()
			before := []map[string]bool{heldPorts(t, gateways[0]), heldPorts(t, gateways[1])}
			for range requests {
				request, err := http.NewRequestWithContext(t.Context(), kind.method, "https://"+f.address+kind.path, strings.NewReader(kind.body))
				require.NoError(t, err)
				request.SetBasicAuth("git", forge.Token)
				request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
				got, err := f.send(request)
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, got.status, got.text)
			}
			held := 0
			for i, earlier := range before {
				for port := range heldPorts(t, gateways[i]) {
					if !earlier[port] {
						held++
					}
				}
			}
			limit := requests / 50
			if strings.HasSuffix(t.Name(), "traefik") { // Each of its health checks holds one, and a gateway gets two every two seconds.
				limit += 2 * len(gateways) * (1 + int(time.Since(began)/(2*time.Second)))
			}
			t.Logf("%d of %d %ss hold a port, and %d may", held, requests, kind.method, limit)
			require.LessOrEqual(t, held, limit)
		}
	})
}

// If Caddy asks a gateway to close a connection, chance decides which of the two holds the port. So this counts connections.
func TestOtherClientsCaddyKeepsItsConnectionsToGateways(t *testing.T) {
	t.Parallel()
	const requests = 200
	var seen sync.Map
	var opened atomic.Int32
	mock := newMockGateway(t).Config.Handler
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost { // Health checks come by the clock.
			if _, known := seen.LoadOrStore(r.RemoteAddr, true); !known {
				opened.Add(1)
			}
		}
		mock.ServeHTTP(w, r)
	}))
	t.Cleanup(gateway.Close)
	f := newFront(t, proxyStarter(t, caddyCommand), gateway.URL, gateway.URL)
	opened.Store(0)
	for range requests {
		f.requireServed(http.MethodPost, gitPath, 100)
	}
	require.Less(t, int(opened.Load()), requests/4)
}

// Over HTTPS each connection costs a handshake, in which a gateway cannot tell a flood from a health check.
func TestOtherClientsHAProxyKeepsItsConnectionsUnderLoad(t *testing.T) {
	t.Parallel()
	machines := []*mockMachine{newMockMachine(t), newMockMachine(t)}
	f := newFront(t, proxyStarter(t, []string{"haproxy", "-db", "-f", "haproxy.cfg"}), machines[0].URL, machines[1].URL)
	const clients, each = 48, 50
	f.client.Transport.(*http.Transport).MaxIdleConnsPerHost = clients
	var all errgroup.Group
	for range clients {
		all.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				_, err = f.try(http.MethodPost, gitPath, 100)
			}
			return err
		})
	}
	require.NoError(t, all.Wait())
	connections := 0
	for _, m := range machines {
		for range m.forgotten.Range {
			connections++
		}
	}
	require.Less(t, connections, clients*each/2)
}
