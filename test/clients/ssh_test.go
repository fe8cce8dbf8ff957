package clients

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/git/wire"
	"quorate/test/harness"
)

func (f *forge) dial(t *testing.T, change func(*ssh.ClientConfig, ssh.Signer)) (*ssh.Client, error) {
	keys, err := auth.HostKeys(f.keyFile)
	require.NoError(t, err)
	server, err := url.Parse(f.SSH[0])
	require.NoError(t, err)
	cfg := &ssh.ClientConfig{User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(keys[0])}, HostKeyCallback: ssh.InsecureIgnoreHostKey()}
	change(cfg, keys[0])
	client, err := ssh.Dial("tcp", server.Host, cfg)
	if err == nil {
		t.Cleanup(func() { client.Close() })
	}
	return client, err
}

func TestSSH(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	t.Run("a client may insist on any kind of host key", func(t *testing.T) {
		for _, kind := range []string{ssh.KeyAlgoED25519, ssh.KeyAlgoECDSA256, ssh.KeyAlgoRSASHA256} {
			_, err := f.dial(t, func(c *ssh.ClientConfig, _ ssh.Signer) { c.HostKeyAlgorithms = []string{kind} })
			require.NoError(t, err, kind)
		}
	})
	t.Run("a pack with a bad checksum is answered while the client waits", func(t *testing.T) {
		s := f.stage(t, way{ssh: true})
		tip, pack := s.commit(s.work, 1), s.work.Pack("main")
		pack[len(pack)-1] ^= 1
		client, err := f.dial(t, func(*ssh.ClientConfig, ssh.Signer) {})
		require.NoError(t, err)
		defer time.AfterFunc(30*time.Second, func() { client.Close() }).Stop()
		session, err := client.NewSession()
		require.NoError(t, err)
		in, err := session.StdinPipe()
		require.NoError(t, err)
		var out bytes.Buffer
		session.Stdout = &out
		require.NoError(t, session.Start("git-receive-pack '"+s.name+"'"))
		command := wire.Append(nil, strings.Repeat("0", 40), " ", tip.String(), " ", trunk, "\x00report-status")
		_, err = in.Write(slices.Concat(command, []byte(wire.FlushPacket), pack))
		require.NoError(t, err)
		require.NoError(t, session.Wait())
		require.Regexp(t, "ng refs/heads/main pack is .*corrupt", out.String())
	})
}

func TestAPersonMayBeSlowerOverAPassphraseThanAMachineOverItsGreeting(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.setLimits(t, func(l *config.Limits) { l.GreetingTime.Duration = 2 * time.Second })
	_, err := f.dial(t, pausing(3*time.Second))
	require.NoError(t, err)

	server, err := url.Parse(f.SSH[0])
	require.NoError(t, err)
	silent, err := net.Dial("tcp", server.Host)
	require.NoError(t, err)
	defer silent.Close()
	_, err = io.ReadAll(silent)
	require.NoError(t, err)
	harness.Eventually(t, func() error {
		if log, _ := os.ReadFile(f.Process("gateway1").Log); !bytes.Contains(log, []byte("limits.greeting_time")) {
			return errors.New("the log does not name the limit")
		}
		return nil
	})
}

func TestTheLimitThatEndsAnSSHConnectionIsNamed(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.setLimits(t, func(l *config.Limits) { l.IdleTime.Duration = 2 * time.Second })
	s := f.stage(t, way{ssh: true})
	client, err := f.dial(t, func(*ssh.ClientConfig, ssh.Signer) {})
	require.NoError(t, err)
	session, err := client.NewSession()
	require.NoError(t, err)
	_, err = session.StdinPipe()
	require.NoError(t, err)
	said, err := session.CombinedOutput("git-receive-pack '" + s.name + "'")
	require.Error(t, err)
	require.Contains(t, string(said), "limits.idle_time")

	_, err = f.dial(t, pausing(4*time.Second))
	require.Error(t, err)
	harness.Eventually(t, func() error {
		if log, _ := os.ReadFile(f.Process("gateway1").Log); !regexp.MustCompile("has not logged in.*limits.idle_time").Match(log) {
			return errors.New("the log does not name the limit")
		}
		return nil
	})
}

func pausing(pause time.Duration) func(*ssh.ClientConfig, ssh.Signer) {
	return func(c *ssh.ClientConfig, key ssh.Signer) {
		c.Auth = []ssh.AuthMethod{ssh.PublicKeysCallback(func() ([]ssh.Signer, error) {
			time.Sleep(pause)
			return []ssh.Signer{key}, nil
		})}
	}
}
