package statuspage

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
)

func TestARefusedTokenIsToldWhy(t *testing.T) {
	access, first := authtest.NewAccess(t)
	admin, err := access.Verify(first.Secret)
	require.NoError(t, err)
	issue := func(scope auth.Scope, ttl time.Duration) string {
		issued, err := access.Issue(admin, auth.Grant{Subject: "ada", Repo: auth.Everything, Scope: scope}, ttl)
		require.NoError(t, err)
		return issued.Secret
	}
	revoked, brief := issue(auth.Status, time.Hour), issue(auth.Status, time.Second)
	_, err = access.Revoke(t.Context(), admin, revoked)
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	for token, why := range map[string]string{revoked: "was revoked", brief: "has expired", issue(auth.Read, time.Hour): "needs a token with status scope", "": "give a token"} {
		request, answer := httptest.NewRequest(http.MethodGet, Path, nil), httptest.NewRecorder()
		request.SetBasicAuth("anyone", token)
		New(Options{Access: access}).ServeHTTP(answer, request)
		require.Equal(t, http.StatusUnauthorized, answer.Code)
		require.Contains(t, answer.Body.String(), why)
	}
}
