package auth

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

func TestHTTPSTakesTheCheaperKeyExchangeUnlessAPostQuantumOneIsOffered(t *testing.T) {
	files, err := NewAuthority()
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "https.pem")
	require.NoError(t, os.WriteFile(file, slices.Concat(files.Cert, files.Key), 0o600))
	settings, err := HTTPS(config.HTTPS{Cert: file, Key: file})
	require.NoError(t, err)
	for want, offered := range map[tls.CurveID][]tls.CurveID{
		tls.CurveP256:      {tls.CurveP256, tls.X25519},
		tls.X25519:         {tls.X25519, tls.CurveP256},
		tls.X25519MLKEM768: {tls.CurveP256, tls.X25519MLKEM768},
	} {
		// Go's client lists its curves in a fixed order, so the server is shown the order under test.
		shown := settings.Clone()
		shown.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return settings.GetConfigForClient(&tls.ClientHelloInfo{SupportedCurves: offered})
		}
		listener, err := tls.Listen("tcp", "127.0.0.1:0", shown)
		require.NoError(t, err)
		go func(listener net.Listener) {
			if c, err := listener.Accept(); err == nil {
				_ = c.(*tls.Conn).Handshake()
				c.Close()
			}
		}(listener)
		client, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, CurvePreferences: offered})
		require.NoError(t, err)
		require.Equal(t, want, client.ConnectionState().CurveID)
		client.Close()
		listener.Close()
	}
}
