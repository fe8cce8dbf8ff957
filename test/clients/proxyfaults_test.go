//go:build otherclients

package clients

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/tools/local/localtest"
	"quorate/test/harness"
)

// mockGateway answers with the length of a request's body, but drops the connection of a DELETE, and of any request for droppedPath.
type mockGateway struct {
	*httptest.Server
	notReady, stopping atomic.Bool
	posts, deletes     atomic.Int32
	dropped, probes    atomic.Int32
}

func newMockGateway(t *testing.T) *mockGateway {
	g := &mockGateway{}
	g.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size, _ := io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/readyz" {
			g.probes.Add(1)
		}
		switch {
		case r.URL.Path == "/readyz" && g.notReady.Load(), r.URL.Path == busyPath,
			g.stopping.Load() && ((r.Method == http.MethodGet || r.Method == http.MethodHead) && r.URL.Path != "/healthz" || r.URL.Path == apiPath):
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path == droppedPath:
			g.dropped.Add(1)
			panic(http.ErrAbortHandler)
		case r.Method == http.MethodDelete:
			g.deletes.Add(1)
			panic(http.ErrAbortHandler)
		case r.Method == http.MethodPost:
			g.posts.Add(1)
		}
		_, _ = fmt.Fprint(w, size)
	}))
	// A gateway that a test closes must stay down. The kernel would give its own choice of port to the next test's server.
	listener, err := net.Listen("tcp", localtest.Addresses(t, 1)[0])
	require.NoError(t, err)
	require.NoError(t, g.Listener.Close())
	g.Listener = listener
	g.Start()
	t.Cleanup(g.Close)
	return g
}

// front is a client of a proxy.
type front struct {
	t       *testing.T
	client  http.Client
	address string
}

// newFront returns once the proxy serves, and has had the time to judge its gateways.
func newFront(t *testing.T, start func(...string) (string, string), gateways ...string) *front {
	dir, address := start(gateways...)
	certificate, err := os.ReadFile(filepath.Join(dir, "tls.crt"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, ExpectContinueTimeout: time.Minute}
	f := &front{t, http.Client{Transport: transport, Timeout: 10 * time.Second}, address}
	harness.Eventually(t, func() error { _, err := f.try(http.MethodGet, "/healthz", 0); return err })
	time.Sleep(judgingTime)
	return f
}

// judgingTime is enough for two failed health checks.
const judgingTime = 10 * time.Second

// answer is what a proxy has said.
type answer struct {
	status, major int
	closes        bool
	text          string
}

func (f *front) try(method, path string, size int) (answer, error) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, "https://"+f.address+path, strings.NewReader(strings.Repeat("x", size)))
	require.NoError(f.t, err)
	return f.send(request)
}

func (f *front) send(request *http.Request) (answer, error) {
	response, err := f.client.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.ProtoMajor, response.Close, string(text)}, err
}

func (f *front) requireServed(method, path string, size int) answer {
	f.t.Helper()
	got, err := f.try(method, path, size)
	require.NoError(f.t, err, "%s %s", method, path)
	require.Equal(f.t, http.StatusOK, got.status, "%s %s", method, path)
	require.Equal(f.t, fmt.Sprint(size), got.text)
	return got
}

const (
	gitPath = "/app.git/git-upload-pack"
	apiPath = "/api/v1/repos/app"
	// Every gateway answers 503 for busyPath.
	busyPath    = "/api/v1/repos/busy"
	droppedPath = "/api/v1/repos/dropped"
)

func TestOtherClientsProxiesSpeakHTTP1AndRepeatNoDelete(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		f := newFront(t, start, a.URL, b.URL)
		got := f.requireServed(http.MethodPost, gitPath, 100)
		require.Equal(t, 1, got.major)
		// The race that this avoids in a proxy that is written in Go takes a thousand clones to show.
		require.Equal(t, strings.HasSuffix(t.Name(), "caddy") || strings.HasSuffix(t.Name(), "traefik"), got.closes)
		f.requireServed(http.MethodGet, apiPath, 0)
		f.requireServed(http.MethodGet, apiPath, 0) // The proxy now keeps a connection to each.
		got, _ = f.try(http.MethodDelete, apiPath, 0)
		require.NotEqual(t, http.StatusServiceUnavailable, got.status, "that says that it has not applied")
		require.EqualValues(t, 1, a.deletes.Load()+b.deletes.Load())
	})
}

