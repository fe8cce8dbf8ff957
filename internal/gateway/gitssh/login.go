package gitssh

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/base/admission"
	"quorate/internal/gateway"
)

// logIn gives a client little time to say who it is, and then all of IdleTime: a person
// may have to accept the host key, type a passphrase or find a security key.
func (s *Server) logIn(ctx context.Context, socket net.Conn) (*ssh.ServerConn, <-chan ssh.NewChannel, <-chan *ssh.Request, error) {
	var waiting atomic.Pointer[ssh.ServerPreAuthConn]
	config := s.config
	config.PreAuthConnCallback = func(c ssh.ServerPreAuthConn) { waiting.Store(&c) }
	defer time.AfterFunc(s.IdleTime, func() {
		why := gateway.IdleError(s.IdleTime)
		s.Log.Info("closing an SSH connection that has not logged in", "remote", socket.RemoteAddr().String(), "reason", why)
		if c := waiting.Load(); c != nil {
			_ = socket.SetWriteDeadline(time.Now().Add(lastWordTime))
			_ = (*c).SendAuthBanner(fmt.Sprintf("fatal: %v\n", why))
		}
		socket.Close()
	}).Stop()
	_ = socket.SetReadDeadline(time.Now().Add(s.GreetingTime))
	var permit *admission.Permit
	defer func() { permit.Release() }()
	// The client has spoken by then, so a silent one takes no place. One that is slow afterwards loses its place as any slow work does.
	awaitTurn := func() (err error) {
		_ = socket.SetReadDeadline(time.Time{})
		if permit, err = s.Gate.Enter(ctx, admission.HandshakeFrom(socket.RemoteAddr())); errors.Is(err, admission.ErrBusy) {
			disconnect(socket, err.Error())
		}
		return err
	}
	conn, channels, requests, err := ssh.NewServerConn(&greeted{Conn: socket, then: awaitTurn}, &config)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		why := gateway.OverLimit("the client's silence, in seconds, is", "greeting_time", int64(s.GreetingTime.Seconds()))
		s.Log.Info("closing an SSH connection that has sent nothing", "remote", socket.RemoteAddr().String(), "reason", why)
	}
	return conn, channels, requests, err
}

// disconnect tells a client why it gets no key exchange, by sections 6 and 11.1 of RFC 4253. OpenSSH prints the reason.
func disconnect(socket net.Conn, reason string) {
	const tooManyConnections, blockBytes, leastPadding, headBytes = 12, 8, 4, 5
	payload := ssh.Marshal(struct {
		Code             uint32 `sshtype:"1"`
		Reason, Language string
	}{Code: tooManyConnections, Reason: reason})
	padding := leastPadding + -(headBytes+len(payload)+leastPadding)&(blockBytes-1)
	length := binary.BigEndian.AppendUint32(nil, uint32(1+len(payload)+padding))
	_ = socket.SetDeadline(time.Now().Add(lastWordTime))
	if _, err := socket.Write(slices.Concat(length, []byte{byte(padding)}, payload, make([]byte, padding))); err == nil {
		_, _ = io.CopyN(io.Discard, socket, 64<<10) // Closing a socket that has unread bytes resets the connection.
	}
}

// greeted is a connection that calls then once the client has sent something. Its error is that of the read.
type greeted struct {
	net.Conn
	then func() error
	once sync.Once
}

func (g *greeted) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if n > 0 {
		g.once.Do(func() {
			if failed := g.then(); failed != nil {
				n, err = 0, failed
			}
		})
	}
	return n, err
}
