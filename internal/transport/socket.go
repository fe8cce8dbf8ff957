package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

const (
	// leastRetransmit is what a lost packet costs beyond a round trip, in place of 200 ms. It is the least that every kernel's clock can time.
	leastRetransmit = 20 * time.Millisecond
	// longestRetransmit bounds TCP's backoff, which would otherwise hide the end of a cut for as long as that had lasted.
	longestRetransmit = time.Second
	// retransmitFor is how long the kernel keeps a connection on which nothing is acknowledged.
	retransmitFor = 15 * time.Minute
)

// socket lies under TLS. It starts as a connection of package net, and moves to the event loop if it turns out to carry messages.
type socket struct {
	net.Conn
	// onLoop is the same as Conn once that has moved.
	onLoop *loop.Conn
	reads  atomic.Uint64
	// onRead, if set, is called after each read. Only the reader uses it.
	onRead func()
	closed atomic.Bool
}

// moveToLoop must not overlap any other use of the socket.
func (s *socket) moveToLoop() error {
	tcp, ok := s.Conn.(*net.TCPConn)
	if !ok {
		return fmt.Errorf("messages cannot travel on a %T", s.Conn)
	}
	moved, err := loop.Adopt(tcp)
	if err == nil {
		s.Conn, s.onLoop = moved, moved
		s.setTimeouts()
	}
	return err
}

// setTimeouts replaces TCP's, which suit the Internet. Linux takes the first two from 6.15 on, and an older one keeps its own.
func (s *socket) setTimeouts() {
	_ = s.onLoop.Control(func(fd int) { // A closed socket needs none.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRetransmit.Microseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(longestRetransmit.Milliseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmitFor.Milliseconds()))
	})
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.reads.Add(1)
	if s.onRead != nil {
		s.onRead()
	}
	return n, err
}

func (s *socket) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

// acknowledged reports whether the other side's kernel is known to take what is sent.
func (s *socket) acknowledged() (yes bool) {
	_ = s.onLoop.Control(func(fd int) { // A closed socket takes nothing.
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		yes = err == nil && info.Retransmits == 0 && info.Backoff == 0
	})
	return yes
}
