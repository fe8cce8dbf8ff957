package httploop

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
)

// lingerTime lets a client that is still sending read its answer. Closing a socket that has unread bytes resets the connection.
const lingerTime = 500 * time.Millisecond

var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// conn is one client's connection. Between requests it holds no task and no buffer,
// so a request finds those in the processor's cache, and the collector has no stack to scan for an idle client.
type conn struct {
	server *Server
	socket Socket
	// stream is the socket, or TLS over it.
	stream net.Conn
	remote string
	// secured is each request's TLS, and nil without that.
	secured *tls.ConnectionState
	// task is serve, bound once.
	task func()
	// base has the values that the server gives the connection. It is nil until HTTP/1 has begun.
	base  context.Context
	visit visit
	// in reads from a source. Ended is set once the client has closed the connection.
	in    *bufio.Reader
	ended bool
	// handedOver says that net/http has the connection, for HTTP/2.
	handedOver bool
	// used is set once a request has begun.
	used bool
	// afterPost says that the last request was a POST, which old clients follow with an empty line.
	afterPost bool
	// proxied says that the last request came from a proxy.
	proxied bool
	// answering is set from when a request has been read until it has been answered.
	answering atomic.Bool

	mu     sync.Mutex
	hungUp bool
	// watching says that a hang-up cancels the request.
	watching bool
	// ctx is that of each request, until one has been cancelled. Only the connection's task changes it.
	ctx    context.Context
	cancel context.CancelFunc
}

// source is what a connection's requests are read from.
type source conn

func (s *source) Read(p []byte) (n int, err error) {
	c := (*conn)(s)
	placed := c.visit.ticket.State() == admission.Working
	if placed {
		c.socket.SetImpatient(true)
		n, err = c.stream.Read(p)
		c.socket.SetImpatient(false)
	}
	if !placed || errors.Is(err, loop.ErrNotReady) {
		c.leavePlace()
		n, err = c.stream.Read(p)
	}
	c.ended = c.ended || errors.Is(err, io.EOF)
	return n, err
}

func newConn(s *Server, socket Socket) *conn {
	c := &conn{server: s, socket: socket, stream: socket, remote: socket.RemoteAddr().String()}
	c.task, c.visit.ticket.Wake = c.serve, c.resume
	return c
}

// serve answers the requests that have come. It then either ends the connection, or has itself run again for the next or at its turn.
func (c *conn) serve() {
	idle := false
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // It is never wrapped.
			slog.Warn("a request ended in a panic", "remote", c.remote, "panic", cause, "stack", string(debug.Stack()))
		}
		switch {
		case c.visit.waits:
			c.visit.waits = false
			c.resume()
		case idle:
			c.socket.WhenReadable(c.task)
		default:
			c.end()
		}
	}()
	idle = (c.base != nil || c.open()) && c.answerAll()
}

// open reports whether the connection is to speak HTTP/1.
func (c *conn) open() bool {
	c.socket.OnHangUp(c.hangUp)
	if c.server.tls != nil {
		secure := tls.Server(c.socket, c.server.tls)
		c.stream = secure
		if err := c.handshake(secure); errors.Is(err, admission.ErrOverloaded) {
			return false
		} else if err != nil {
			c.server.noteFailedHandshake(c.remote, err)
			return false
		}
		c.secured = new(secure.ConnectionState())
		if c.handedOver = c.secured.NegotiatedProtocol == "h2"; c.handedOver {
			c.server.http2.give(secure)
			return false
		}
	}
	c.base = c.server.settings.ConnContext(context.Background(), c.stream)
	c.readWithin(c.server.settings.ReadHeaderTimeout)
	return true
}

func (c *conn) end() {
	c.endVisit()
	if c.base != nil {
		c.close()
		c.server.settings.ConnState(c.stream, http.StateClosed)
	} else if !c.handedOver {
		c.socket.Close()
	}
	c.server.remove(c)
}

func (c *conn) handshakeWithinLimit() {
	settings := c.server.settings
	_ = c.socket.SetDeadline(time.Now().Add(min(settings.ReadHeaderTimeout, settings.ReadTimeout)))
}

