package clients

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/gateway/lfs"
	"quorate/test/harness"
)

func TestAnSSHKeysLoginToLFSHasOnlyWhatTheKeyHasNow(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	c.NewRepo("other")
	key, _ := newKey(t)
	fingerprint := register(t, c, key, auth.SSHKey{Grant: auth.Grant{
		Subject: "ada", Repo: "app", Scope: auth.Write, Also: []auth.Permission{{Repo: "other", Scope: auth.Read}},
	}})
	client, err := dialSSH(strings.TrimPrefix(c.SSH[0], "ssh://git@"), key)
	require.NoError(t, err)
	defer client.Close()
	logIn := func(arguments string) (action lfs.Action, _ error) {
		session, err := client.NewSession()
		require.NoError(t, err)
		answer, err := session.Output("git-lfs-authenticate " + arguments)
		if err == nil {
			require.NoError(t, json.Unmarshal(answer, &action))
		}
		return action, err
	}
	_, err = logIn("other.git upload")
	require.Error(t, err)
	up, err := logIn("app.git upload")
	require.NoError(t, err)
	down, err := logIn("app.git download")
	require.NoError(t, err)
	require.Equal(t, c.LFS("", 0, "app").URL, up.Href)

	call := func(action lfs.Action, repo, method string) harness.Answer {
		return c.LFS("", 1, repo).Call(method+" objects/"+harness.LFSID("file"), "file", "Authorization", action.Header["Authorization"])
	}
	call(down, "app", "PUT").Is(http.StatusForbidden)
	call(up, "app", "PUT").Is(http.StatusOK)
	call(down, "app", "GET").Is(http.StatusOK)
	call(down, "other", "GET").Is(http.StatusForbidden)
	header := up.Header["Authorization"]
	for _, credentials := range []string{header, "Bearer " + strings.Fields(header)[1]} {
		c.REST("", 0).Call("GET repos/app", "", "Authorization", credentials).Is(http.StatusUnauthorized)
	}
	c.LFS("", 0, "app").Call("GET locks", "", "Authorization", strings.Fields(header)[0]+" "+c.Token).Is(http.StatusUnauthorized)

	c.Quorate("ssh-key", "remove", fingerprint)
	call(down, "app", "GET").Is(http.StatusUnauthorized)
}
