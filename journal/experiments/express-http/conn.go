//go:build ignore

package express

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection has a buffer of bufferBytes. For a longer request it borrows
	// one of largeBytes, if fewer than maxBorrowed are out.
	bufferBytes = 8 << 10
	largeBytes  = 128 << 10
	maxBorrowed = 256
	// arrivalTime is how long the rest of a request may take before it is left to net/http and its timeouts.
	arrivalTime = 200 * time.Millisecond
	// watchAfter is how long a request runs before it is worth a goroutine that notices a hang-up.
	watchAfter = 250 * time.Millisecond
)

var (
	errUnusual = errors.New("the request is for net/http")
	headEnd    = []byte("\r\n\r\n")
	longAgo    = time.Unix(1, 0)
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([largeBytes]byte) }}
	borrowed     atomic.Int32
)

// conn is a connection in the lane.
type conn struct {
	server *Server
	socket net.Conn
	// ctx is that of every request. It ends with the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// in holds what has been read, from the start of the present request.
	in []byte
	// own is the connection's buffer, while in is a borrowed one.
	own []byte

	request  parsed
	response response
	// reads and writes are the socket's deadlines.
	reads, writes deadline
	watch         watch

	idle, stopping atomic.Bool
}

func newConn(s *Server, socket net.Conn, unread []byte) *conn {
	c := &conn{server: s, in: append(make([]byte, 0, bufferBytes), unread...)}
	if returned, ok := socket.(*rewound); ok {
		socket, c.in = returned.Conn, append(c.in, returned.unread...)
	}
	c.socket, c.reads.set, c.writes.set = socket, socket.SetReadDeadline, socket.SetWriteDeadline
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.request.init(c.ctx)
	c.response.conn, c.response.header = c, http.Header{}
	return c
}

// serve answers r and the requests after it, and then closes the connection or gives it back.
func (c *conn) serve(r *http.Request) {
	defer c.cancel()
	var size int
	var err error
	for err == nil && c.answer(r) {
		if c.in = slices.Delete(c.in, 0, size); len(c.in) <= bufferBytes {
			c.giveBack()
		}
		size, err = c.read()
		r = &c.request.Request
	}
	if c.giveBack(); errors.Is(err, errUnusual) && c.socket.SetDeadline(time.Time{}) == nil {
		c.server.returns.give(&rewound{c.socket, c.in})
	} else {
		c.socket.Close()
	}
}

// answer reports whether the connection can take another request.
func (c *conn) answer(r *http.Request) (reusable bool) {
	c.startWatch()
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // As net/http compares it.
			slog.Error("panic while serving a request", "cause", cause, "stack", string(debug.Stack()))
		}
		c.stopWatch()
		c.response.reset()
		reusable = reusable && c.ctx.Err() == nil
	}()
	c.server.handler.ServeHTTP(&c.response, r)
	return c.response.finish()
}

// read waits for a whole request, and returns its length.
func (c *conn) read() (int, error) {
	if len(c.in) == 0 {
		if c.idle.Store(true); c.stopping.Load() {
			return 0, net.ErrClosed
		}
		c.reads.within(c.server.front.IdleTimeout)
		err := c.fill()
		if !c.idle.Swap(false) {
			return 0, net.ErrClosed
		} else if err != nil {
			return 0, err
		}
	}
	for head, size, waited := 0, 0, false; ; waited = true {
		if head == 0 {
			if end := bytes.Index(c.in, headEnd); end >= 0 {
				head = end + len(headEnd)
				if !c.request.parse(string(c.in[:head])) || !c.server.eligible(&c.request.Request) {
					return 0, errUnusual
				}
				size = head + int(c.request.ContentLength)
			}
		}
		if head > 0 && size <= len(c.in) {
			c.request.body.Reset(c.in[head:size])
			return size, nil
		}
		if !waited {
			c.reads.within(arrivalTime)
		}
		if size > cap(c.in) && !c.borrow(size) || len(c.in) == cap(c.in) || c.fill() != nil {
			return 0, errUnusual
		}
	}
}

func (c *conn) borrow(size int) bool {
	if size > largeBytes || c.own != nil {
		return false
	}
	if borrowed.Add(1) > maxBorrowed {
		borrowed.Add(-1)
		return false
	}
	c.own, c.in = c.in, append(largeBuffers.Get().(*[largeBytes]byte)[:0], c.in...)
	return true
}

// giveBack moves what is unread out of a borrowed buffer.
func (c *conn) giveBack() {
	if large := c.in; c.own != nil {
		c.in, c.own = c.own[:0], nil
		c.in = append(c.in, large...)
		c.request.body.Reset(nil)
		largeBuffers.Put((*[largeBytes]byte)(large[:largeBytes]))
		borrowed.Add(-1)
	}
}

func (c *conn) fill() error {
	n, err := c.socket.Read(c.in[len(c.in):cap(c.in)])
	if c.in = c.in[:len(c.in)+n]; n > 0 {
		return nil // An error comes again.
	}
	return err
}

func (c *conn) closeWhenIdle() {
	if c.stopping.Store(true); c.idle.CompareAndSwap(true, false) {
		go c.socket.Close() // TLS writes as it closes.
	}
}

// deadline moves a socket's deadline only when it is off by a sixteenth of the time left.
type deadline struct {
	set func(time.Time) error
	at  time.Time
}

func (d *deadline) move(to time.Time) {
	if to.IsZero() != d.at.IsZero() || !to.IsZero() && to.Sub(d.at).Abs() > time.Until(to)/16 {
		d.at, _ = to, d.set(to) // It fails only if the socket is closed.
	}
}

// within sets no deadline if limit is zero.
func (d *deadline) within(limit time.Duration) {
	if limit == 0 {
		d.move(time.Time{})
	} else {
		d.move(time.Now().Add(limit))
	}
}

// watch reads beside a slow handler, to end its context if the client hangs up.
type watch struct {
	timer *time.Timer
	ended sync.WaitGroup
	// mu orders the two sides' changes to the deadline.
	mu      sync.Mutex
	stopped bool
}

func (c *conn) startWatch() {
	w := &c.watch
	w.ended.Add(1)
	if w.timer == nil {
		w.timer = time.AfterFunc(watchAfter, c.watchForHangUp)
	} else {
		w.timer.Reset(watchAfter)
	}
}

func (c *conn) watchForHangUp() {
	w := &c.watch
	defer w.ended.Done()
	w.mu.Lock()
	stopped := w.stopped
	c.reads.move(time.Time{})
	w.mu.Unlock()
	if stopped || len(c.in) == cap(c.in) {
		return
	}
	if err := c.fill(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.cancel()
	}
}

func (c *conn) stopWatch() {
	w := &c.watch
	if w.timer.Stop() {
		w.ended.Done()
		return
	}
	w.mu.Lock()
	w.stopped = true
	c.reads.move(longAgo)
	w.mu.Unlock()
	w.ended.Wait()
	w.stopped = false
}
