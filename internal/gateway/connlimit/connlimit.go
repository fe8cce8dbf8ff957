// Package connlimit bounds a listener's connections, so that no one client can take them all.
//
// Below the limit nothing is refused. At the limit, a new connection takes the place of
// one that is stalled, or of one whose holder has a large share. If there is none, it waits.
package connlimit

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/loop"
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
	open map[*conn]struct{}
}

// Listen returns inner with a limit. One goroutine calls its Accept.
func Listen(inner net.Listener, limit int) net.Listener {
	return &listener{Listener: inner, limit: limit, open: map[*conn]struct{}{}, warnings: rate.Sometimes{Interval: 10 * time.Second}}
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, listener: l}
	for !l.closed.Load() {
		if l.admit(c) {
			return c, nil
		}
		l.makeRoom()
	}
	socket.Close()
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

// makeRoom closes a connection, or waits a moment if none may be closed.
func (l *listener) makeRoom() {
	loop.Detach()
	l.mu.Lock()
	// The search is long, and closing a connection on the loop takes the lock.
	open := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()
	if len(open) < l.limit {
		return
	}
	victim := l.victim(open, time.Since(start))
	if victim == nil {
		time.Sleep(retryTime)
		return
	}
	l.warnings.Do(func() {
		slog.Warn("limits.max_connections is reached, so the quietest connections of the largest holder are closed",
			"holder", victim.holderName(), "remote", victim.RemoteAddr().String())
	})
	victim.Close()
	if fn := victim.onHangUp.Load(); fn != nil {
		(*fn)()
	}
}

// admit counts c if there is room.
func (l *listener) admit(c *conn) (admitted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(start)
	if len(l.open) >= l.limit {
		return false
	}
	c.opened = now
	c.moved.Store(int64(now))
	l.open[c] = struct{}{}
	return true
}

// victim returns, of the connections that may be closed, the quietest of the largest holder.
func (l *listener) victim(open []*conn, now time.Duration) (chosen *conn) {
	counts, most := map[string]int{}, 0
	for _, c := range open {
		holder := c.holderName()
		counts[holder]++
		most = max(most, counts[holder])
	}
	var chosenCount int
	var chosenQuiet time.Duration
	for _, c := range open {
		count, quiet := counts[c.holderName()], now-time.Duration(c.moved.Load())
		hoards := count == most && count > max(1, l.limit/largeShare) && now-c.opened >= graceTime
		if (hoards || quiet >= stallTime) && (count > chosenCount || count == chosenCount && quiet > chosenQuiet) {
			chosen, chosenCount, chosenQuiet = c, count, quiet
		}
	}
	return chosen
}

type conn struct {
	net.Conn
	listener *listener
	// opened and moved are times since start: of the admission, and of the last byte in either direction.
	opened   time.Duration
	moved    atomic.Int64
	holder   atomic.Pointer[string]
	onHangUp atomic.Pointer[func()]
}

// OnHangUp is that of the *loop.Conn inside. Fn is also called if the connection is closed to make room.
func (c *conn) OnHangUp(fn func()) {
	c.onHangUp.Store(&fn)
	c.Conn.(*loop.Conn).OnHangUp(fn)
}

// CloseWrite is that of the *loop.Conn inside.
func (c *conn) CloseWrite() error { return c.Conn.(*loop.Conn).CloseWrite() }

// holderName is the same for all who have not authenticated, as addresses are cheap and a proxy hides them.
func (c *conn) holderName() string {
	if holder := c.holder.Load(); holder != nil {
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
	delete(c.listener.open, c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}

type contextKey struct{}

// Context returns a context with which Identify finds socket.
func Context(ctx context.Context, socket net.Conn) context.Context {
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	return context.WithValue(ctx, contextKey{}, socket)
}

// Identify counts the connection of ctx as that of a holder, who has authenticated on it.
func Identify(ctx context.Context, holder string) {
	if c, ok := ctx.Value(contextKey{}).(*conn); ok && c.holderName() != holder {
		c.holder.Store(new(holder))
	}
}
