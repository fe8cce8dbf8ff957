package regions_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestTheRecordsOfDeletedBranchesCrossInPages(t *testing.T) {
	t.Parallel()
	a, b, work := start(t, small...), prepare(t), gittest.New(t, git.SHA1)
	a.Quorate("repo", "create", "app")
	advance(work, a)
	harness.AddDeletedBranches(t, a.API, "app", "gone", 20_000)
	var large atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", a.Port)})
	proxy.ModifyResponse = func(r *http.Response) error {
		defer r.Body.Close()
		body, err := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); len(body) > 10<<20 {
			large.Store(int64(len(body)))
		}
		return err
	}
	link := httptest.NewServer(proxy)
	defer link.Close()
	defer killAll(b)
	b.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir, "--primary-url", link.URL}, small...)...)
	awaitSameList(t, a, b, "")
	require.Equal(t, work.Git("ls-remote", a.Remote(0, "app")), work.Git("ls-remote", b.Remote(0, "app")))
	require.Zero(t, large.Load())
	wanted := harness.RewindsOf(t, a.API, "app")
	promote(t, b)
	require.Equal(t, wanted, harness.RewindsOf(t, b.API, "app"))
}
