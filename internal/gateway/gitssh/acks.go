package gitssh

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// promptBytes covers a login and a negotiation. What comes later is a pack, whose full segments wait for nothing.
const promptBytes = 64 << 10

// AcknowledgePromptly returns a listener whose connections acknowledge what has come before they wait for more.
//
// OpenSSH logs in with Nagle's algorithm on, and twice sends two packets in a row. Each time the second
// would wait for the first's acknowledgement, which Linux delays by 40 ms in the hope of an answer to carry it.
func AcknowledgePromptly(listener *net.TCPListener) net.Listener { return promptListener{listener} }

type promptListener struct{ *net.TCPListener }

func (l promptListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	return &promptConn{Conn: socket, raw: raw}, nil
}

type promptConn struct {
	net.Conn
	raw  syscall.RawConn
	read int
}

func (c *promptConn) Read(p []byte) (int, error) {
	if c.read < promptBytes { // Linux clears the option by itself. It bears only on speed.
		_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}
