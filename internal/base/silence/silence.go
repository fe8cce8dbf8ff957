// Package silence ends connections whose peer has stopped, however long a transfer may take.
package silence

import (
	"context"
	"net"
	"net/http"
	"time"
)

// Limit makes a transport's requests fail once no byte has moved for that long. The transport must have a DialContext, and not be in use.
func Limit(transport *http.Transport, limit time.Duration) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, limit}, nil
	}
}

type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // It fails only if Read will.
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit))
	return c.Conn.Write(p)
}