func TestOtherClientsProxiesServeWhileNoGatewayIsReady(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		a.notReady.Store(true)
		b.notReady.Store(true)
		f := newFront(t, start, a.URL, b.URL)
		f.requireServed(http.MethodGet, gitPath, 0)
		f.requireServed(http.MethodPost, gitPath, 1<<20)
	})
}

func TestOtherClientsProxiesKeepNewWorkFromAStoppingGateway(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		a.stopping.Store(true)
		f := newFront(t, start, a.URL, b.URL)
		for range 4 {
			f.requireServed(http.MethodGet, gitPath, 0)
		}
		for range 4 {
			f.requireServed(http.MethodPost, gitPath, 100)
		}
		require.Zero(t, a.posts.Load())
	})
}

// deadMachine returns the URL of a port that answers no attempt to connect, as its queue is full.
func deadMachine(t *testing.T) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	raw, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { require.NoError(t, syscall.Listen(int(fd), 0)) }))
	only, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { only.Close() })
	return "http://" + listener.Addr().String()
}

func TestOtherClientsProxiesPassOverADeadMachine(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"git": gitPath, "api": apiPath} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
				f := newFront(t, start, deadMachine(t), newMockGateway(t).URL)
				time.Sleep(2 * time.Second) // By now nginx tries it again.
				for range 4 {
					f.requireServed(http.MethodPost, path, 1<<20)
				}
			})
		})
	}
}

var writeMethods = []string{http.MethodPost, http.MethodPatch, http.MethodPut, http.MethodDelete}

func TestOtherClientsProxiesRepeatNoWriteThatMayHaveApplied(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		f := newFront(t, start, a.URL, b.URL)
		for i, method := range slices.Repeat(writeMethods, 2) {
			if i == len(writeMethods) { // Now some come to b only after an attempt that reached nobody.
				a.Close()
			}
			got, _ := f.try(method, droppedPath, 100) // The proxy may drop the connection too.
			sends := a.dropped.Swap(0) + b.dropped.Swap(0)
			require.LessOrEqual(t, sends, int32(1), method)
			require.False(t, sends == 1 && got.status == http.StatusServiceUnavailable, "a %s that was sent is said not to have applied", method)
			require.True(t, sends == 1 || i >= len(writeMethods), "a %s reached no gateway", method)
		}
	})
}

func TestOtherClientsProxiesKeepAPIWritesFromAStoppingGateway(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		a.stopping.Store(true)
		f := newFront(t, start, a.URL, b.URL)
		for range 4 {
			f.requireServed(http.MethodPost, apiPath, 1<<20)
		}
	})
}

func TestOtherClientsProxiesServeTheAPIAfterA503WithAGatewayDown(t *testing.T) {
	t.Parallel()
	eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
		a, b := newMockGateway(t), newMockGateway(t)
		a.Close()
		f := newFront(t, start, a.URL, b.URL)
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
			got, err := f.try(method, busyPath, 0)
			require.NoError(t, err)
			assert.Equal(t, http.StatusServiceUnavailable, got.status, method)
			var all sync.WaitGroup
			for range 8 {
				all.Go(func() {
					for range 25 {
						got, err := f.try(method, apiPath, 100)
						assert.True(t, err == nil && got.text == "100", "%s got %d, %v", method, got.status, err)
					}
				})
			}
			all.Wait()
		}
	})
}

func TestOtherClientsProxiesTurnFromAGatewayThatHasJustDied(t *testing.T) {
	t.Parallel()
	for name, ready := range map[string]bool{"ready": true, "unready": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachProxy(t, func(t *testing.T, start func(...string) (string, string)) {
				a, b := newMockGateway(t), newMockGateway(t)
				a.notReady.Store(!ready)
				b.notReady.Store(!ready)
				f := newFront(t, start, a.URL, b.URL)
				if before := a.probes.Load(); strings.HasSuffix(t.Name(), "caddy") { // It dies just after a health check, so that a write comes before the next.
					require.Eventually(t, func() bool { return a.probes.Load() >= before+2 }, time.Minute, time.Millisecond)
					time.Sleep(100 * time.Millisecond)
				}
				a.Close()
				for range 100 { // A proxy may choose at random.
					f.requireServed(http.MethodPost, apiPath, 100)
				}
			})
		})
	}
}
