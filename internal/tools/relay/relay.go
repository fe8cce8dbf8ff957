// Package relay lets a test break, hold up or delay a client's connections.
package relay

import (
	"bytes"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Link is some TCP proxies that share their faults. Its zero value carries everything at once.
type Link struct {
	// Delay is added each way. Set it before the first proxy starts.
	Delay time.Duration
	// Carried counts the bytes, both ways.
	Carried atomic.Int64
	open    sync.Map
	held    sync.RWMutex
	trap    atomic.Pointer[trap]
}

// trap holds up the first connection that carries a marker.
type trap struct {
	marker       []byte
	sprung, open chan struct{}
}

// Start puts a TCP proxy before backend. Cut breaks the connections that it has so far, and it goes on taking new ones.
func Start(t testing.TB, backend string) (address string, cut func()) {
	link := new(Link)
	return link.Proxy(t, backend), link.Break
}

// Proxy returns an address that leads to backend.
func (l *Link) Proxy(t testing.TB, backend string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", backend); err == nil {
				l.open.Store(client, nil)
				l.open.Store(server, nil)
				go l.pass(server, client)
				go l.pass(client, server)
			} else {
				client.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// Break closes the connections that there are.
func (l *Link) Break() {
	// They are listed first, as a client may connect again at once.
	for socket := range maps.Collect(l.open.Range) {
		socket.(net.Conn).Close()
	}
}

// Hold lets nothing through until heal is first called. What was sent meanwhile then arrives, as it would over TCP.
func (l *Link) Hold() (heal func()) {
	l.held.Lock()
	return sync.OnceFunc(l.held.Unlock)
}

// HoldAt is Hold for the next connection that carries a marker, from that piece on. Held is closed once one has. The others go on.
func (l *Link) HoldAt(marker string) (held <-chan struct{}, heal func()) {
	t := &trap{[]byte(marker), make(chan struct{}), make(chan struct{})}
	l.trap.Store(t)
	return t.sprung, sync.OnceFunc(func() { close(t.open) })
}

type piece struct {
	data []byte
	due  time.Time
}

func (l *Link) pass(to, from net.Conn) {
	defer l.open.Delete(to)
	defer to.Close()
	pieces := make(chan piece, l.Delay/(100*time.Microsecond))
	go func() {
		defer close(pieces)
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if pieces <- (piece{slices.Clone(buffer[:n]), time.Now().Add(l.Delay)}); err != nil {
				return
			}
		}
	}()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		if t := l.trap.Load(); t != nil && bytes.Contains(p.data, t.marker) && l.trap.CompareAndSwap(t, nil) {
			close(t.sprung)
			<-t.open
		}
		l.held.RLock()
		l.Carried.Add(int64(len(p.data)))
		l.held.RUnlock()
		_, _ = to.Write(p.data) // The other direction notices that it has gone, and ends this one.
	}
}
