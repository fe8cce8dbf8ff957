package transport

import (
	"io"
	"net"
	"os"
	"syscall"
)

// transfer is one direction of a connection, used by one goroutine at a time.
//
// Its system calls cannot block, so it does not announce them to Go's scheduler as package net does.
// Each announcement in an idle process wakes the runtime's monitor thread, which costs more than the message.
type transfer struct {
	conn net.Conn
	// raw is nil if conn has no descriptor.
	raw syscall.RawConn
	// The arguments and results of tryRead and tryWrite, which are made once so that a call allocates nothing.
	buffer            []byte
	moved             int
	errno             syscall.Errno
	tryRead, tryWrite func(fd uintptr) (done bool)
}

func newTransfer(conn net.Conn) *transfer {
	t := &transfer{conn: conn}
	if c, ok := conn.(syscall.Conn); ok {
		t.raw, _ = c.SyscallConn() // Fails only for a nil connection.
	}
	t.tryRead = func(fd uintptr) bool {
		t.moved, t.errno = rawRead(fd, t.buffer)
		for t.errno == syscall.EINTR {
			t.moved, t.errno = rawRead(fd, t.buffer)
		}
		return t.errno != syscall.EAGAIN
	}
	t.tryWrite = func(fd uintptr) bool {
		t.moved, t.errno = rawWrite(fd, t.buffer)
		return true
	}
	return t
}

// read is net.Conn's Read.
func (t *transfer) read(b []byte) (int, error) {
	if t.raw == nil || len(b) == 0 {
		return t.conn.Read(b)
	}
	t.buffer = b
	err := t.raw.Read(t.tryRead)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError("read", t.errno)
	case t.moved == 0:
		return 0, io.EOF
	}
	return t.moved, nil
}

// offer returns how much of b the kernel took without waiting. A failure shows in the next ordinary write.
func (t *transfer) offer(b []byte) int {
	if t.raw == nil || len(b) == 0 {
		return 0
	}
	t.buffer = b
	err := t.raw.Write(t.tryWrite)
	t.buffer = nil
	if err != nil || t.errno != 0 {
		return 0
	}
	return t.moved
}
