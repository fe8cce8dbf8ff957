package githttp

import (
	"context"
	"net"
	"net/http"
)

// connection is what outlasts one request of a client.
type connection struct{ socket net.Conn }

type connectionKey struct{}

// ConnContext is for the http.Server that runs a Handler.
func ConnContext(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &connection{socket: socket})
}

func connectionOf(r *http.Request) *connection {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	return c
}