func (c *conn) handshake(secure *tls.Conn) error {
	c.handshakeWithinLimit()
	err := secure.HandshakeContext(context.WithValue(context.Background(), connKey{}, c))
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil && looksLikeHTTP(plain.RecordHeader) {
		_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	_ = c.socket.SetDeadline(time.Time{})
	return err
}

func looksLikeHTTP(start [5]byte) bool {
	switch string(start[:]) {
	case "GET /", "HEAD ", "POST ", "PUT /", "OPTIO":
		return true
	}
	return false
}

// answerAll reports whether it has stopped only because no further request has begun.
func (c *conn) answerAll() (idle bool) {
	if c.in == nil { // Otherwise it has a request that has waited at the door.
		c.in = readers.Get().(*bufio.Reader)
		c.in.Reset((*source)(c))
	}
	for idle = c.isIdle(); !idle && c.awaitRequest(); idle = c.isIdle() {
		if c.waitsAtDoor() {
			return false
		}
		if !c.exchange() {
			break
		}
		if c.in.Buffered() > 0 {
			loop.Detach() // A client that sends requests ahead of their answers would never let the task wait.
		}
	}
	c.in.Reset(nil)
	readers.Put(c.in)
	c.in = nil
	return idle
}

// isIdle reads, and does not ask the socket, as TLS may hold a request that the socket no longer has.
func (c *conn) isIdle() bool {
	c.socket.SetImpatient(true)
	_, err := c.in.Peek(1)
	c.socket.SetImpatient(false)
	return errors.Is(err, loop.ErrNotReady)
}

func (c *conn) readWithin(limit time.Duration) { _ = c.socket.SetReadDeadline(time.Now().Add(limit)) }

func (c *conn) writeWithin(limit time.Duration) { _ = c.socket.SetWriteDeadline(time.Now().Add(limit)) }

// awaitRequest waits for the start of a request, and passes over the empty line that may follow a POST.
func (c *conn) awaitRequest() bool {
	start, _ := c.in.Peek(4)
	if len(start) < 4 {
		return false
	}
	for i := 0; c.afterPost && i < len(start) && (start[i] == '\r' || start[i] == '\n'); i++ {
		_, _ = c.in.Discard(1)
	}
	c.afterPost = false
	return true
}

// exchange reads a request and answers it. It reports whether another may follow.
func (c *conn) exchange() (reusable bool) {
	if answered, reusable := c.turnsAway(); answered {
		return reusable
	}
	defer c.endVisit()
	w := responses.Get().(*response)
	began := time.Now()
	if c.used { // The first head's time runs from the connection's start.
		_ = c.socket.SetReadDeadline(began.Add(c.server.settings.ReadHeaderTimeout))
	}
	c.used = true
	r, err := c.readRequest(w)
	// In this order, so that Shutdown either waits for the answer or prevents it.
	awaited := c.answering.Swap(true)
	defer c.answering.Store(false)
	if !awaited && c.server.stopping.Load() {
		return false
	}
	if err != nil {
		c.refuse(err)
		return false
	}
	c.afterPost, c.proxied = r.Method == http.MethodPost, r.Header["X-Forwarded-For"] != nil
	_ = c.socket.SetReadDeadline(began.Add(c.server.settings.ReadTimeout))
	w.begin(c)
	c.handle(w, r)
	c.writeWithin(c.server.settings.ReadTimeout)
	reusable, unread := w.finish()
	loop.Charge("") // The next request may be another account's.
	if unread {
		c.linger()
	}
	c.rest()
	return reusable && !c.server.stopping.Load()
}

// rest sets the deadlines for the time between two requests.
func (c *conn) rest() {
	_ = c.socket.SetWriteDeadline(time.Time{})
	c.readWithin(c.server.settings.IdleTimeout)
}

// readRequest reads a head into the memory of w.
func (c *conn) readRequest(w *response) (*http.Request, error) {
	if c.ctx == nil || c.ctx.Err() != nil {
		c.mu.Lock()
		c.ctx, c.cancel = context.WithCancel(c.base)
		c.mu.Unlock()
	}
	w.request = *(&http.Request{Header: w.fields, RemoteAddr: c.remote, TLS: c.secured}).WithContext(c.ctx)
	// Like net/http, it allows a buffer more than the limit.
	head := headReader{in: c.in, left: c.server.settings.MaxHeaderBytes + c.in.Size(), room: w.values[:]}
	return &w.request, head.read(&w.request)
}

// refuse answers a request that could not be read, unless the connection is to blame.
func (c *conn) refuse(err error) {
	r, own := errors.AsType[refusal](err)
	if !own {
		return
	}
	c.writeWithin(c.server.settings.ReadHeaderTimeout)
	_, _ = fmt.Fprintf(c.stream, "HTTP/1.1 %d %s\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n%[1]d %[2]s: %s",
		r.status, http.StatusText(r.status), r.reason)
	if r == errLargeHead {
		c.linger()
	}
}

func (c *conn) handle(w *response, r *http.Request) {
	defer c.watch(false)
	switch {
	case r.Header["Expect"] != nil && r.Header["Expect"][0] != "" && !expectsContinue(r):
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusExpectationFailed)
	case r.Method == http.MethodOptions && r.RequestURI == "*":
	default:
		c.server.settings.Handler.ServeHTTP(w, r)
	}
}

// watch says whether a hang-up cancels the request, as one that has happened then does at once.
func (c *conn) watch(watching bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watching = watching; watching && c.hungUp {
		c.cancel()
	}
}

func (c *conn) hangUp() {
	c.mu.Lock()
	if c.hungUp = true; c.watching {
		c.cancel()
	}
	c.mu.Unlock()
	c.withdraw()
}

func (c *conn) hasHungUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hungUp
}

// abandon cancels the request, whose connection has failed.
func (c *conn) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancel()
}

func (c *conn) linger() {
	if secure, ok := c.stream.(*tls.Conn); ok {
		_ = secure.CloseWrite()
	}
	if c.socket.CloseWrite() == nil {
		var passed loop.Signal
		loop.After(lingerTime, passed.Set)
		passed.Wait()
	}
}

// close spares a client that has ended the connection the alert with which TLS would end it.
// A proxy that has ended it gets a reset, or its port would stay in TIME_WAIT for a minute.
func (c *conn) close() {
	if c.ended {
		if c.proxied {
			c.socket.ResetOnClose()
		}
		c.socket.Close()
	} else {
		c.stream.Close()
	}
}
