package connlimit

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/base/loop"
)

// This file asks the kernel about a client's connection. A process that has been paused finds a request and its client's
// departure waiting together, and would run the one before its event loop had noticed the other.

// HasLeft reports whether the client of ctx has closed its connection, even if what it sent before is still unread.
func HasLeft(ctx context.Context) bool {
	info, known := stateOf(ctx)
	return known && (info == nil || info.State != unix.BPF_TCP_ESTABLISHED)
}

// SilentFor returns how long ago the last bytes from the client of ctx reached this machine, or zero if that is not known.
func SilentFor(ctx context.Context) time.Duration {
	if info, _ := stateOf(ctx); info != nil {
		return time.Duration(info.Last_data_recv) * time.Millisecond
	}
	return 0
}

// stateOf returns nil and true for a connection that has been closed here.
func stateOf(ctx context.Context) (info *unix.TCPInfo, known bool) {
	p, ok := ctx.Value(contextKey{}).(*place)
	if !ok {
		return nil, false
	}
	var failure, closed error
	switch socket := p.conn.Conn.(type) {
	case *loop.Conn:
		closed = socket.Control(func(fd int) { info, failure = askKernel(fd) })
	case syscall.Conn:
		info, failure, closed = askThrough(socket)
	default:
		return nil, false
	}
	if closed != nil || failure != nil {
		return nil, closed != nil
	}
	return info, true
}

func askKernel(fd int) (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
}

// askThrough is apart from stateOf because its closure escapes, and would move the variables of every push's three calls to the heap.
func askThrough(socket syscall.Conn) (info *unix.TCPInfo, failure, closed error) {
	raw, closed := socket.SyscallConn()
	if closed == nil {
		closed = raw.Control(func(fd uintptr) { info, failure = askKernel(int(fd)) })
	}
	return info, failure, closed
}
