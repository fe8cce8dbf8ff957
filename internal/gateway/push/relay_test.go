package push

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/gateway"
	"quorate/internal/git/wire"
)

// renamedConn is a client whose name for the repository has passed to another while it was sending.
type renamedConn struct {
	gateway.Conn
	body   io.Reader
	answer []byte
}

func (c *renamedConn) Read(p []byte) (int, error) { return c.body.Read(p) }
func (c *renamedConn) Begin()                     {}
func (c *renamedConn) Interrupt([]byte)           {}

func (c *renamedConn) Answer(data []byte) error {
	c.answer = append(c.answer, data...)
	return nil
}

func (c *renamedConn) Reauthorize(s *gateway.Session) error {
	return s.Grant(&auth.Grant{}, gateway.ReceivePack, "new")
}

func TestAFollowerPassesOnNoPushWhoseNameHasPassedToAnotherRepository(t *testing.T) {
	deletion := wire.Append(nil, strings.Repeat("1", 40)+" "+strings.Repeat("0", 40)+" refs/heads/b", "\x00report-status")
	conn := &renamedConn{body: bytes.NewReader(append(deletion, wire.FlushPacket...))}
	s := &gateway.Session{
		Ctx: t.Context(), Conn: conn, Repo: "old", Authorized: time.Now().Add(-time.Second), Memory: gateway.NewMemoryBudget(64 << 20).For("old"),
	}
	sent := false
	require.NoError(t, New(Options{Config: config.DefaultGateway()}).Relay(s, func(io.Reader, int64) (io.ReadCloser, error) {
		sent = true
		return io.NopCloser(strings.NewReader("")), nil
	}))
	require.False(t, sent)
	require.Contains(t, string(conn.answer), "passed to another repository")
}
