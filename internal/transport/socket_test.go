package transport

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHurriedWriteNeverWaitsAndKeepsItsPlace(t *testing.T) {
	l := newNetwork(t).listen("far")
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	far, err := l.Accept()
	require.NoError(t, err)
	defer far.Close()

	s := newSocket(near)
	var written []byte
	write := func() {
		chunk := bytes.Repeat([]byte{byte(len(written) % 251)}, maxDirectBytes)
		written = append(written, chunk...)
		n, err := s.Write(chunk)
		require.NoError(t, err)
		require.Len(t, chunk, n)
	}
	for backlogged := false; !backlogged; { // Nobody reads yet, so the kernel's buffers fill.
		backlogged = s.withoutWaiting(write)
	}
	require.True(t, s.withoutWaiting(write))

	received := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(newSocket(far)) // A failure shows as missing bytes.
		received <- all
	}()
	write()
	require.False(t, s.withoutWaiting(func() {}))
	require.NoError(t, s.Close())
	require.True(t, bytes.Equal(written, <-received))
}
