package auth_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
)

func TestAMisplacedTokenIsNotShownToTheForge(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()
	cfg := config.DefaultGateway().Forge
	cfg.URL, cfg.SecretFile = server.URL, filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(cfg.SecretFile, []byte("s3cret"), 0o600))
	access, first := authtest.NewAccess(t)
	rotated, err := access.Rotate(t.Context(), &first.Token)
	require.NoError(t, err)
	access.Forge, err = auth.NewForge(cfg)
	require.NoError(t, err)
	shown := func(authorization string) bool {
		request, before := httptest.NewRequest(http.MethodGet, "/", nil), asked.Load()
		request.Header.Set("Authorization", authorization)
		_, _, err := access.Admit(request, "app", auth.Read)
		require.ErrorIs(t, err, auth.ErrUnauthenticated)
		return asked.Load() > before
	}
	basic := func(login string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(login)) }

	for _, token := range []string{first.Secret, rotated.Secret} {
		for name, authorization := range map[string]string{
			"as the user name": basic(token + ":x-oauth-basic"), "with a carriage return": basic(":" + token + "\r"),
			"cut short": basic("git:" + token[:len(token)-1]), "in quotes": `Bearer "` + token + `"`, "after two schemes": "Bearer Bearer " + token,
		} {
			assert.False(t, shown(authorization), name)
		}
	}
	_, others := authtest.NewAccess(t)
	require.True(t, shown("Bearer "+others.Secret), "a JWT of another key may be the forge's own")
}
