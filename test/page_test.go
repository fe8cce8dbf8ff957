package test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// How the page looks and behaves is tested in test/browser.
func TestStatusPageIsForAdminsAndLendsTheirTokenToNoOtherSite(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	ask := func(method, path, token, site string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, c.URLs[0]+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth("anyone", token)
		request.Header.Set("Sec-Fetch-Site", site)
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		return answer.StatusCode, string(body)
	}
	token := func(repo, scope string) string {
		return strings.TrimSpace(c.Quorate("token", "create", "--repo", repo, "--scope", scope))
	}
	for _, lesser := range []string{"", "nonsense", token("*", "write"), token("team/*", "admin")} {
		status, body := ask(http.MethodGet, "/", lesser, "none")
		require.Equal(t, http.StatusUnauthorized, status)
		require.NotContains(t, body, "node1")
	}
	status, body := ask(http.MethodGet, "/", c.Token, "none")
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, body, "node1")

	status, _ = ask(http.MethodPost, "/", c.Token, "same-origin")
	require.Equal(t, http.StatusMethodNotAllowed, status)
	status, _ = ask(http.MethodPost, "/api/v1/repos/app/-/prune", c.Token, "cross-site")
	require.Equal(t, http.StatusForbidden, status)
}
