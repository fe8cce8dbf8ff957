package httploop

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
)

// maxScreenedBytes is the longest head that is refused as its connection is accepted.
const maxScreenedBytes = 4 << 10

// Screen returns what refuses a listener's new connections before they have cost anything else. Secure says that they speak TLS.
func (d *Door) Screen(secure bool) loop.Screen {
	if secure {
		return handshakeScreen{d}
	}
	return &requestScreen{Door: d}
}

// Active implements loop.Screen.
func (d *Door) Active() bool {
	k := d.keeper.Load()
	return k != nil && k.gate.Refusing()
}

// handshakeScreen goes by a client's address. It can tell the client nothing, as that would take the handshake.
type handshakeScreen struct{ *Door }

func (s handshakeScreen) Refuses(_ int, peer *net.TCPAddr) bool {
	return s.keeper.Load().gate.Refuses(admission.HandshakeFrom(peer))
}

// TurnAway leaves the client's hello unread, so the close is a reset.
func (handshakeScreen) TurnAway(int) {}

// requestScreen goes by a connection's first request, if that is all there, and is a command's first.
type requestScreen struct {
	*Door
	buffer [maxScreenedBytes]byte
}

func (s *requestScreen) Refuses(fd int, _ *net.TCPAddr) bool {
	k, data := s.keeper.Load(), s.buffer[:transfer(unix.SYS_RECVFROM, fd, s.buffer[:], unix.MSG_PEEK)]
	if head := wholeHead(data); head == nil || len(head) < len(data) || !k.Waits(head) {
		return false
	}
	call, known := k.Identify(data)
	refused := known && !call.Begun && k.gate.Refuses(call)
	if refused {
		k.TurnedAway(call)
	}
	return refused
}

func (s *requestScreen) TurnAway(fd int) {
	// Closing a socket that has unread bytes would reset it. This drops them, and writes nothing to the buffer.
	transfer(unix.SYS_RECVFROM, fd, s.buffer[:], unix.MSG_TRUNC)
	transfer(unix.SYS_SENDTO, fd, busyAndLast, unix.MSG_NOSIGNAL|unix.MSG_MORE) // The close sends it, in one packet with the end.
}

// transfer sends or receives on a socket that never blocks, and returns how many bytes. A failure is left for the next reader to find.
func transfer(call uintptr, fd int, data []byte, flags uintptr) int {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
