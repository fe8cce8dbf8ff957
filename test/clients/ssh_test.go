package clients

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/git/wire"
	"quorate/test/harness"
)

func sshConfig(key ssh.Signer) *ssh.ClientConfig {
	return &ssh.ClientConfig{User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(key)}, HostKeyCallback: ssh.InsecureIgnoreHostKey()}
}

func (f *forge) dial(t *testing.T, change func(*ssh.ClientConfig, ssh.Signer)) (*ssh.Client, error) {
	keys, err := auth.HostKeys(f.keyFile)
	require.NoError(t, err)
	server, err := url.Parse(f.SSH[0])
	require.NoError(t, err)
	cfg := sshConfig(keys[0])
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
	f.setLimits(t, func(l *config.Limits) { l.GreetingTime.Duration = 10 * time.Second })
	_, err := f.dial(t, pausing(11*time.Second))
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

func TestAPushOverSSHOutlastsAHookThatTakesLongerThanTheIdleTime(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.setLimits(t, func(l *config.Limits) { l.IdleTime.Duration = 10 * time.Second })
	s := f.stage(t, way{ssh: true})
	hooks := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(hooks, "pre-push"), []byte("#!/bin/sh\nsleep 12\n"), 0o700)) // As when Git LFS uploads.
	s.commit(s.work, 1)
	s.work.Git("-c", "core.hooksPath="+hooks, "push", "origin", "main")
}

func TestTheLimitThatEndsAnSSHConnectionIsNamed(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.setLimits(t, func(l *config.Limits) { l.IdleTime.Duration = 10 * time.Second })
	s := f.stage(t, way{ssh: true})
	client, err := f.dial(t, func(*ssh.ClientConfig, ssh.Signer) {})
	require.NoError(t, err)
	session, err := client.NewSession()
	require.NoError(t, err)
	unfinished, sender := io.Pipe()
	defer sender.Close()
	session.Stdin = io.MultiReader(strings.NewReader("00"), unfinished)
	var said bytes.Buffer
	session.Stderr = &said
	go func() { _, _ = client.Wait(), sender.Close() }()
	require.Error(t, session.Run("git-receive-pack '"+s.name+"'"))
	require.Contains(t, said.String(), "limits.idle_time")

	_, err = f.dial(t, pausing(20*time.Second))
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

// heldConn passes on nothing that it reads while it is locked.
type heldConn struct {
	net.Conn
	sync.Mutex
}

func (c *heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.Lock()
	defer c.Unlock()
	return n, err
}

// A process that exits has its kernel answer the client's next packet with a reset, and drop what is not yet sent.
func TestAStoppingGatewayWaitsUntilAnSSHClientHasItsAnswer(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{ssh: true})
	s.publish(1)
	keys, err := auth.HostKeys(f.keyFile)
	require.NoError(t, err)
	server, err := url.Parse(f.SSH[0])
	require.NoError(t, err)
	link := &heldConn{}
	link.Conn, err = net.Dial("tcp", server.Host)
	require.NoError(t, err)
	defer link.Close()
	conn, channels, requests, err := ssh.NewClientConn(link, server.Host, sshConfig(keys[0]))
	require.NoError(t, err)
	session, err := ssh.NewClient(conn, channels, requests).NewSession()
	require.NoError(t, err)
	in, err := session.StdinPipe()
	require.NoError(t, err)
	out, err := session.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, session.Start("git-upload-pack '"+s.name+"'"))
	_, err = out.Read(make([]byte, 1))
	require.NoError(t, err)

	link.Lock()
	_, err = in.Write(slices.Concat(wire.Append(nil, "want ", s.work.ID("main").String(), "\n"), []byte(wire.FlushPacket), wire.Append(nil, "done\n")))
	require.NoError(t, errors.Join(err, in.Close()))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.Stop("gateway1")
	}()
	select {
	case <-stopped:
		t.Error("it stopped before the client had the end of its pack")
	case <-time.After(15 * time.Second): // More than stop.notice.
	}
	link.Unlock()
	answer, err := io.ReadAll(out)
	require.NoError(t, errors.Join(err, session.Wait()))
	require.Contains(t, string(answer), "PACK")
	<-stopped // Though the connection is still open.
}

func TestAnSSHCloneEndsWellThoughItsKeyWasRemovedDuringItsPack(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, way{})
	large := make([]byte, 8<<20) // More than a channel's window, so the answer waits for its reader.
	_, _ = rand.Read(large)
	tip := s.work.Commit("large", "file", string(large)).String()
	s.work.Git("push", "origin", "main")
	fetch := slices.Concat(wire.Append(nil, "command=fetch\n"), []byte("0001"),
		wire.Append(nil, "want ", tip, "\n"), wire.Append(nil, "done\n"), []byte(wire.FlushPacket))
	for name, then := range map[string]string{"end of input": "", "flush": wire.FlushPacket, "another request": string(fetch)} {
		t.Run(name, func(t *testing.T) {
			key, _ := newKey(t)
			fingerprint := register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{Subject: "ada", Repo: "*", Scope: auth.Read}})
			client, err := f.dial(t, func(cfg *ssh.ClientConfig, _ ssh.Signer) { *cfg = *sshConfig(key) })
			require.NoError(t, err)
			session, err := client.NewSession()
			require.NoError(t, err)
			require.NoError(t, session.Setenv("GIT_PROTOCOL", "version=2"))
			session.Stdin = strings.NewReader(string(fetch) + then)
			out, err := session.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, session.Start("git-upload-pack '"+s.name+"'"))
			_, err = io.CopyN(io.Discard, out, 64<<10)
			require.NoError(t, err)

			f.For(t).REST(f.Token, 0).Call("DELETE ssh-keys?fingerprint="+url.QueryEscape(fingerprint), "").Is(http.StatusNoContent)
			rest, err := io.Copy(io.Discard, out)
			require.NoError(t, err)
			require.InDelta(t, len(large), rest, 128<<10, "one pack, and no more")
			if name == "another request" {
				require.ErrorContains(t, session.Wait(), "128")
			} else {
				require.NoError(t, session.Wait())
			}
		})
	}
}
