package clients

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/git/wire"
)

func TestSSHGoesByThePresentName(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{ssh: true, version: 2})
	tip := s.publish(1).String()
	s.work.Git("push", "origin", "main:doomed")
	key, _ := newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "acme", Repo: "team/*", Scope: auth.Write}})
	_, in, out := f.startReceivePack(t, key, s.name)
	_, err := wire.NewReader(out).Section(func([]byte) error { return nil })
	require.NoError(t, err)

	f.Quorate("repo", "rename", s.name, "newco/"+s.name)
	_, _ = in.Write(append(wire.Append(nil, tip, " ", strings.Repeat("0", 40), " refs/heads/doomed\x00report-status"), wire.FlushPacket...))
	report, err := io.ReadAll(out)
	require.NoError(t, err)
	require.Contains(t, string(report), "not found")
	client, err := dialSSH(strings.TrimPrefix(f.SSH[0], "ssh://git@"), key)
	require.NoError(t, err)
	defer client.Close()
	for _, command := range []string{"git-upload-pack " + s.name, "git-receive-pack " + s.name, "git-lfs-authenticate " + s.name + " download"} {
		session, err := client.NewSession()
		require.NoError(t, err)
		said, err := session.CombinedOutput(command)
		require.Error(t, err)
		require.Contains(t, string(said), "no such repository")
		require.NotContains(t, string(said), "newco")
	}

	// SSH has no redirect, so the old address itself serves whoever may use the new one.
	tip = s.publish(1).String()
	for _, remote := range []string{"origin", f.SSH[1] + "/newco/" + s.name + ".git"} {
		listed := s.work.Git("ls-remote", remote)
		require.Contains(t, listed, "refs/heads/doomed")
		require.Contains(t, listed, tip)
	}
}
