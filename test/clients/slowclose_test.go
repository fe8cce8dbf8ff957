package clients

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/git/wire"
)

func (f *forge) startReceivePack(t *testing.T, key ssh.Signer, repo string) (*ssh.Session, io.WriteCloser, io.Reader) {
	conn, err := dialSSH(strings.TrimPrefix(f.SSH[0], "ssh://git@"), key)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	session, err := conn.NewSession()
	require.NoError(t, err)
	in, err := session.StdinPipe()
	require.NoError(t, err)
	out, err := session.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, session.Start("git-receive-pack "+repo))
	return session, in, out
}

// go-git closes its input after a request, and fails the push or the fetch if the channel has been closed by then.
func TestAnSSHClientMayCloseItsInputAfterTheAnswer(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{})
	tip := s.publish(1).String()
	s.work.Git("push", "origin", "main:doomed")
	key, _ := newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "ada", Repo: "*", Scope: auth.Write}})
	session, in, out := f.startReceivePack(t, key, s.name)
	_, err := in.Write(append(wire.Append(nil, tip, " ", strings.Repeat("0", 40), " refs/heads/doomed\x00report-status"), wire.FlushPacket...))
	require.NoError(t, err)
	answer, err := io.ReadAll(out)
	require.NoError(t, err)
	require.Contains(t, string(answer), "ok refs/heads/doomed")

	time.Sleep(100 * time.Millisecond) // A close of the channel would arrive meanwhile.
	require.NoError(t, in.Close())
	require.NoError(t, session.Wait())
}
