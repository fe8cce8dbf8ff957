package forge_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/test/harness"
)

// failingOver runs a command with two addresses of a gateway. The one that gets its first request of Git's dies, and a node with it.
func failingOver(t *testing.T, c *harness.Cluster, node string, args ...string) {
	gateway, err := url.Parse(c.URLs[0])
	require.NoError(t, err)
	var dead atomic.Int64
	var urls []string
	for _, own := range []int64{1, 2} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "-pack") && dead.CompareAndSwap(0, own) {
				c.Kill(node)
			}
			if dead.Load() == own {
				panic(http.ErrAbortHandler)
			}
			body, _ := io.ReadAll(r.Body) // The gateway may answer before it has read all.
			r.Body = io.NopCloser(bytes.NewReader(body))
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
		}))
		defer proxy.Close()
		urls = append(urls, proxy.URL)
	}
	harness.Run(t, []string{"QUORATE_URL=" + strings.Join(urls, ","), "QUORATE_TOKEN=" + c.Token}, args...).OK(t)
	require.NotZero(t, dead.Load())
}

func TestTransfersSurviveAFailover(t *testing.T) {
	t.Parallel()
	c, source, dir := harness.Start(t, "--gateways=1"), varied(t, git.SHA1), t.TempDir()
	c.NewRepo("app")
	run := func(args ...string) {
		c.Converge("app")
		failingOver(t, c, c.Coordinator("app"), args...)
		c.Up()
		c.Quorate("status", "--wait=2m")
	}
	run("import", "app", source.Dir)
	run("backup", dir)
	source.Git("push", c.Remote(0, "app"), ":old/topic")
	run("restore", dir, "--force")
	require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "app")))
}
