package bucket_test

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/assert"

	"quorate/internal/base/bucket"
	"quorate/internal/tools/s3test"
)

func open(t *testing.T, location string) bucket.Bucket {
	b, err := bucket.Create(location)
	require.NoError(t, err)
	t.Cleanup(b.Close)
	return b
}

func text(name, contents string) bucket.Writer {
	return func(w io.Writer) (string, error) {
		_, err := io.WriteString(w, contents)
		return name, err
	}
}

func read(t *testing.T, b bucket.Bucket, key string) string {
	file, err := bucket.Download(t.Context(), b, key)
	require.NoError(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(contents)
}

func list(t *testing.T, b bucket.Bucket, dir string) (names []string) {
	listing, err := b.List(t.Context(), dir)
	require.NoError(t, err)
	for _, entry := range listing {
		if entry.Type.IsDir() {
			entry.Name += "/"
		}
		names = append(names, entry.Name)
	}
	return names
}

// contract is what every kind of bucket must do.
var contract = map[string]func(t *testing.T, location string){
	"files-are-whole-or-missing": func(t *testing.T, location string) {
		b, ctx := open(t, location), t.Context()
		require.Empty(t, list(t, b, "a"))
		require.NoError(t, b.Put(ctx, "a/b", text("c", "first")))
		require.NoError(t, b.Put(ctx, "a/b", text("c", "second")))
		require.NoError(t, b.Put(ctx, "a", text("b~@ +%", "")))
		require.Error(t, b.Put(ctx, "a", func(io.Writer) (string, error) { return "failed", errors.New("no") }))
		require.Equal(t, "second", read(t, b, "a/b/c"))
		require.ElementsMatch(t, []string{"b/", "b~@ +%"}, list(t, b, "a"))
		info, err := b.Stat(ctx, "a/b/c")
		require.NoError(t, err)
		require.EqualValues(t, len("second"), info.Size)
		for range 2 {
			require.NoError(t, b.Remove(ctx, "a/b/c"))
		}
		_, err = b.Stat(ctx, "a/b/c")
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = b.Open(ctx, "a/b/c")
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = b.Open(ctx, "../c")
		require.ErrorContains(t, err, "escapes")
	},
	"an-overtaken-claim-replaces-nothing": func(t *testing.T, location string) {
		b, ctx := open(t, location), t.Context()
		for _, later := range []string{"creates it", "replaces it"} {
			err := b.Claim(ctx, "a", func(earlier bucket.Bucket) error {
				_, _ = bucket.ReadFile(ctx, earlier, "a/file")
				require.NoError(t, b.Claim(ctx, "a", func(view bucket.Bucket) error {
					_, _ = bucket.ReadFile(ctx, view, "a/file")
					return view.Put(ctx, "a", text("file", later))
				}))
				return earlier.Put(ctx, "a", text("file", "earlier"))
			})
			require.ErrorIs(t, err, bucket.ErrOvertaken)
			require.Equal(t, later, read(t, b, "a/file"))
			require.Equal(t, []string{"file"}, list(t, b, "a"))
		}
	},
}

func TestAFolder(t *testing.T) {
	for name, test := range contract {
		t.Run(name, func(t *testing.T) { test(t, t.TempDir()) })
	}
}

func TestAnOvertakenClaimOfAFolderRemovesNothing(t *testing.T) {
	b, ctx := open(t, t.TempDir()), t.Context()
	err := b.Claim(ctx, "a", func(earlier bucket.Bucket) error {
		require.NoError(t, b.Claim(ctx, "a", func(later bucket.Bucket) error { return later.Put(ctx, "a", text("file", "later")) }))
		return earlier.Remove(ctx, "a/file")
	})
	require.ErrorIs(t, err, bucket.ErrOvertaken)
	require.Equal(t, "later", read(t, b, "a/file"))
}

func TestTwoSpellingsOfANameShowThatAFolderHeedsCase(t *testing.T) {
	b := open(t, t.TempDir())
	for _, name := range []string{"file", "FILE", "File"} {
		require.NoError(t, b.Put(t.Context(), ".", text(name, name)))
		require.False(t, b.IgnoresCase())
	}
}

func TestAFolderIsLockedOnceOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	first := open(t, dir)
	require.NoError(t, first.Lock(t.Context()))
	require.ErrorIs(t, open(t, dir).Lock(t.Context()), bucket.ErrLocked)
	first.Close()
	require.ErrorContains(t, first.Lock(t.Context()), "cannot lock", "any other failure counts too")
	require.NoError(t, open(t, dir).Lock(t.Context()))
}

func TestAClosedFolderIsFreeThoughAChildProcessIsStarting(t *testing.T) {
	dir, done := t.TempDir(), make(chan struct{})
	go func() {
		defer close(done)
		for range 100 {
			assert.NoError(t, exec.CommandContext(t.Context(), "true").Run())
		}
	}()
	var err error
	for running := true; running && err == nil; {
		b := open(t, dir)
		err = b.Lock(t.Context())
		b.Close()
		select {
		case <-done:
			running = false
		default:
		}
	}
	<-done
	require.NoError(t, err)
}

const noSuchKey = "<Error><Code>NoSuchKey</Code></Error>"

func TestOnlyTheServerItselfSaysThatAFileIsMissing(t *testing.T) {
	for answer, missing := range map[string]bool{noSuchKey: true, "404 page not found": false, "<html>Not Found</html>": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, answer, http.StatusNotFound) }))
		t.Cleanup(server.Close)
		s3test.Use(t, server.URL)
		b := open(t, "s3://bucket")
		_, readErr := bucket.ReadFile(t.Context(), b, "file")
		_, statErr := b.Stat(t.Context(), "file")
		for _, err := range []error{readErr, statErr} {
			require.Error(t, err)
			require.Equal(t, missing, errors.Is(err, fs.ErrNotExist), answer)
		}
	}
}

func TestAServerThatIgnoresConditionsCannotBeLocked(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			http.Error(w, noSuchKey, http.StatusNotFound)
		}
	}))
	defer server.Close()
	s3test.Use(t, server.URL)
	require.ErrorContains(t, open(t, "s3://bucket").Lock(t.Context()), "ignores If-Match")
}

func TestALockThatIsRenewedIsNotTakenOver(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, http.MethodGet, r.Method)
		http.ServeContent(w, r, "", time.Now(), strings.NewReader(rand.Text()))
	}))
	defer server.Close()
	s3test.Use(t, server.URL)
	require.ErrorIs(t, open(t, "s3://bucket").Lock(t.Context()), bucket.ErrLocked)
}

func TestAMistypedURLIsNoFolder(t *testing.T) {
	for _, location := range []string{"s3:/bucket", "S3://bucket", "gs://bucket", "s3://", "s3:///path", "s3://bucket/a//b", "s3://bucket/../b"} {
		require.ErrorContains(t, bucket.Valid(location), "s3://BUCKET/PATH", location)
	}
}
