// Package gitssh serves Git over SSH.
package gitssh

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
)

const (
	// prefixesFlag is githttp.PrefixesHeader for SSH, as an option of git-receive-pack.
	prefixesFlag = "--prefixes="
	// These carry a client's key and its subject out of the handshake.
	keyExtension, subjectExtension = "quorate-key", "quorate-subject"
	// maxChannels bounds the commands that one connection runs at a time.
	maxChannels = 16
	// lastWordTime is how long a client gets to take the reason why its connection is being closed.
	lastWordTime = time.Second
)

var errNotGit = wire.Error("this server has no shell: it runs only git-upload-pack and git-receive-pack")

// Options is what a Server is built on.
type Options struct {
	Names    *gateway.Names
	Services gateway.Services
	Access   *auth.Access
	// HTTPURL is where Git LFS is sent. If it is empty, Git LFS goes to https:// and the host of its remote.
	HTTPURL  string
	HostKeys []ssh.Signer
	// Memory bounds what commands hold.
	Memory *admission.Budget
	// IdleTime is how long a client may keep a command waiting.
	IdleTime time.Duration
	// GreetingTime is how long a new client may take to send anything.
	GreetingTime time.Duration
	Requests     *request.Log
	Drain        *gateway.Drain
	// Gate gives handshakes their turns.
	Gate *admission.Gate
	Log  *slog.Logger
}

// Server serves Git's two commands, and nothing else of SSH.
type Server struct {
	Options
	config   ssh.ServerConfig
	listener net.Listener
	// closed ends every connection.
	closed context.Context
	close  context.CancelFunc
}

// Serve answers the connections of listener until Close.
func Serve(listener net.Listener, o Options) *Server {
	s := &Server{Options: o, listener: listener}
	s.closed, s.close = context.WithCancel(context.Background())
	s.config.ServerVersion = "SSH-2.0-" + gateway.Agent
	for _, key := range o.HostKeys {
		s.config.AddHostKey(key)
	}
	s.config.PublicKeyCallback = func(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		s.Access.AwaitChanges()
		grant, _, err := s.Access.AdmitSSH(key, "", auth.LogIn)
		if errors.Is(err, auth.ErrForgeFailed) || errors.Is(err, auth.ErrMayBeNew) {
			err = &ssh.BannerError{Err: err, Message: err.Error() + "\n"}
		}
		if err != nil {
			return nil, err
		}
		return &ssh.Permissions{Extensions: map[string]string{keyExtension: string(key.Marshal()), subjectExtension: grant.Subject}}, nil
	}
	go s.accept()
	return s
}

// Close ends every connection.
func (s *Server) Close() {
	s.listener.Close()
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

// refuseCommand tells a client why its first command is not run. OpenSSH prints the reason.
func refuseCommand(channels <-chan ssh.NewChannel, why error) {
	timeout := time.After(lastWordTime)
	for {
		select {
		case offer, ok := <-channels:
			if !ok {
				return
			}
			_ = offer.Reject(ssh.ResourceShortage, why.Error())
		case <-timeout:
			return
		}
	}
}

func (s *Server) serve(socket net.Conn) {
	ctx, cancel := context.WithCancel(s.closed)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	metered := &meteredConn{Conn: socket, ctx: ctx, hangUp: cancel}
	conn, channels, requests, err := s.logIn(ctx, metered)
	if err != nil {
		return
	}
	subject := conn.Permissions.Extensions[subjectExtension]
	ctx = connlimit.Context(ctx, socket)
	connlimit.Identify(ctx, subject)
	go ssh.DiscardRequests(requests)
	if err := metered.charge(s.Memory.ForConnection(subject)); err != nil {
		refuseCommand(channels, err)
		return
	}

	idle, cameBeforeStop := s.IdleTime, !s.Drain.Closed()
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
			// A client that shares its connection, as with ControlMaster, then connects anew, and its load balancer finds it another gateway.
			if cameBeforeStop && s.Drain.Closed() {
				_ = offer.Reject(ssh.ResourceShortage, gateway.ErrStopping.Error())
				continue
			}
			closed := metered.open()
			channel, requests, err := offer.Accept()
			if err != nil {
				return
			}
			open <- struct{}{}
			go func() {
				s.serveChannel(ctx, conn, &sshConn{channel: meteredChannel{channel, metered}, idle: idle, hangUp: cancel}, requests)
				closed()
				<-open
			}()
		}
	}
}
