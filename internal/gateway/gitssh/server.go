// Package gitssh serves Git over SSH.
package gitssh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/admission"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/git/wire"
)

const (
	// prefixesFlag is githttp.PrefixesHeader for SSH, as an option of git-receive-pack.
	prefixesFlag = "--prefixes="
	// keyExtension carries a client's key from the handshake to its commands.
	keyExtension = "quorate-key"
	// maxChannels bounds the commands that one connection runs at a time.
	maxChannels = 16
)

var errNotGit = errors.New("this server has no shell: it runs only git-upload-pack and git-receive-pack")

// Options is what a Server is built on.
type Options struct {
	Services gateway.Services
	Access   *auth.Access
	HostKey  ssh.Signer
	// Memory bounds what commands hold.
	Memory *admission.Budget
	// IdleTime is how long a client may keep a command waiting.
	IdleTime time.Duration
	Log      *slog.Logger
}

// Server serves Git's two commands, and nothing else of SSH.
type Server struct {
	Options
	config   ssh.ServerConfig
	listener net.Listener
	// closed ends every connection.
	closed context.Context
	close  context.CancelFunc
	// commands is held for reading by each command, so that Shutdown can wait for them.
	commands sync.RWMutex
}

// Serve answers the connections of listener until Shutdown.
func Serve(listener net.Listener, o Options) *Server {
	s := &Server{Options: o, listener: listener}
	s.closed, s.close = context.WithCancel(context.Background())
	s.config.ServerVersion = "SSH-2.0-" + gateway.Agent
	s.config.AddHostKey(o.HostKey)
	s.config.PublicKeyCallback = func(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		_, err := s.Access.VerifySSH(key)
		return &ssh.Permissions{Extensions: map[string]string{keyExtension: string(key.Marshal())}}, err
	}
	go s.accept()
	return s
}

// Shutdown lets commands finish until ctx ends, and closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	s.listener.Close()
	defer context.AfterFunc(ctx, s.close)()
	s.commands.Lock()
	s.close()
}

func (s *Server) accept() {
	for {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.Log.Warn("cannot accept an SSH connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		default:
			go s.serve(socket)
		}
	}
}

func (s *Server) serve(socket net.Conn) {
	ctx, cancel := context.WithCancel(s.closed)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(gateway.GreetingTime))
	conn, channels, requests, err := ssh.NewServerConn(socket, &s.config)
	if err != nil {
		return
	}
	_ = socket.SetDeadline(time.Time{})
	go ssh.DiscardRequests(requests)

	idle := s.IdleTime
	open := make(chan struct{}, maxChannels)
	for {
		select {
		case <-time.After(idle):
			if len(open) == 0 {
				return
			}
		case offer, ok := <-channels:
			if !ok {
				return
			}
			if offer.ChannelType() != "session" || len(open) == maxChannels {
				_ = offer.Reject(ssh.Prohibited, "this server forwards nothing, and runs only a few commands at a time")
				continue
			}
			channel, requests, err := offer.Accept()
			if err != nil {
				return
			}
			open <- struct{}{}
			go func() {
				s.serveChannel(ctx, conn, &sshConn{channel: channel, idle: idle, hangUp: cancel}, requests)
				<-open
			}()
		}
	}
}

func (s *Server) serveChannel(ctx context.Context, conn *ssh.ServerConn, c *sshConn, requests <-chan *ssh.Request) {
	defer c.channel.Close()
	command, v2, ok := c.awaitCommand(requests)
	if !ok {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		ssh.DiscardRequests(requests)
		cancel()
	}()
	err := gateway.ErrStopping
	if s.commands.TryRLock() {
		defer s.commands.RUnlock()
		err = s.run(&gateway.Session{Ctx: ctx, V2: v2, Stateful: true, Conn: c}, conn.Permissions.Extensions[keyExtension], command)
	}
	gateway.CountSession("ssh", err)
	var exit struct{ Status uint32 }
	defer c.watch().Stop()
	if err != nil {
		fmt.Fprintf(c.channel.Stderr(), "fatal: %s\n", wire.Printable(err.Error()))
		exit.Status = 128
	}
	_ = c.channel.CloseWrite()
	_, _ = c.channel.SendRequest("exit-status", false, ssh.Marshal(exit))
}

