package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/test/harness"
)

// accounts is a forge with one user, Ada, who may write branches of the repositories that it names.
type accounts struct {
	mu          sync.Mutex
	fingerprint string
	names       map[string]string
	public      bool
	secrets     []string
}

func (a *accounts) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var q auth.Question
	_ = json.NewDecoder(r.Body).Decode(&q)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.secrets = append(a.secrets, q.Credential.Secret)
	ada := q.Credential.Secret == "password" || q.Credential.Fingerprint == a.fingerprint
	switch {
	case q.Credential.Type == "none" && a.public && q.Action == auth.Read:
		_ = json.NewEncoder(w).Encode(auth.Consent{Repository: a.names[q.Name]})
	case !ada:
		http.Error(w, "who are you?", http.StatusUnauthorized)
	case q.Action == auth.Admin:
		http.Error(w, "ask an owner", http.StatusForbidden)
	case q.Action != auth.LogIn && a.names[q.Name] == "":
		http.Error(w, "no such project", http.StatusNotFound)
	default:
		_ = json.NewEncoder(w).Encode(auth.Consent{Subject: "ada", Repository: a.names[q.Name], Refs: []string{"refs/heads/"}})
	}
}

func (a *accounts) change(edit func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	edit()
}

func TestTheForgeDecidesWhoMayDoWhat(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	key, keyFile := newKey(t)
	users := &accounts{fingerprint: ssh.FingerprintSHA256(key.PublicKey()), names: map[string]string{"ada/café": "stored/1"}}
	server := httptest.NewServer(users)
	defer server.Close()
	c.REST("password", 0).Call("GET repos/stored/1", "").Is(http.StatusUnauthorized)

	dir := filepath.Join(c.Dir, "config", "gateway1")
	old, err := os.ReadFile(filepath.Join(dir, "config.toml"))
	require.NoError(t, err)
	settings := fmt.Sprintf("[forge]\nurl = %q\nsecret_file = 'forge.secret'\ncache = '0s'", server.URL)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config.toml"), []byte(strings.Replace(string(old), "[forge]", settings, 1)), 0o600))
	require.Contains(t, harness.Run(t, nil, "gateway", "--check", "--config", filepath.Join(dir, "config.toml")).Stderr, "forge.secret_file")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "forge.secret"), []byte("s3cret\n"), 0o600))
	c.Stop("gateway1")
	c.Up()

	work := c.NewRepo("stored/1")
	work.Git("config", "core.sshCommand", fmt.Sprintf("%s='%s' '%s'", keyVariable, keyFile, os.Args[0]))
	work.Git("config", "ssh.variant", "ssh")
	refused := func(reason string, args ...string) {
		t.Helper()
		_, err := work.Try(nil, args...)
		require.ErrorContains(t, err, reason)
	}
	remotes := func(name string) []string {
		return []string{c.RemoteAs("password", 0, name), c.SSH[0] + "/" + name + ".git"}
	}
	var tip string
	for _, remote := range remotes("ada/café") {
		tip = work.Commit(remote[:3]).String()
		work.Git("push", remote, "main")
		require.Contains(t, work.Git("ls-remote", remote), tip)
		refused("may write only references that start with refs/heads/", "push", remote, "main:refs/tags/v1")
	}
	ada := c.REST("password", 0)
	for _, event := range harness.Decode[types.EventPage](ada.Call("GET repos/ada/café/-/events", "").Is(http.StatusOK, tip)).Events {
		assert.Equal(t, []string{auth.ForgeIssuer, "ada"}, append(event.IssuedBy, event.Pusher))
	}
	ada.Call("POST repos/ada/café/-/refs", `{"updates": [{"ref": "refs/heads/b", "new": "`+tip+`"}]}`).Is(http.StatusOK)
	mergeTip := `{"branch": "b", "old": "` + tip + `", "source": "main"`
	ada.Call("POST repos/ada/café/-/merge", mergeTip+"}").Is(http.StatusOK)
	ada.Call("DELETE repos/ada/café", "").Is(http.StatusForbidden, "ask an owner")
	ada.Call("GET repos/stored/1", "").Is(http.StatusNotFound)
	for _, line := range []string{"GET repos", "POST tokens", "GET tokens/self", "GET status", "GET events"} {
		ada.Call(line, "").Is(http.StatusUnauthorized)
	}
	refused("Authentication failed", "ls-remote", c.RemoteAs("wrong", 0, "ada/café"))
	stranger, _ := newKey(t)
	_, err = dialSSH(strings.TrimPrefix(c.SSH[0], "ssh://git@"), stranger)
	require.ErrorContains(t, err, "unable to authenticate")

	for _, name := range []string{"Web Team/app", "ada/it's here!"} {
		users.change(func() { users.names[name] = "stored/1" })
		require.Contains(t, work.Git("ls-remote", c.SSH[0]+"/"+name+".git"), tip)
	}

	anonymous := c.URLs[0] + "/ada/app.git"
	users.change(func() { users.names = map[string]string{"ada/app": "stored/1"} })
	refused("could not read Username", "ls-remote", anonymous)
	for i, remote := range remotes("ada/café") {
		refused("no such project", "ls-remote", remote)
		work.Git("fetch", remotes("ada/app")[i])
	}
	users.change(func() { users.public = true })
	work.Git("clone", anonymous, t.TempDir())
	refused("could not read Username", "push", anonymous, "main:other")

	// Git shows its token only when asked, and that means the stored name.
	users.change(func() { users.names["team/app"] = "stored/1" })
	other := c.NewRepo("team/app")
	otherTip := other.Commit("other").String()
	other.Git("push", "origin", "main")
	require.Contains(t, other.Git("ls-remote", "origin"), otherTip)
	require.Contains(t, work.Git("ls-remote", remotes("team/app")[0]), tip)
	refused("could not read Username", "ls-remote", c.URLs[0]+"/team/app.git")
	// So does Git LFS. The batch has no body, which only a client that is let in is told.
	for name, status := range map[string]int{"team/app": http.StatusUnauthorized, "ada/app": http.StatusUnprocessableEntity} {
		batch, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URLs[0]+"/"+name+".git/info/lfs/objects/batch", nil)
		require.NoError(t, err)
		answer, err := http.DefaultClient.Do(batch)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, status, answer.StatusCode, name)
	}

	c.REST("", 0).Call("POST repos/ada/app/-/merge", mergeTip+`, "dry_run": true}`, "Authorization", "").Is(http.StatusOK)
	c.REST("", 0).Call("POST repos/ada/app/-/merge", mergeTip+"}", "Authorization", "").Is(http.StatusUnauthorized)

	// A token of the cluster is never shown to the forge, even once it is revoked.
	token := strings.TrimSpace(c.Quorate("token", "create", "--repo=*", "--scope=read"))
	c.Quorate("token", "revoke", token)
	c.REST(token, 0).Call("GET repos/ada/app", "").Is(http.StatusUnauthorized, "revoked")
	server.Close()
	require.NotContains(t, users.secrets, token)
	require.NotContains(t, users.secrets, c.Token)

	refused("could not read Username", "ls-remote", anonymous)
	refused("the forge did not say", "ls-remote", remotes("ada/app")[0])
	refused("unable to authenticate", "ls-remote", remotes("ada/app")[1])
	ada.Call("GET repos/ada/app", "").Is(http.StatusServiceUnavailable)
	// Git's first request has no credentials, and must be asked for them.
	work.Git("push", "origin", "main:while-the-forge-is-down")
}

func TestAStatusTokenReadsOnlyTheStatus(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	work := c.NewRepo("app")
	token := strings.TrimSpace(c.Quorate("token", "create", "--scope=status"))
	monitor := c.REST(token, 0)
	monitor.Call("GET status", "").Is(http.StatusOK, "node1")
	for _, line := range []string{"GET repos", "GET repos/app", "GET events", "GET control/snapshot", "POST nodes/drain", "GET ssh-keys"} {
		monitor.Call(line, "").Is(http.StatusForbidden)
	}
	monitor.Call("POST tokens", `{"repo": "*", "scope": "status"}`).Is(http.StatusForbidden)
	_, err := work.Try(nil, "ls-remote", c.RemoteAs(token, 0, "app"))
	require.ErrorContains(t, err, "may not read")
	require.Contains(t, c.Try("token", "create", "--scope=read").Stderr, "--repo")
	require.Contains(t, c.Try("token", "create", "--scope=status", "--repo=team/*").Stderr, "whole cluster")
}
