package forge_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// begin sends a request, and reads the start of its answer. The rest waits at the gateway.
func begin(t *testing.T, c *harness.Cluster, method, path, body string) io.Reader {
	request, err := http.NewRequestWithContext(t.Context(), method, c.URLs[0]+path, strings.NewReader(body))
	require.NoError(t, err)
	request.SetBasicAuth("anyone", c.Token)
	request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
	request.Header.Set("Git-Protocol", "version=2")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	_, err = io.ReadFull(response.Body, make([]byte, 64<<10))
	require.NoError(t, err)
	return response.Body
}

func TestEraseCutsOffOnlyTheReadersOfWhatItDestroys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	const bulk = 24 << 20 // More than the sockets hold.
	clean, l := work.Commit("clean", "a", noise(bulk)).String(), leak{text: noise(1000)}
	l.commit, l.blob = work.Commit("oops", "secret", l.text).String(), work.ID("HEAD:secret").String()
	work.Git("push", "origin", "main")
	readers := func(commit string) []io.Reader {
		return []io.Reader{
			begin(t, c, http.MethodPost, "/app.git/git-upload-pack", packets("command=fetch", "--", "want "+commit, "done", "")),
			begin(t, c, http.MethodGet, "/api/v1/repos/app/-/archive?format=tar&rev="+commit, ""),
		}
	}
	ofSecret, ofClean := readers(l.commit), readers(clean)
	work.Git("push", "--force", "origin", "main~:main")
	c.Quorate("repo", "erase", "app", l.blob, "--yes")

	require.Empty(t, l.traces(c))
	for _, reader := range ofSecret {
		rest, _ := io.ReadAll(reader) // It ends in an error, or in a message that says so.
		require.NotContains(t, string(rest), l.text[100:132])
		require.Less(t, len(rest), bulk-1<<20)
	}
	for _, reader := range ofClean {
		size, err := io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.Greater(t, size, int64(bulk-64<<10))
	}
}

func TestEraseCutsOffAReaderWhosePackIncludesTheTag(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	const bulk = 24 << 20
	commit := work.Commit("clean", "a", noise(bulk)).String()
	work.Git("tag", "--annotate", "--message", "a secret", "v1")
	work.Git("tag", "--annotate", "--message", "no secret", "v2")
	work.Git("push", "origin", "main", "v1", "v2")
	reader := func() io.Reader {
		return begin(t, c, http.MethodPost, "/app.git/git-upload-pack", packets("command=fetch", "--", "include-tag", "want "+commit, "done", ""))
	}
	withTag := reader()
	work.Git("push", "origin", ":v1")
	without := reader()
	c.Quorate("repo", "erase", "app", work.ID("v1").String(), "--yes")

	size, _ := io.Copy(io.Discard, withTag)
	require.Less(t, size, int64(bulk-1<<20))
	size, err := io.Copy(io.Discard, without)
	require.NoError(t, err)
	require.Greater(t, size, int64(bulk-64<<10))
}
