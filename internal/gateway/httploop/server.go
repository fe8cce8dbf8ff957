// Package httploop serves HTTP from the event loop, with one task for each request.
//
// It runs the handlers of net/http in place of that package's server, which wakes three goroutines and
// allocates a kilobyte for each request. It makes the same checks, and its tests compare the two.
//
//	server.go    accepting, stopping, and passing HTTP/2 on to net/http
//	conn.go      a connection, from its handshake to its close
//	door.go      waiting for a turn, and refusing in an overload
//	screen.go    refusing a connection as it is accepted
//	head.go      parsing a request's head
//	body.go      reading its body
//	response.go  writing an answer
//
// A handler runs as a task, so it must not block without saying so: see package loop.
// It cannot hijack the connection, or send trailers or a status below 200.
// Once it has returned, nothing may use its request, that request's header or its body. The context ends only if the client leaves.
package httploop

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/loop"
	"quorate/internal/base/wake"
)

const (
	// acceptRetry is the wait after a failure to accept, which is mostly for want of file descriptors.
	acceptRetry = 100 * time.Millisecond
	// Failed handshakes are logged once a second, after warningBurst. One client in trouble can fail thousands a second.
	warningBurst = 20
	// shutdownPoll is how often Shutdown looks whether the last answers have been sent.
	shutdownPoll = 5 * time.Millisecond
)

// Socket is what the listener's connections must be. A *loop.Conn is one.
type Socket interface {
	net.Conn
	// OnHangUp has fn called once nothing more will arrive.
	OnHangUp(fn func())
	CloseWrite() error
	ResetOnClose()
	SetImpatient(bool)
	WhenReadable(fn func())
}

// Server is safe for concurrent use.
type Server struct {
	// settings also serves HTTP/2, whose connections it takes from http2.
	settings *http.Server
	http2    *handover
	tls      *tls.Config
	listener net.Listener
	door     *Door
	stopping atomic.Bool
	// turnsAway says that the listener is closed, and that each answer is its connection's last.
	turnsAway atomic.Bool

	// unlogged counts the failed handshakes that warnings has had no room for.
	warnings *rate.Limiter
	unlogged atomic.Int64

	mu   sync.Mutex
	open map[*conn]struct{}
}

// Serve answers the connections of listener, until Close or Shutdown.
//
// Of the settings it uses Handler, TLSConfig, ConnContext and ConnState, which hears only of closed connections.
// It also uses MaxHeaderBytes, ReadHeaderTimeout, ReadTimeout and IdleTimeout. None of these may be zero, but for TLSConfig.
func Serve(listener net.Listener, settings *http.Server, door *Door) *Server {
	s := &Server{settings: settings, tls: door.gated(settings.TLSConfig), door: door, listener: listener, open: map[*conn]struct{}{}}
	s.warnings = rate.NewLimiter(1, warningBurst)
	s.http2 = &handover{addr: listener.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	go func() { _ = settings.Serve(s.http2) }() // It fails only once it is closed.
	loop.Go(s.accept)
	return s
}

func (s *Server) accept() {
	for {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot accept a connection", "error", err)
			loop.Detach()
			time.Sleep(acceptRetry)
		default:
			s.add(newConn(s, socket.(Socket)))
		}
	}
}

func (s *Server) add(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Load() {
		c.socket.Close()
		return
	}
	s.open[c] = struct{}{}
	loop.Go(c.task)
}

func (s *Server) noteFailedHandshake(remote string, err error) {
	if !s.warnings.Allow() {
		s.unlogged.Add(1)
		return
	}
	slog.Warn("a TLS handshake failed", "remote", remote, "error", err, "not_logged", s.unlogged.Swap(0))
}

func (s *Server) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, c)
}

// TurnAway takes no more connections, and ends each one of HTTP/1 after its next answer.
// It closes none that is idle, as a request may be on its way there.
func (s *Server) TurnAway() {
	if !s.turnsAway.Swap(true) {
		s.listener.Close()
	}
}

// Shutdown takes no more requests, and returns once those in progress have been answered or ctx has ended.
func (s *Server) Shutdown(ctx context.Context) error {
	s.closeConns(false)
	err := s.settings.Shutdown(ctx)
	for err == nil && s.closeConns(false) > 0 {
		err = wake.After(ctx, shutdownPoll)
	}
	return err
}

// Close ends every connection at once.
func (s *Server) Close() error {
	s.closeConns(true)
	return s.settings.Close()
}

// closeConns closes the listener and the connections that have no request, or all. It returns how many have one.
func (s *Server) closeConns(all bool) (answering int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping.Store(true)
	s.TurnAway()
	for c := range s.open {
		if c.answering.Load() {
			answering++
			if !all {
				continue
			}
		}
		c.socket.Close()
		c.hangUp()
	}
	return answering
}

// handover is a net.Listener for connections that have had their handshake.
type handover struct {
	addr    net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (h *handover) give(c net.Conn) {
	loop.Detach()
	select {
	case h.conns <- c:
	case <-h.closed:
		c.Close()
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error {
	h.closing.Do(func() { close(h.closed) })
	return nil
}

func (h *handover) Addr() net.Addr { return h.addr }
