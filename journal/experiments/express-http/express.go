//go:build ignore

// Package express serves small, plain HTTP/1.1 requests for less than half of
// what net/http spends on them: one read, one write, and no other goroutine.
//
// net/http accepts every connection, and keeps TLS handshakes and HTTP/2. A GET
// moves a connection here. It stays while each request is in the strict form
// that parse knows and arrives whole in one small buffer. Anything else moves
// it back, with the request unread, so net/http alone streams and refuses.
package express

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
)

// Server is an http.Server with an express lane.
type Server struct {
	// front accepts connections, and back gets those that leave the lane. One server cannot both add TLS and not.
	front, back *http.Server
	handler     http.Handler
	eligible    func(*http.Request) bool
	returns     returns

	mu       sync.Mutex
	stopping bool
	conns    map[*conn]bool
	serving  sync.WaitGroup
}

// New takes over a server's handler, and with it the server's Shutdown and Close.
//
// Only eligible requests use the lane. Their handler must allow a body in its
// answer and name its type, and gets a request without TLS or RemoteAddr that
// is not to be kept.
func New(front *http.Server, eligible func(*http.Request) bool) *Server {
	s := &Server{
		front: front, handler: front.Handler, eligible: eligible, conns: map[*conn]bool{},
		returns: returns{conns: make(chan net.Conn), closed: make(chan struct{})},
	}
	front.Handler = http.HandlerFunc(s.route)
	s.back = &http.Server{
		Handler: front.Handler, MaxHeaderBytes: front.MaxHeaderBytes, ErrorLog: front.ErrorLog,
		ReadHeaderTimeout: front.ReadHeaderTimeout, ReadTimeout: front.ReadTimeout, IdleTimeout: front.IdleTimeout,
	}
	go func() { _ = s.back.Serve(&s.returns) }() // It ends only when it is closed.
	return s
}

func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	plainGet := r.Method == http.MethodGet && r.Proto == protocol && r.ContentLength == 0 && !r.Close && r.Header["Expect"] == nil
	if !plainGet || !s.eligible(r) || !s.take(w, r) {
		s.handler.ServeHTTP(w, r)
	}
}

// take moves a request's connection to the lane, if it can.
func (s *Server) take(w http.ResponseWriter, r *http.Request) bool {
	s.mu.Lock()
	stopping := s.stopping
	if !stopping {
		s.serving.Add(1)
	}
	s.mu.Unlock()
	if stopping {
		return false
	}
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		s.serving.Done()
		return false
	}
	unread, _ := buffered.Peek(buffered.Reader.Buffered())
	c := newConn(s, socket, unread)
	s.mu.Lock()
	s.conns[c] = true
	c.stopping.Store(s.stopping)
	s.mu.Unlock()
	first := r.WithContext(c.ctx)
	// On a goroutine of its own, so that net/http lets go of its buffers.
	go func() {
		defer s.serving.Done()
		c.serve(first)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	}()
	return true
}

// stop closes the lane to new connections, and calls each for those in it.
func (s *Server) stop(each func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping = true
	for c := range s.conns {
		each(c)
	}
}

// Shutdown is that of http.Server.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop((*conn).closeWhenIdle)
	var backErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		backErr = s.back.Shutdown(ctx)
		s.serving.Wait()
	}()
	err := s.front.Shutdown(ctx)
	select {
	case <-done:
		return errors.Join(err, backErr)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is that of http.Server.
func (s *Server) Close() error {
	s.stop(func(c *conn) {
		c.cancel()
		c.socket.Close()
	})
	return errors.Join(s.front.Close(), s.back.Close())
}

// returns is the listener through which connections go back to net/http.
type returns struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *returns) give(c net.Conn) {
	select {
	case l.conns <- c:
	case <-l.closed:
		c.Close()
	}
}

func (l *returns) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returns) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (*returns) Addr() net.Addr { return &net.TCPAddr{} }

// rewound is a connection with bytes that were read and put back.
type rewound struct {
	net.Conn
	unread []byte
}

func (r *rewound) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.unread)
	if r.unread = r.unread[n:]; len(r.unread) == 0 {
		r.unread = nil
	}
	return n, nil
}
