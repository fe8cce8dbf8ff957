// Package connlimit bounds a listener's connections, so that no one client can take them all.
//
// Below the limit nothing is refused. At the limit, a new connection takes the place of
// one that is stalled, or of one whose holder has a large share. If there is none, it waits.
// A request of HTTP/2 counts as a connection.
package connlimit

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/base/loop"
)

const (
	// graceTime lets a new connection say who it is, and lets an ordinary request end.
	graceTime = time.Second
	// stallTime is more than the gap between the keep-alives of a client that the gateway has kept waiting.
	stallTime = 5 * time.Second
	// A holder with more than one in largeShare of the connections gives one up even if none is stalled, as it may be trickling bytes.
	largeShare = 8
	// retryTime is how often a connection that waits looks for room.
	retryTime = 10 * time.Millisecond
)

var start = time.Now()

type listener struct {
	net.Listener
	limit    int
	closed   atomic.Bool
	warnings rate.Sometimes

	mu   sync.Mutex
	open map[*place]struct{}
}

// Listen returns inner with a limit. One goroutine calls its Accept.
func Listen(inner net.Listener, limit int) net.Listener {
	return &listener{Listener: inner, limit: limit, open: map[*place]struct{}{}, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	for errors.Is(err, syscall.EMFILE) && l.makeRoom(0, graceTime) { // Files have taken the descriptors that were meant for connections.
		socket, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, listener: l}
	c.conn = c
	for !l.closed.Load() {
		if l.admit(&c.place) {
			return c, nil
		}
		if !l.makeRoom(l.limit, graceTime) {
			time.Sleep(retryTime)
		}
	}
	socket.Close()
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

// makeRoom closes a connection or a stream unless there are fewer than limit, and reports false if none may be closed.
// One that is younger than grace is spared.
func (l *listener) makeRoom(limit int, grace time.Duration) bool {
	loop.Detach()
	l.mu.Lock()
	// The search is long, and closing a connection on the loop takes the lock.
	open := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()
	if len(open) < limit {
		return true
	}
	victim := l.victim(open, time.Since(start), grace)
	if victim == nil {
		return false
	}
	l.warnings.Do(func() {
		slog.Warn("limits.max_connections is reached, so the quietest connections of the largest holder are closed",
			"holder", victim.holderName(), "remote", victim.conn.RemoteAddr().String())
	})
	if victim.stream != nil && l.release(victim) > 0 {
		victim.stream.reset()
		return true
	}
	victim.conn.Close()
	if fn := victim.conn.onHangUp.Load(); fn != nil {
		(*fn)()
	}
	return true
}

// admit counts p if there is room.
func (l *listener) admit(p *place) (admitted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c, now := p.conn, time.Since(start)
	if _, inherits := l.open[&c.place]; !inherits && len(l.open) >= l.limit {
		return false
	}
	if p.stream != nil {
		delete(l.open, &c.place)
		c.streams++
	}
	p.opened = now
	c.moved.Store(int64(now))
	l.open[p] = struct{}{}
	return true
}

// release stops counting a stream, and returns how many its connection has left. After the last, the connection counts again.
func (l *listener) release(p *place) (left int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := p.conn
	if _, counted := l.open[p]; counted {
		delete(l.open, p)
		if c.streams--; c.streams == 0 && !c.closed {
			c.holder.Store(p.holder.Load())
			l.open[&c.place] = struct{}{}
		}
	}
	return c.streams
}

// victim returns, of the places that may be closed, the quietest of the largest holder. Of one connection's streams it is the oldest.
func (l *listener) victim(open []*place, now, grace time.Duration) (chosen *place) {
	counts, most := map[string]int{}, 0
	for _, p := range open {
		holder := p.holderName()
		counts[holder]++
		most = max(most, counts[holder])
	}
	var best [3]int64
	for _, p := range open {
		count, quiet, age := counts[p.holderName()], now-time.Duration(p.conn.moved.Load()), now-p.opened
		hoards := count == most && count > max(1, len(open)/largeShare) && age >= grace
		if rank := [3]int64{int64(count), int64(quiet), int64(age)}; (hoards || quiet >= stallTime) && slices.Compare(rank[:], best[:]) > 0 {
			chosen, best = p, rank
		}
	}
	return chosen
}

// place is what counts against the limit: a connection that has no streams, or a stream.
type place struct {
	conn *conn
	// stream is nil for a connection's own place.
	stream *stream
	// opened is the time of the admission, since start.
	opened time.Duration
	holder atomic.Pointer[string]
}

type conn struct {
	net.Conn
	place
	listener *listener
	// moved is the time of the last byte in either direction, since start.
	moved    atomic.Int64
	onHangUp atomic.Pointer[func()]
	// The listener's lock guards these.
	streams int
	closed  bool
}

// OnHangUp is that of the *loop.Conn inside. Fn is also called if the connection is closed to make room.
func (c *conn) OnHangUp(fn func()) {
	c.onHangUp.Store(&fn)
	c.Conn.(*loop.Conn).OnHangUp(fn)
}

// ResetOnClose is that of the *loop.Conn inside.
func (c *conn) ResetOnClose() { c.Conn.(*loop.Conn).ResetOnClose() }

// SetImpatient is that of the *loop.Conn inside.
func (c *conn) SetImpatient(impatient bool) { c.Conn.(*loop.Conn).SetImpatient(impatient) }

// WhenReadable is that of the *loop.Conn inside.
func (c *conn) WhenReadable(fn func()) { c.Conn.(*loop.Conn).WhenReadable(fn) }

// CloseWrite is that of the *loop.Conn inside.
func (c *conn) CloseWrite() error { return c.Conn.(*loop.Conn).CloseWrite() }

// holderName is the same for all who have not authenticated, as addresses are cheap and a proxy hides them.
func (p *place) holderName() string {
	if holder := p.holder.Load(); holder != nil {
		return *holder
	}
	return "(unauthenticated)"
}

func (c *conn) Read(p []byte) (int, error) { return c.note(c.Conn.Read(p)) }

func (c *conn) Write(p []byte) (int, error) { return c.note(c.Conn.Write(p)) }

func (c *conn) note(n int, err error) (int, error) {
	if n > 0 {
		c.moved.Store(int64(time.Since(start)))
	}
	return n, err
}

func (c *conn) Close() error {
	c.listener.mu.Lock()
	c.closed = true
	delete(c.listener.open, &c.place)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

type contextKey struct{}

// Context returns a context with which Identify finds socket.
func Context(ctx context.Context, socket net.Conn) context.Context {
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	if c, ok := socket.(*conn); ok {
		return context.WithValue(ctx, contextKey{}, &c.place)
	}
	return ctx
}

// Identify counts the connection or the stream of ctx as that of a holder, who has authenticated on it.
func Identify(ctx context.Context, holder string) {
	if p, ok := ctx.Value(contextKey{}).(*place); ok && p.holderName() != holder {
		p.holder.Store(new(holder))
	}
}
