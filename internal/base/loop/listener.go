package loop

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Listener is a net.Listener whose connections are of type *Conn.
type Listener struct {
	// Screen, unless nil, may refuse sockets before they have become Conns. Set it before the first Accept.
	Screen Screen

	// screening is what Screen.Active last said, and refused has the sockets that are yet to be closed. Both belong to the caller of Accept.
	screening bool
	refused   []int
	// socket lends its descriptor, its readiness and its Close.
	socket *Conn
	local  *net.TCPAddr
}

// Screen refuses connections in an overload, at the cost of their system calls alone. No method may block.
type Screen interface {
	// Active reports whether anything may be refused now.
	Active() bool
	// Refuses is called for one socket at a time.
	Refuses(fd int, peer *net.TCPAddr) bool
	// TurnAway is the last use of a refused socket. It is called for several at a time.
	TurnAway(fd int)
}

// Other tasks close refused sockets, refusedBatch at a time. That takes twice as long as accepting them, and one task accepts for all clients.
const refusedBatch = 16

// inheritedOptions are those that package net gives each connection. Linux copies them from the listener, at no cost.
var inheritedOptions = []struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 9},
}

// AdoptListener moves a listener to the loop, and closes it in package net. Nobody may be using it.
func AdoptListener(l *net.TCPListener) (*Listener, error) {
	defer l.Close()
	fd, err := duplicate(l)
	if err != nil {
		return nil, err
	}
	for _, option := range inheritedOptions {
		if err := unix.SetsockoptInt(fd, option.level, option.name, option.value); err != nil {
			unix.Close(fd)
			return nil, os.NewSyscallError("setsockopt", err)
		}
	}
	socket, err := newConn(fd, l.Addr(), nil)
	if err != nil {
		return nil, err
	}
	return &Listener{socket: socket, local: l.Addr().(*net.TCPAddr)}, nil
}

// Accept implements net.Listener. Only one caller may wait at a time.
func (l *Listener) Accept() (net.Conn, error) {
	defer l.closeRefused()
	for {
		_ = l.socket.in.await() // It has no deadline.
		var fd uintptr
		var errno unix.Errno
		var peer unix.RawSockaddrAny
		closed := l.socket.Control(func(listener int) {
			size := uint32(unix.SizeofSockaddrAny)
			fd, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&peer)), uintptr(unsafe.Pointer(&size)),
				unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		})
		if errno == unix.EAGAIN {
			l.closeRefused()
			continue
		}
		l.socket.in.ready.Store(true)
		switch {
		case closed != nil:
			return nil, l.socket.failure("accept", closed)
		case errno == unix.EINTR || errno == unix.ECONNABORTED:
			continue
		case errno != 0:
			return nil, l.socket.failure("accept", syscallError("accept4", errno))
		}
		remote := tcpAddr(&peer)
		if l.screens() && l.Screen.Refuses(int(fd), remote) {
			if l.refused = append(l.refused, int(fd)); len(l.refused) == refusedBatch {
				l.closeRefused()
				Detach() // In a flood, Accept may never find a reason to wait.
			}
			continue
		}
		c, err := newConn(int(fd), l.localAddr(fd), remote)
		if err != nil {
			return nil, err
		}
		return c, nil
	}
}

// screens reports whether Screen is active. While it is, the kernel holds each connection back until its client has sent something, or for a second.
func (l *Listener) screens() bool {
	if active := l.Screen != nil && l.Screen.Active(); active != l.screening {
		l.screening = active
		seconds := 0
		if active {
			seconds = 1
		}
		_ = l.socket.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, seconds) }) // It only saves time.
	}
	return l.screening
}

func (l *Listener) closeRefused() {
	if len(l.refused) == 0 {
		return
	}
	refused := slices.Clone(l.refused)
	l.refused = l.refused[:0]
	Go(func() {
		for _, fd := range refused {
			l.Screen.TurnAway(fd)
			_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) // Nothing could be done about a failure.
		}
	})
}

// localAddr asks the kernel only if the listener has several addresses.
func (l *Listener) localAddr(fd uintptr) *net.TCPAddr {
	if !l.local.IP.IsUnspecified() {
		return l.local
	}
	var own unix.RawSockaddrAny
	size := uint32(unix.SizeofSockaddrAny)
	if _, _, errno := unix.RawSyscall(unix.SYS_GETSOCKNAME, fd, uintptr(unsafe.Pointer(&own)), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return l.local
	}
	return tcpAddr(&own)
}

func tcpAddr(raw *unix.RawSockaddrAny) *net.TCPAddr {
	v4, v6 := (*unix.RawSockaddrInet4)(unsafe.Pointer(raw)), (*unix.RawSockaddrInet6)(unsafe.Pointer(raw))
	// Both families keep the port in the same place, in the network's byte order.
	port := int(binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&v4.Port))[:]))
	if raw.Addr.Family == unix.AF_INET {
		return &net.TCPAddr{IP: slices.Clone(v4.Addr[:]), Port: port}
	}
	addr := &net.TCPAddr{IP: slices.Clone(v6.Addr[:]), Port: port}
	if v6.Scope_id != 0 {
		addr.Zone = strconv.Itoa(int(v6.Scope_id))
	}
	return addr
}

// Close implements net.Listener.
func (l *Listener) Close() error { return l.socket.Close() }

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.local }
