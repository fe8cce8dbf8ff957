package renames_test

// These tests have a name come round again: to a new repository, to its first owner, or to another repository in a swap.

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestAForcedRestoreSparesARepositoryThatIsMadeMeanwhile(t *testing.T) {
	t.Parallel()
	old, h, folder := newHost(t, small...), newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	work := old.seed("acme/app")
	old.Quorate("repo", "rename", "acme/app", "newco/app")
	old.Quorate("backup", folder)

	gateway, err := url.Parse(h.URLs[0])
	require.NoError(t, err)
	create := sync.OnceFunc(func() { assert.Zero(t, h.Try("repo", "create", "acme/app").Code) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The gateway may answer before it has read all.
		if r.Body = io.NopCloser(bytes.NewReader(body)); strings.HasSuffix(r.URL.Path, "/-/replace") {
			create()
		}
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	env := []string{"QUORATE_URL=" + proxy.URL, "QUORATE_TOKEN=" + h.Token}
	harness.Run(t, env, "restore", folder, "--force").Fails(t, "may be another repository")
	require.Empty(t, work.Git("ls-remote", h.RemoteAs(h.acme, 0, "acme/app")))
}

func TestAPointInTimeBringsNoStateOfAPurgedRepositoryThatHadLeftTheName(t *testing.T) {
	t.Parallel()
	h, folder := newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	work := h.seed("acme/app")
	h.Quorate("backup", folder)
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	require.NoError(t, push(work, h.Remote(0, "newco/app")))
	h.Quorate("backup", folder, "--full") // The manifest with the first name stays beside the new one.
	saved := time.Now().UTC().Format(time.RFC3339Nano)
	h.Quorate("repo", "purge", "--yes", "newco/app")
	own := h.seed("acme/app")
	h.Try("repo", "restore", "acme/app", "--backup", folder, "--time", saved).Fails(t, "may be another repository's")
	h.serves(h.acme, "acme/app", own)
}

func TestAnOldBackupDoesNotReturnARepositoryToItsFirstName(t *testing.T) {
	t.Parallel()
	old, h, folder := newHost(t, small...), newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	old.seed("acme/app")
	old.Quorate("repo", "rename", "acme/app", "newco/app")
	old.Quorate("repo", "rename", "newco/app", "acme/app")
	old.Quorate("backup", folder)
	h.Quorate("restore", folder)
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	h.Try("restore", folder, "--force").Fails(t, "may be another repository")
	h.hides(h.acme, "acme/app")
}

func TestABackupFromBeforeASwapOfNamesIsRestored(t *testing.T) {
	t.Parallel()
	h, folder := newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	work := h.seed("acme/first")
	h.seed("acme/other")
	h.Quorate("repo", "rename", "acme/first", "acme/live")
	h.Quorate("backup", folder)
	name := "acme/live"
	for i := range protocol.MaxFormerNames + 1 { // Only that frees a name.
		next := fmt.Sprint("acme/old", i)
		h.rename(h.Token, 0, name, next).Is(http.StatusOK)
		name = next
	}
	h.Quorate("repo", "rename", "acme/other", "acme/live")
	for range 2 {
		require.NoError(t, push(work, h.Remote(0, name)))
		work.Git("reset", "--hard", "HEAD~")
		h.Quorate("restore", folder, "--force")
		h.serves(h.acme, name, work)
	}
}

func TestForksShareTheirBundlesAfterTheirParentsNameIsUsedAgain(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	h, folder := newHost(t, small...), filepath.Join(t.TempDir(), "backup")
	work, noise := h.seed("acme/app"), make([]byte, size)
	_, _ = rand.Read(noise) // It never fails.
	work.Commit("large", "noise", string(noise))
	work.Git("push", "origin", "main")
	forks := []string{"acme/app~a", "acme/app~b", "acme/app~c"}
	for _, fork := range forks {
		h.Quorate("repo", "fork", "acme/app", fork)
	}
	h.Quorate("repo", "purge", "--yes", "acme/app")
	h.seed("acme/app")
	for _, flags := range [][]string{nil, {"--full", "--keep=0"}} {
		h.Quorate(append([]string{"backup", folder}, flags...)...)
		bundles, err := filepath.Glob(filepath.Join(folder, "acme", "*", "*.bundle"))
		require.NoError(t, err)
		total := int64(0)
		for _, bundle := range bundles {
			info, err := os.Stat(bundle)
			require.NoError(t, err)
			total += info.Size()
		}
		require.Less(t, total, int64(size*3/2), flags)
	}
	restored := newHost(t, small...)
	restored.Quorate("restore", folder)
	for _, fork := range forks {
		restored.serves(restored.acme, fork, work)
	}
}
