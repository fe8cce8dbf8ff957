package regions_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func TestKeysThatCrossAheadOfTheirWritesAfterASnapshotDoNotCount(t *testing.T) {
	t.Parallel()
	a, b := start(t, small...), prepare(t)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", a.Port)})
	var cutsPacks, asked atomic.Bool
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "pack" && cutsPacks.Load() {
			asked.Store(true)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	defer link.Close()
	defer killAll(b)
	b.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir, "--primary-url", link.URL}, small...)...)
	work := a.NewRepo("app")
	tip := advance(work, a)
	putBack := snapshot(t, a)
	commitEach(a, map[string]string{}, "lost1", "lost2", "lost3")
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	putBack()

	var updates []string // They are too many for the keys to go in the entry that moves the references.
	for i := range 2000 {
		updates = append(updates, fmt.Sprintf(`{"ref": "refs/ci/%0200d", "old": "%040d", "new": %q}`, i, 0, tip))
	}
	a.REST(a.Token, 0).Call("POST repos/app/-/refs", `{"updates": [`+strings.Join(updates, ",")+`]}`, "Idempotency-Key", "large").Is(200)
	commitWithKey(a, "instead", "instead").Is(200)
	cutsPacks.Store(true)
	b.Start("gateway1")
	require.Eventually(t, asked.Load, harness.Timeout, 10*time.Millisecond)
	lose(a, b)

	commitWithKey(b, "instead", "instead").Is(200)
	var broken error
	if work.Git("ls-remote", b.Remote(0, "app"), "instead") == "" {
		broken = errors.New("the retry is told of a write that is not there")
	}
	knownissue.Expect(t, "regions-put-back-keys-cross-early", "not there", broken)
}
