package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
	"quorate/test/harness"
)

func parseJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

func TestCommandLineWithoutACluster(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `^quorate \d+\.\d+\.\d+$`, harness.Run(t, nil, "--version").OK(t), "it was built with no word of its commit")
	require.Contains(t, harness.Run(t, nil).OK(t), "Usage: quorate")
	require.Equal(t, "undelete", harness.Run(t, []string{"COMP_LINE=quorate repo und"}).OK(t))
	harness.Run(t, nil, "repo", "list").Fails(t, "give --dir, or set QUORATE_URL")
	harness.Run(t, []string{"QUORATE_URL=http://quorate.invalid"}, "repo", "list").Fails(t, "QUORATE_TOKEN is not")
	for _, command := range []string{
		"backup ", "restore ", "control snapshot ", "export --data=. app ", "repo restore app --position=1 --backup=", "repo erase app 0 --backup ",
	} {
		harness.Run(t, nil, strings.Fields(command+"gs://bucket/path")...).Fails(t, "gs:// starts a URL")
	}
	harness.Run(t, nil, "repo", "create", "../x").Fails(t, "invalid repository name")
	harness.Run(t, nil, "repo", "purge", "x").Fails(t, "--yes")
	harness.Run(t, nil, "down", "--dir", t.TempDir()).Fails(t, "there is no cluster in")
	harness.Run(t, nil, "up", "--nodes=2", "--dir", t.TempDir()).Fails(t, "3 replicas need at least 3 nodes")
}

func TestRepoCommands(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	require.Regexp(t, `^http://.*/team/app\.git$`, c.Quorate("repo", "create", "team/app", "--default-branch=trunk"))
	require.Equal(t, "refs/heads/trunk", parseJSON[types.Repo](t, c.Quorate("repo", "show", "team/app", "--json")).Head)
	work := c.NewRepo("other")
	require.Equal(t, "other\nteam/app", harness.Run(t, []string{"QUORATE_URL=" + c.URLs[1] + "/", "QUORATE_TOKEN=" + c.Token}, "repo", "list").OK(t))

	// An operator undoes a forced push.
	first, second := work.Commit("first", "a", "1").String(), work.Commit("second", "a", "2").String()
	work.Git("push", "origin", "main")
	work.Git("push", "--force", "origin", "main~1:refs/heads/main")
	require.Contains(t, c.Quorate("repo", "events", "other"), second+" "+first+" refs/heads/main")
	c.Try("repo", "update", "other", "refs/heads/main", "--old", second, "--new", second).Fails(t, "it holds "+first)
	c.Quorate("repo", "update", "other", "refs/heads/main", "--old", first, "--new", second)
	require.Equal(t, second+"  refs/heads/main", c.Quorate("repo", "refs", "other"))

	c.Quorate("repo", "protect", "other", "refs/heads/*", "--no-force")
	_, err := work.Try(nil, "push", "--force", "origin", "main~1:refs/heads/main")
	require.ErrorContains(t, err, "remote rejected")
	c.Quorate("repo", "unprotect", "other", "refs/heads/*")
	require.Regexp(t, `read-only +true`, c.Quorate("repo", "settings", "other", "--read-only", "--hidden=refs/pull/"))
	settings := parseJSON[types.Settings](t, c.Quorate("repo", "settings", "other", "--no-read-only", "--json"))
	require.False(t, *settings.ReadOnly)
	require.Equal(t, []string{"refs/pull/"}, *settings.Hidden)
	require.Empty(t, *parseJSON[types.Settings](t, c.Quorate("repo", "settings", "other", "--hidden=", "--json")).Hidden)

	c.Quorate("repo", "delete", "other")
	c.Try("repo", "show", "other").Fails(t, "no such repository")
	require.Equal(t, "other", c.Quorate("repo", "list", "--deleted"))
	require.Contains(t, c.Quorate("verify"), "checked: 2")
	c.Quorate("repo", "undelete", "other")
	require.Contains(t, work.Git("ls-remote", "origin"), second)

	c.Kill("node3")
	require.Regexp(t, `node3 +down`, c.Quorate("repo", "show", "other"))
	require.Equal(t, "other\nteam/app", c.Quorate("repo", "list"))
	result := c.Try("verify", "other", "absent")
	result.Fails(t, "2 of 2 repositories failed")
	require.Contains(t, result.Stdout, "node3 is down")
	c.Kill("node2")
	c.Try("repo", "list").Fails(t, "no quorum")
	require.False(t, c.Show("other").Quorum)
}

