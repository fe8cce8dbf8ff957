package clients

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/git/wire"
	"quorate/test/harness"
)

func TestAReferenceThatMayBeWrittenIsNoPrefixOfOthers(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	limits := []string{"refs/heads/main", "refs/heads/bot", "refs/tags/nightly-", "refs/tags/v*"}
	create := []string{"token", "create", "--repo=team/*", "--scope=write"}
	for _, limit := range limits {
		create = append(create, "--ref", limit)
	}
	token := f.Quorate(create...)
	key, keyFile := newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "bot", Repo: "team/*", Scope: auth.Write, Refs: limits}})
	for _, w := range []way{{version: 2}, {ssh: true}} {
		s := f.stage(t, w)
		tip := s.publish(1).String()
		s.env = append(s.env, keyVariable+"="+keyFile)
		if !w.ssh {
			s.work.Git("remote", "set-url", "origin", f.RemoteAs(token, 0, s.name))
		}
		for range 2 { // The second push needs the references in its advertisement.
			s.commit(s.work, 1)
			s.work.Git("push", "--force", "origin", "main", "main:bot/1", "main:refs/tags/nightly-1", "main:refs/tags/v1")
		}
		for _, ref := range []string{"refs/heads/main-old", "refs/heads/main2", "refs/heads/bots/1", "refs/tags/nightly"} {
			require.Contains(t, s.fails(s.work, "push", "origin", "main:"+ref), "may write only", ref)
			f.REST(token, 0).Call("POST repos/"+s.name+"/-/refs", `{"updates": [{"ref": "`+ref+`", "new": "`+tip+`"}]}`).
				Is(http.StatusForbidden, "may write only")
		}
	}
}

func TestAnEmptyLimitIsNeverTakenForNone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	admin := c.REST(c.Token, 0)
	for _, limit := range []string{
		`"scope": "write", "refs": []`, `"scope": "write", "refs": null`, `"scope": "admin", "refs": []`, `"scope": "write", "refs": [""]`,
		`"scope": "read", "also": [{"repo": "b", "scope": "write", "refs": []}]`,
	} {
		admin.Call("POST tokens", `{"repo": "a", `+limit+`}`).Is(http.StatusBadRequest, "refs")
		key, _ := newKey(t)
		admin.Call("POST ssh-keys", `{"repo": "a", "subject": "ada", "public_key": "`+publicLine(key)+`", `+limit+`}`).
			Is(http.StatusBadRequest, "refs")
	}
	for _, flag := range []string{"--ref", "--subject", "--ttl"} {
		require.NotZero(t, c.Try("token", "create", "--repo=a", "--scope=write", flag, "").Code, flag)
		require.NotZero(t, c.Try("token", "create", "--repo=a", "--scope=write", flag+"=").Code, flag)
	}
	c.Quorate("repo", "create", "app")
	c.Try("repo", "protect", "app", "refs/heads/*", "--no-force", "--pusher", "").Fails(t, "empty")
	admin.Call("PATCH repos/app/-/settings", `{"protections": [{"pattern": "refs/heads/*", "no_force": true, "pushers": []}]}`).
		Is(http.StatusBadRequest, "pushers is empty")
	c.Try("restore", t.TempDir(), "--force", "--prefix", "").Fails(t, "empty")
}

func TestAnSSHCommandThatIsHeldOpenDoesNotOutliveItsKey(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{})
	tip := s.publish(1).String()
	s.work.Git("push", "origin", "main:doomed")
	key, _ := newKey(t)
	fingerprint := register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "eve", Repo: "*", Scope: auth.Write}})
	_, in, out := f.startReceivePack(t, key, s.name)
	_, err := wire.NewReader(out).Section(func([]byte) error { return nil })
	require.NoError(t, err)

	f.REST(f.Token, 0).Call("DELETE ssh-keys?fingerprint="+url.QueryEscape(fingerprint), "").Is(http.StatusNoContent)
	time.Sleep(100 * time.Millisecond) // A request that arrives at once is checked only once.
	_, _ = in.Write(append(wire.Append(nil, tip, " ", strings.Repeat("0", 40), " refs/heads/doomed\x00report-status"), wire.FlushPacket...))
	_, err = io.ReadAll(out)
	require.NoError(t, err)
	require.Contains(t, s.work.Git("ls-remote"), "refs/heads/doomed")
}
