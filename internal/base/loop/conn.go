package loop

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection whose readiness the loop polls. Tasks use it at no cost in wake-ups, and goroutines can too.
//
// Its system calls cannot block, so it does not announce them to Go's scheduler as package net does.
// Each announcement in an idle process wakes the runtime's monitor thread, which costs more than the message.
type Conn struct {
	// open is held for reading during each use of fd, which is below zero once the connection is closed.
	open          sync.RWMutex
	fd            int
	local, remote net.Addr
	in, out       direction
	// hungUp is set once the peer has stopped sending.
	hungUp   atomic.Bool
	onHangUp atomic.Pointer[func()]
}

// direction is the waiting of a connection's reader, or of its writer.
type direction struct {
	// user is held for a whole Read or Write.
	user sync.Mutex
	// ready is false if a system call is known to be in vain. Changed is set whenever that or anything else ends a wait.
	ready   atomic.Bool
	changed Signal
	// deadline is by now, or zero.
	deadline atomic.Int64
	// timer is set for timerAt, which belongs to the user. Most waits move the deadline on and then end
	// early, so the timer is left as it is. If it comes too soon, it only makes the waiter set it again.
	timer   *Timer
	timerAt time.Duration
	waiting atomic.Bool
	// impatient, which belongs to the user, ends a wait before it begins.
	impatient bool
}

// Adopt moves a connection to the loop, and closes it in package net. Nobody may be using it.
func Adopt(c *net.TCPConn) (*Conn, error) {
	defer c.Close()
	fd, err := duplicate(c)
	if err != nil {
		return nil, err
	}
	return newConn(fd, c.LocalAddr(), c.RemoteAddr())
}

// duplicate returns a descriptor of a socket that Go's poller does not watch once the original is closed.
func duplicate(socket syscall.Conn) (fd int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	if failed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil {
		return 0, failed
	}
	return fd, os.NewSyscallError("fcntl", err)
}

func newConn(fd int, local, remote net.Addr) (*Conn, error) {
	start()
	c := &Conn{fd: fd, local: local, remote: remote}
	for _, d := range []*direction{&c.in, &c.out} {
		d.ready.Store(true)
		d.timer = NewTimer(d.changed.Set)
	}
	if err := shared.poller.watch(fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, c.notify); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Conn) notify(events uint32, woken []waiter) []waiter {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLRDHUP|broken) != 0 && c.peerHasStopped() && !c.hungUp.Swap(true) {
		if fn := c.onHangUp.Swap(nil); fn != nil {
			woken = append(woken, waiter{next: *fn})
		}
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|broken) != 0 {
		c.in.ready.Store(true)
		woken = c.in.changed.setFor(woken)
	}
	if events&(unix.EPOLLOUT|broken) != 0 {
		c.out.ready.Store(true)
		woken = c.out.changed.setFor(woken)
	}
	return woken
}

// peerHasStopped asks the kernel, as an event may be about an earlier connection with the same descriptor.
func (c *Conn) peerHasStopped() bool {
	return c.poll(unix.POLLRDHUP)&(unix.POLLRDHUP|unix.POLLHUP|unix.POLLERR) != 0
}

// Readable reports whether the kernel holds bytes that have not been read.
func (c *Conn) Readable() bool { return c.poll(unix.POLLIN) != 0 }

func (c *Conn) poll(events int16) (found int16) {
	_ = c.Control(func(fd int) { // A closed connection has no events.
		asked, atOnce := unix.PollFd{Fd: int32(fd), Events: events}, unix.Timespec{}
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0)
		}
		found = asked.Revents
	})
	return found
}

// OnHangUp has fn run as a task once the peer stops sending, or at once if it has. Nil takes that back.
// What the peer sent before can still be read.
func (c *Conn) OnHangUp(fn func()) {
	if fn == nil {
		c.onHangUp.Store(nil)
		return
	}
	c.onHangUp.Store(&fn)
	if c.hungUp.Load() && c.onHangUp.Swap(nil) != nil {
		Go(fn)
	}
}

// Control calls fn with the descriptor, unless the connection is closed. Fn must not block.
func (c *Conn) Control(fn func(fd int)) error {
	c.open.RLock()
	defer c.open.RUnlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	fn(c.fd)
	return nil
}

