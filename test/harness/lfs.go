package harness

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// LFS makes the calls of Git LFS for one repository, with no client in between.
type LFS struct {
	// URL ends in info/lfs.
	URL, Token string
	t          testing.TB
}

// LFS returns a caller with that token at a gateway, counted from 0.
func (c *Cluster) LFS(token string, gateway int, repo string) LFS {
	return LFS{c.URLs[gateway] + "/" + repo + ".git/info/lfs", token, c.t}
}

// LFSID returns the id of a file.
func LFSID(contents string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(contents))) }

// LFSPointer returns what a commit has in place of a file.
func LFSPointer(contents string) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", LFSID(contents), len(contents))
}

// Call sends a request such as "GET locks". Headers come in pairs of name and value.
func (l LFS) Call(line, body string, headers ...string) Answer {
	l.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(l.t.Context(), method, l.URL+"/"+path, strings.NewReader(body))
	require.NoError(l.t, err)
	request.SetBasicAuth("git", l.Token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(l.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(l.t, err)
	return Answer{Status: response.StatusCode, Header: response.Header, Body: string(text), t: l.t}
}

// Batch asks about the files with those contents.
func (l LFS) Batch(operation string, files ...string) Answer {
	l.t.Helper()
	objects := []map[string]any{}
	for _, contents := range files {
		objects = append(objects, map[string]any{"oid": LFSID(contents), "size": len(contents)})
	}
	body, err := json.Marshal(map[string]any{"operation": operation, "objects": objects})
	require.NoError(l.t, err)
	return l.Call("POST objects/batch", string(body))
}

// Upload requires that a file is taken.
func (l LFS) Upload(contents string) {
	l.t.Helper()
	l.Call("PUT objects/"+LFSID(contents), contents).Is(http.StatusOK)
}

// Has reports whether the repository serves a file. It requires either the very bytes or a 404.
func (l LFS) Has(contents string) bool {
	l.t.Helper()
	answer := l.Call("GET objects/"+LFSID(contents), "")
	if answer.Status == http.StatusNotFound {
		return false
	}
	require.Equal(l.t, LFSID(contents), LFSID(answer.Is(http.StatusOK).Body))
	return true
}

// Lock requires that a path is locked, and returns the lock's id.
func (l LFS) Lock(path string) string {
	l.t.Helper()
	return Decode[map[string]map[string]any](l.Call("POST locks", fmt.Sprintf(`{"path": %q}`, path)).Is(http.StatusCreated))["lock"]["id"].(string)
}
