package gitssh

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"quorate/internal/gateway"
)

// logIn gives a client little time to say who it is, and then all of IdleTime: a person
// may have to accept the host key, type a passphrase or find a security key.
func (s *Server) logIn(socket net.Conn) (*ssh.ServerConn, <-chan ssh.NewChannel, <-chan *ssh.Request, error) {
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
	conn, channels, requests, err := ssh.NewServerConn(&greeted{Conn: socket}, &config)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		why := gateway.OverLimit("the client's silence, in seconds, is", "greeting_time", int64(s.GreetingTime.Seconds()))
		s.Log.Info("closing an SSH connection that has sent nothing", "remote", socket.RemoteAddr().String(), "reason", why)
	}
	return conn, channels, requests, err
}

// greeted is a connection whose deadline is lifted once the client has sent something.
type greeted struct {
	net.Conn
	once sync.Once
}

func (g *greeted) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if n > 0 {
		g.once.Do(func() { _ = g.SetReadDeadline(time.Time{}) })
	}
	return n, err
}
