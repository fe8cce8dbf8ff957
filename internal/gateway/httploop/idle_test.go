package httploop

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// gathered keeps what is written to it while it is holding.
type gathered struct {
	net.Conn
	holding bool
	held    []byte
}

func (g *gathered) Write(p []byte) (int, error) {
	if !g.holding {
		return g.Conn.Write(p)
	}
	g.held = append(g.held, p...)
	return len(p), nil
}

func TestARequestThatTLSHasReadInWholeOrInPartIsAnswered(t *testing.T) {
	keys := httptest.NewTLSServer(nil)
	defer keys.Close()
	settings := settingsFor(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	settings.TLSConfig = &tls.Config{Certificates: keys.TLS.Certificates}
	_, address := start(t, settings)
	socket, trust := &gathered{Conn: dial(t, address, "")}, keys.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	trust.ServerName = "127.0.0.1"
	secure := tls.Client(socket, trust)
	require.NoError(t, secure.Handshake())

	socket.holding = true
	for range 3 { // Each is a record of its own.
		_, err := io.WriteString(secure, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		require.NoError(t, err)
	}
	in, cut := bufio.NewReader(secure), len(socket.held)-10
	for _, part := range [][]byte{socket.held[:cut], nil, socket.held[cut:]} {
		_, err := socket.Conn.Write(part)
		require.NoError(t, err)
		answer, err := http.ReadResponse(in, nil)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusNoContent, answer.StatusCode)
	}
}
