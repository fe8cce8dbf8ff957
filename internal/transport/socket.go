package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// socket lies under TLS, and shows whether this process is waiting for the
// network or the network for this process.
type socket struct {
	net.Conn
	reading, writing atomic.Bool
	reads            atomic.Uint64
	// onRead, if set, is called after each read. Only the reader uses it.
	onRead func()

	closed    chan struct{}
	closeOnce sync.Once
}

func newSocket(c net.Conn) *socket { return &socket{Conn: c, closed: make(chan struct{})} }

func (s *socket) Read(b []byte) (int, error) {
	s.reading.Store(true)
	n, err := s.Conn.Read(b)
	s.reading.Store(false)
	s.reads.Add(1)
	if s.onRead != nil {
		s.onRead()
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	s.writing.Store(true)
	n, err := s.Conn.Write(b)
	s.writing.Store(false)
	return n, err
}

// Close does not block, as net.Conn's does until its reader and writer have been scheduled.
func (s *socket) Close() error {
	s.closeOnce.Do(func() {
		close(s.closed)
		go s.Conn.Close()
	})
	return nil
}

// readable reports whether the kernel holds bytes that have not been read.
func (s *socket) readable() bool {
	return s.ask(func(fd int) bool {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return err == nil && n > 0
	})
}

// acknowledged reports whether the other side's kernel is known to take what is sent.
func (s *socket) acknowledged() bool { return s.ask(acknowledged) }

func (s *socket) ask(question func(fd int) bool) (yes bool) {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { yes = question(int(fd)) }) == nil && yes
}
