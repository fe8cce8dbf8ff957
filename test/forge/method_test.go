package forge_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestHeadGivesTheHeadersOfGetAndNoBody(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	work, api := c.NewRepo("app"), c.REST(c.Token, 0)
	work.Commit("first", "a", "text")
	work.Git("push", "origin", "main")
	// Not by api, which knows only the operations of the OpenAPI file. The GET that follows shares the connection, and would meet a stray body.
	head := func(token, path string) harness.Answer {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, api.URL+types.Prefix+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth("anyone", token)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return harness.Answer{Status: response.StatusCode, Header: response.Header}
	}
	for _, path := range []string{"repos/app", "repos/app/-/raw?path=a", "repos/app/-/archive?format=tar"} {
		headed, got := head(c.Token, path), api.Call("GET "+path, "").Is(http.StatusOK)
		require.Equal(t, http.StatusOK, headed.Status, path)
		for _, name := range []string{"ETag", "Content-Type"} {
			require.Equal(t, got.Header.Get(name), headed.Header.Get(name), path)
		}
	}
	require.Equal(t, http.StatusNotFound, head(c.Token, "repos/none").Status)
	require.Equal(t, http.StatusMethodNotAllowed, head(c.Token, "repos/app/-/merge").Status)
	require.Equal(t, http.StatusUnauthorized, head("no token", "repos/app").Status)
}
