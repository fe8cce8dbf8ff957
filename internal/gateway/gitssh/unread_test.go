package gitssh

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway"
)

func TestAConnectionThatIsHeldBackEndsWhenAWriteFails(t *testing.T) {
	socket, client := net.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := &meteredConn{Conn: socket, ctx: ctx, hangUp: cancel}
	require.NoError(t, c.charge(gateway.NewMemoryBudget(1<<20).ForConnection("bot")))
	c.open()
	c.update(func() { c.unread = channelWindow })
	require.NotNil(t, c.heldBack())

	require.NoError(t, client.Close())
	_, err := c.Write([]byte("a window's adjustment"))
	require.Error(t, err)
	require.Error(t, ctx.Err(), "the connection has ended")
	_, err = c.Read(make([]byte, 1))
	require.Error(t, err)
}