// transfer sends or receives once. The socket calls skip the checks that read and write make for files.
func (c *Conn) transfer(call uintptr, b []byte, flags uintptr) (int, error) {
	c.open.RLock()
	defer c.open.RUnlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(c.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	Lock(&c.in.user)
	defer c.in.user.Unlock()
	for {
		if err := c.in.await(); err == ErrNotReady { //nolint:errorlint // It is never wrapped.
			return 0, err
		} else if err != nil {
			return 0, c.failure("read", err)
		}
		n, err := c.transfer(unix.SYS_RECVFROM, b, 0)
		if err == unix.EAGAIN { //nolint:errorlint // It is never wrapped.
			continue
		}
		// A short read has emptied the socket, so the next need not try before an event. The end of the stream has had its event.
		if n == len(b) || n == 0 || c.hungUp.Load() {
			c.in.ready.Store(true)
		}
		if n == 0 && err == nil {
			return 0, io.EOF
		}
		return n, c.failure("read", err)
	}
}

// ErrNotReady ends a Read that may not wait. It is a temporary net.Error, so TLS goes on after it.
var ErrNotReady error = unix.EAGAIN

// SetImpatient says whether a Read returns ErrNotReady instead of waiting. Only the reader may call it.
func (c *Conn) SetImpatient(impatient bool) { c.in.impatient = impatient }

// WhenReadable follows ErrNotReady. It runs fn as a task once a Read may have more to say, as at its deadline, which must not change meanwhile.
// Unlike a waiting task, this holds no stack.
func (c *Conn) WhenReadable(fn func()) { c.in.changed.then(fn) }

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (written int, _ error) {
	Lock(&c.out.user)
	defer c.out.user.Unlock()
	for written < len(b) {
		if err := c.out.await(); err != nil {
			return written, c.failure("write", err)
		}
		n, err := c.transfer(unix.SYS_SENDTO, b[written:], unix.MSG_NOSIGNAL)
		if err == unix.EAGAIN { //nolint:errorlint // It is never wrapped.
			continue
		}
		c.out.ready.Store(true)
		if err != nil {
			return written, c.failure("write", err)
		}
		written += n
	}
	return written, nil
}

// await returns once a system call may succeed, and takes it that the next will not.
func (d *direction) await() error {
	d.waiting.Store(true) // Before the deadline is read, so that a change of it is not missed.
	defer d.waiting.Store(false)
	for {
		var at time.Duration
		deadline := time.Duration(d.deadline.Load())
		if deadline != 0 {
			if at = now(); deadline <= at {
				return os.ErrDeadlineExceeded
			}
		}
		if d.ready.Swap(false) {
			return nil
		}
		if deadline != 0 && (d.timerAt <= at || deadline < d.timerAt) {
			d.timerAt = deadline
			d.timer.resetAt(deadline)
		}
		if d.impatient {
			return ErrNotReady
		}
		d.changed.Wait()
	}
}

// Waiting reports whether a Read, and whether a Write, is waiting for the network.
func (c *Conn) Waiting() (read, write bool) {
	return c.in.waiting.Load() && !c.in.ready.Load(), c.out.waiting.Load() && !c.out.ready.Load()
}

func (c *Conn) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// Close implements net.Conn. It does not block.
func (c *Conn) Close() error {
	c.open.Lock()
	fd := c.fd
	c.fd = -1
	c.open.Unlock()
	if fd < 0 {
		return c.failure("close", net.ErrClosed)
	}
	shared.poller.unwatch(fd)
	_, _, errno := unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
	for _, d := range []*direction{&c.in, &c.out} {
		d.ready.Store(true)
		d.changed.Set()
		d.timer.Stop()
	}
	return syscallError("close", errno)
}

// ResetOnClose has Close reset the connection, unless the peer has yet to acknowledge something, which that would drop.
func (c *Conn) ResetOnClose() {
	_ = c.Control(func(fd int) {
		if unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err == nil && unacknowledged == 0 {
			_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		}
	})
}

// CloseWrite ends the stream that the peer reads.
func (c *Conn) CloseWrite() (err error) {
	if closed := c.Control(func(fd int) {
		_, _, errno := unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0)
		err = syscallError("shutdown", errno)
	}); closed != nil {
		return closed
	}
	return err
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	c.in.setDeadline(t)
	c.out.setDeadline(t)
	return nil
}

// SetReadDeadline implements net.Conn. It costs no timer until a Read waits.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.in.setDeadline(t)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.out.setDeadline(t)
	return nil
}

func (d *direction) setDeadline(t time.Time) {
	var at time.Duration
	if !t.IsZero() {
		at = max(t.Sub(started), 1)
	}
	if d.deadline.Store(int64(at)); d.waiting.Load() {
		d.changed.Set()
	}
}