func (s *Server) run(session *gateway.Session, rawKey, command string) error {
	service, err := parseCommand(session, command)
	if err != nil {
		return err
	}
	key, err := ssh.ParsePublicKey([]byte(rawKey))
	if err != nil {
		return err
	}
	// A connection may outlive its key, and a reader's command may too.
	step := func(serve func() error) error {
		grant, err := s.Access.VerifySSH(key)
		if err == nil {
			err = gateway.Authorize(grant, service, session.Repo)
		}
		if err != nil {
			return err
		}
		session.Issuers = grant.Issuers
		session.Subject, session.Memory = grant.Subject, s.Memory.For(session.Repo)
		defer session.Memory.Release()
		return serve()
	}
	err = step(func() error { return s.Services.Advertise(session, service) })
	for again := true; again && err == nil; again = session.V2 && service == gateway.UploadPack {
		err = step(func() error { return s.Services.Serve(session, service) })
	}
	if errors.Is(err, wire.ErrNoRequest) {
		return nil
	}
	return err
}

// parseCommand reads what Git would have a shell run. No valid name needs more than plain quotes.
func parseCommand(s *gateway.Session, command string) (service string, err error) {
	if rest, ok := strings.CutPrefix(command, "git "); ok {
		command = "git-" + rest
	}
	words := strings.Fields(command)
	if len(words) < 2 || (words[0] != gateway.UploadPack && words[0] != gateway.ReceivePack) {
		return "", errNotGit
	}
	var lists []string
	for _, flag := range words[1 : len(words)-1] {
		list, ok := strings.CutPrefix(flag, prefixesFlag)
		if !ok || words[0] != gateway.ReceivePack {
			return "", fmt.Errorf("unknown argument %q", flag)
		}
		lists = append(lists, list)
	}
	s.Repo = gateway.RepoOf(strings.Trim(words[len(words)-1], `'"`))
	s.Prefixes, err = gateway.ParsePrefixes(lists...)
	return words[0], err
}

// sshConn is one channel.
type sshConn struct {
	channel ssh.Channel
	idle    time.Duration
	// hangUp closes the whole connection: nothing less wakes a blocked channel.
	hangUp func()
}

func (c *sshConn) watch() *time.Timer { return time.AfterFunc(c.idle, c.hangUp) }

// awaitCommand returns the command that the client wants run. A shell is the empty command.
func (c *sshConn) awaitCommand(requests <-chan *ssh.Request) (command string, v2, ok bool) {
	defer c.watch().Stop()
	for request := range requests {
		var env struct{ Name, Value string }
		var exec struct{ Command string }
		switch {
		case request.Type == "env" && ssh.Unmarshal(request.Payload, &env) == nil && env.Name == "GIT_PROTOCOL":
			v2 = wire.WantsV2(env.Value)
			_ = request.Reply(true, nil)
		case request.Type == "shell", request.Type == "exec" && ssh.Unmarshal(request.Payload, &exec) == nil:
			return exec.Command, v2, request.Reply(true, nil) == nil
		default:
			_ = request.Reply(false, nil)
		}
	}
	return "", false, false
}

func (c *sshConn) Read(p []byte) (int, error) {
	defer c.watch().Stop()
	return c.channel.Read(p)
}

func (c *sshConn) Write(p []byte) (int, error) { return len(p), c.Answer(p) }

// Begin has nothing to do, as no SSH client sends a request again.
func (*sshConn) Begin() {}

func (c *sshConn) Answer(data []byte) error {
	for part := range slices.Chunk(data, gateway.WriteBytes) {
		timer := c.watch()
		_, err := c.channel.Write(part)
		if timer.Stop(); err != nil {
			return err
		}
	}
	return nil
}

func (c *sshConn) List(listing *refs.Listing) error { return gateway.SendListing(listing, c.Answer) }

func (c *sshConn) Interrupt(message []byte) {
	_ = c.Answer(message)
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		_, _ = io.Copy(io.Discard, c.channel)
	}()
	select {
	case <-drained:
	case <-time.After(min(gateway.DrainTime, c.idle)):
	}
}