func TestTokensAndKeysChangeOnEveryGateway(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("team/app")
	work.Commit("first", "a", "1")
	awaitRefusal := func(token, why string) {
		for _, url := range c.URLs {
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				_, err := client.New([]string{url}, token, nil).OwnToken(context.Background())
				require.ErrorContains(t, err, why)
			}, harness.Timeout, 10*time.Millisecond)
		}
	}

	token := c.Quorate("token", "create", "--repo=team/*", "--scope=write", "--subject=ada", "--ttl=1h")
	work.Git("push", c.RemoteAs(token, 1, "team/app"), "main")
	require.Contains(t, c.Quorate("repo", "events", "team/app"), " ada ")
	c.Quorate("token", "revoke", token)
	awaitRefusal(token, "revoked")

	old := parseJSON[auth.Token](t, c.Quorate("token", "show", "--json"))
	rotated := c.Quorate("token", "rotate")
	for _, url := range c.URLs {
		harness.Eventually(t, func() error {
			_, err := client.New([]string{url}, rotated, nil).OwnToken(t.Context())
			return err
		})
	}
	work.Git("ls-remote", "origin")
	c.Quorate("token", "retire", old.Key)
	awaitRefusal(c.Token, "retired")

	// A gateway remembers all this with control down.
	c.Stop("gateway1")
	c.Pause("control1")
	c.Up()
	require.Equal(t, rotated, c.Token)
	work.Git("ls-remote", c.Remote(0, "team/app"))
	awaitRefusal(token, "authentication failed")
	c.Resume("control1")

	c.Quorate("token", "recover", "--new-key")
	c.Stop("gateway1", "gateway2")
	c.Up()
	require.Len(t, parseJSON[types.KeyList](t, c.Quorate("token", "keys", "--json")).Keys, 2)
}

func TestSSHKeyCommands(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	private, public := filepath.Join(c.Dir, "keys", "ssh_host_key"), filepath.Join(t.TempDir(), "id.pub")
	signers, err := auth.HostKeys(private)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(public, ssh.MarshalAuthorizedKey(signers[0].PublicKey()), 0o600))

	grant := []string{"--repo=*", "--scope=read", "--subject=ada"}
	c.Try(append([]string{"ssh-key", "add", private}, grant...)...).Fails(t, "may be a private key")
	fingerprint := c.Quorate(append([]string{"ssh-key", "add", public}, grant...)...)
	require.Equal(t, ssh.FingerprintSHA256(signers[0].PublicKey()), fingerprint)
	require.Contains(t, c.Quorate("ssh-key", "list"), fingerprint)
	c.Quorate("ssh-key", "remove", fingerprint)
	c.Try("ssh-key", "remove", fingerprint).Fails(t, "not found")
}

func TestClusterFromInitServesHTTPSThroughARenewal(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t)
	c.Quorate("init", "127.0.0.1", "--replicas=1", "--groups=16", "--root", t.TempDir(), "--port", strconv.Itoa(c.Port))
	start := func(role string) (stop func()) {
		process := harness.Command(t.Context(), role, "--config", filepath.Join(c.Dir, "config", "127.0.0.1", role+"1", "config.toml"))
		require.NoError(t, process.Start())
		stop = func() {
			_ = process.Process.Kill()
			_ = process.Wait()
		}
		t.Cleanup(stop)
		return stop
	}
	start("control")
	start("gateway")
	stopNode := start("node")
	c.Quorate("control", "found")
	c.Quorate("status", "--wait=2m")
	harness.Run(t, nil, "node", "--config", filepath.Join(c.Dir, "config", "127.0.0.1", "node1", "config.toml")).Fails(t, "another process is using")

	c.Quorate("renew")
	stopNode()
	start("node")
	c.Quorate("status", "--wait=2m")
	remote := c.Quorate("repo", "create", "app")
	require.True(t, strings.HasPrefix(remote, "https://"), remote)
	cluster, err := provision.ReadCluster(c.Dir)
	require.NoError(t, err)
	work := gittest.New(t, git.SHA1)
	work.Git("config", "http.sslCAInfo", filepath.Join(c.Dir, cluster.CA))
	work.Git("config", "http.extraHeader", "Authorization: Bearer "+cluster.Token)
	for _, version := range []string{"HTTP/2", "HTTP/1.1"} {
		work.Git("config", "http.version", version)
		// Git sends the first in one piece, and the last in chunks.
		for _, size := range []int{1, 50 << 10, 2 << 20} {
			noise := make([]byte, size)
			_, _ = rand.Read(noise)
			tip := work.Commit("next", "a", string(noise))
			work.Git("push", remote, "main")
			require.Contains(t, work.Git("ls-remote", remote, "main"), tip.String())
		}
	}
}

func TestAuthorityIsReplacedOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--controls=3", "--gateways=1")
	work := c.NewRepo("app")
	// Each step restarts a node too, so that it must make new connections.
	for _, step := range [][]string{
		{"add", "control1", "control2", "control3", "node1"},
		{"switch", "control1", "node2"},
		{"drop", "control1", "control2", "control3", "node3"},
	} {
		c.Quorate("renew", "--authority", step[0])
		for _, name := range step[1:] {
			c.Kill(name)
			c.Up()
		}
		work.Commit(step[0])
		work.Git("push", "origin", "main")
		c.Quorate("status", "--wait=2m")
	}
}
