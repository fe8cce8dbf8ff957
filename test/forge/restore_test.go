package forge_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/git"
	"quorate/test/harness"
)

func (b backups) configure(c *harness.Cluster, settings types.Settings) {
	_, err := c.API.Configure(b.Context(), b.repo, settings)
	require.NoError(b, err)
}

func (b backups) settings() types.Settings {
	described, err := b.to.API.Describe(b.Context(), b.repo, types.DescribeRepoParams{Secrets: true})
	require.NoError(b, err)
	return described.Settings
}

// stopReplacing runs a command that is interrupted once so many of its replacements have passed.
func (b backups) stopReplacing(passed int32, args ...string) {
	var seen atomic.Int32
	timeline{backups: b}.onStandby().runThrough(func(w http.ResponseWriter, r *http.Request) bool {
		stops := strings.HasSuffix(r.URL.Path, "/replace") && seen.Add(1) > passed
		if stops {
			http.Error(w, "interrupted", http.StatusBadRequest)
		}
		return stops
	}, args...).Fails(b, "interrupted")
}

func newerRestrictionsStay(b backups) {
	source := b.imported(git.SHA1)
	b.configure(b.from, types.Settings{
		StaleReads: new(true), Hidden: &[]string{"refs/old/"},
		Protections: &[]types.Protection{{Pattern: "refs/heads/*", NoDelete: true}, {Pattern: "refs/tags/*", NoForce: true}},
	})
	b.save()
	b.to.Quorate("restore", b.dir)
	source.Git("push", b.to.Remote(0, b.repo), "trunk:refs/heads/newer")
	// The gateways may not call this address, so the webhook would refuse the restore if it were asked.
	hook := &types.Webhook{URL: b.to.URLs[0] + "/healthz", Secret: hookSecret}
	b.configure(b.to, types.Settings{
		ReadOnly: new(true), Blocked: new(true), StaleReads: new(false), QuotaBytes: new(uint64(1)), PreReceive: hook, PostReceive: hook,
		Hidden: &[]string{"refs/new/"}, HiddenFromFetch: &[]string{"refs/secret/"},
		Protections: &[]types.Protection{{Pattern: "refs/heads/*", NoForce: true, Pushers: []string{"ci"}}},
	})
	want := b.settings()
	want.Hidden = &[]string{"refs/new/", "refs/old/"}
	want.Protections = &[]types.Protection{
		{Pattern: "refs/heads/*", NoForce: true, NoDelete: true, Pushers: []string{"ci"}},
		{Pattern: "refs/meanwhile/*", NoForce: true},
		{Pattern: "refs/tags/*", NoForce: true},
	}

	protect := func() { b.to.Try("repo", "protect", b.repo, "refs/meanwhile/*", "--no-force") }
	b.interrupting("/replace", protect, "restore", b.dir, "--force").OK(b)
	require.Equal(b, want, b.settings())
	require.Equal(b, 1, report(b.T, b.to, "restore", b.dir).Unchanged)
	b.to.Quorate("repo", "settings", b.repo, "--no-blocked")
	b.requireRestored(source)
}

func addKey(t *testing.T, c *harness.Cluster, flags ...string) (fingerprint string) {
	private, err := auth.NewTokenKey()
	require.NoError(t, err)
	signer, err := ssh.ParsePrivateKey(private)
	require.NoError(t, err)
	file := writeFile(t, ssh.MarshalAuthorizedKey(signer.PublicKey()))
	return c.Quorate(append([]string{"ssh-key", "add", file, "--subject=ada", "--repo=*", "--scope=write"}, flags...)...)
}

func TestANewClusterGetsTheOldOnesKeysRevocationsAndWebhooks(t *testing.T) {
	t.Parallel()
	small := []string{"--nodes=1", "--replicas=1", "--gateways=1"}
	from, to, other, dir := harness.Start(t, small...), harness.Start(t, small...), harness.Start(t, small...), t.TempDir()
	configure(t, to, "[webhooks]", allowLoopback, "gateway1")
	var asked atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/pre" {
			asked.Add(1)
			http.Error(w, "frozen", http.StatusForbidden)
		}
	}))
	defer hook.Close()
	work := from.NewRepo("app")
	work.Commit("first")
	work.Git("push", "origin", "main")
	_, err := from.API.ChangeWebhooks(t.Context(), types.Webhooks{
		PreReceive:  &types.Webhook{URL: hook.URL + "/pre", Secret: hookSecret},
		PostReceive: &types.Webhook{URL: hook.URL + "/post", Secret: hookSecret},
	})
	require.NoError(t, err)
	kept, removed := addKey(t, from, "--ref=refs/heads/main"), addKey(t, from)
	from.Quorate("ssh-key", "revoke", "--authority", addKey(t, from, "--authority"), "--serial=42")
	from.Quorate("token", "revoke", tokenFor(from, "read", "*"))
	from.Quorate("backup", dir)
	from.Quorate("ssh-key", "remove", removed)
	from.Quorate("restore", dir, "--force")
	require.NotContains(t, from.Quorate("ssh-key", "list"), removed, "a restore brought back a key that was removed since")
	from.Quorate("backup", dir)
	to.Try("backup", dir).Fails(t, "nothing was saved") // As its timer might run, before the restore.

	to.Quorate("restore", dir, "--dry-run")
	require.NotContains(t, to.Quorate("ssh-key", "list"), kept)
	var hooks atomic.Value
	backups{T: t, to: to}.interrupting("/replace", func() {
		hooks.Store(to.Try("webhooks").Stdout)
	}, "restore", dir, "app").OK(t)
	assert.Contains(t, hooks.Load(), hook.URL+"/pre", "a push could escape the webhook as the repository appears")
	require.Zero(t, asked.Load())
	access := func(c *harness.Cluster) types.Access {
		return harness.Decode[types.Access](c.REST(c.Token, 0).Call("GET access", "").Is(http.StatusOK))
	}
	require.Equal(t, access(from), access(to))
	require.Len(t, access(to).Rights.SSHKeys, 2)
	require.Len(t, access(to).Rights.Revoked, 2)
	_, err = work.Try(nil, "push", to.Remote(0, "app"), "main:unchecked")
	require.ErrorContains(t, err, "frozen")
	to.REST(tokenFor(to, "admin", "app"), 0).Call("GET access", "").Is(http.StatusForbidden)

	// A cluster that only takes in one repository does not open its own to those keys.
	other.Quorate("repo", "create", "own")
	require.Contains(t, other.Try("restore", dir, "app").Stderr, "only a restore of everything")
	require.Empty(t, access(other).Rights.SSHKeys)
	require.Len(t, access(other).Rights.Revoked, 2)

	require.NoError(t, os.Remove(filepath.Join(dir, "@cluster.json")))
	older := other.Try("restore", dir)
	older.OK(t)
	require.Contains(t, older.Stderr, "brings back no SSH key")
}
