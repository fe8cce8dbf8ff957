package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// socket lies under TLS. It shows whether this process is waiting for the network or the
// network for this process, and lets a writer that must not wait leave a backlog.
type socket struct {
	net.Conn
	in, out          *transfer
	reading, writing atomic.Bool
	reads            atomic.Uint64
	// onRead, if set, is called after each read. Only the reader uses it.
	onRead func()

	// hurried says that Write must not wait. What the kernel does not take then joins the backlog, which goes first.
	hurried   atomic.Bool
	backlogMu sync.Mutex
	backlog   []byte

	closed    chan struct{}
	closeOnce sync.Once
}

func newSocket(c net.Conn) *socket {
	return &socket{Conn: c, in: newTransfer(c), out: newTransfer(c), closed: make(chan struct{})}
}

func (s *socket) Read(b []byte) (int, error) {
	s.reading.Store(true)
	n, err := s.in.read(b)
	s.reading.Store(false)
	s.reads.Add(1)
	if s.onRead != nil {
		s.onRead()
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	s.backlogMu.Lock()
	defer s.backlogMu.Unlock()
	if s.hurried.Load() {
		taken := 0
		if len(s.backlog) == 0 {
			taken = s.out.offer(b)
		}
		s.backlog = append(s.backlog, b[taken:]...)
		return len(b), nil
	}
	s.writing.Store(true)
	defer s.writing.Store(false)
	if len(s.backlog) > 0 {
		if _, err := s.Conn.Write(s.backlog); err != nil {
			return 0, err
		}
		s.backlog = nil
	}
	taken := s.out.offer(b)
	if taken == len(b) {
		return taken, nil
	}
	n, err := s.Conn.Write(b[taken:])
	return taken + n, err
}

// withoutWaiting runs write, and reports whether there is a backlog for drain.
func (s *socket) withoutWaiting(write func()) (backlogged bool) {
	s.hurried.Store(true)
	write()
	s.hurried.Store(false)
	s.backlogMu.Lock()
	defer s.backlogMu.Unlock()
	return len(s.backlog) > 0
}

// drain writes the backlog.
func (s *socket) drain() error {
	_, err := s.Write(nil)
	return err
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
	raw := s.in.raw
	return raw != nil && raw.Control(func(fd uintptr) { yes = question(int(fd)) }) == nil && yes
}
