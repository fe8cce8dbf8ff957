package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"quorate/internal/auth"
)

// Listen accepts connections on a node's port until Close, which closes it.
// It returns at once, with a listener of those that are for streams.Server.Serve.
// Each of them is a *tls.Conn that has proved who its peer is.
func (t *Transport) Listen(l net.Listener) net.Listener {
	streams := &handover{addr: l.Addr(), conns: make(chan net.Conn)}
	streams.ctx, streams.close = context.WithCancel(t.ctx)
	config := t.tlsConfig(t.ownALPN(), t.doubledALPN(), alpn, "h2")
	context.AfterFunc(t.ctx, func() { l.Close() })
	t.spawn(func() {
		defer l.Close() // So that the port is free when Close returns.
		for t.ctx.Err() == nil {
			raw, err := l.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				t.opts.Log.Warn("cannot accept a connection", "error", err)
				time.Sleep(redialAfter)
			case !t.spawn(func() { t.accept(raw, config, streams) }):
				raw.Close()
			}
		}
	})
	return streams
}

func (t *Transport) accept(raw net.Conn, config *tls.Config, streams *handover) {
	c := &conn{socket: &socket{Conn: raw}}
	c.tls = tls.Server(c.socket, config)
	err := t.handshake(c, func(who auth.Identity) error {
		switch negotiated := c.tls.ConnectionState().NegotiatedProtocol; {
		case !strings.HasPrefix(negotiated, alpn):
			return streams.give(c.tls)
		case who.Role == auth.Node && negotiated == t.doubledALPN():
			if t.opts.Doubled != nil {
				t.opts.Doubled(t.opts.Doublings + 1)
			}
			return errors.New("this node has yet to double its groups")
		case who.Role == auth.Node && negotiated != t.ownALPN():
			return errors.New("the node has yet to double its groups")
		}
		c.peer = t.peer(who.Name)
		if c.peer == t.self {
			return errors.New("another process has this one's name")
		}
		return c.greet()
	})
	_, incompatible := errors.AsType[*versionError](err)
	switch {
	case incompatible:
		refused.Inc()
		c.peer.mu.Lock()
		defer c.peer.mu.Unlock()
		c.peer.complain(err)
	case errors.Is(err, io.EOF) && !c.tls.ConnectionState().HandshakeComplete: // A peer that has been dialled meanwhile hangs up.
	case err != nil:
		// The other side knows whom it meant to reach, and logs that.
		t.opts.Log.Debug("refused a connection", "from", raw.RemoteAddr(), "error", err)
		refused.Inc()
	case c.peer != nil:
		c.peer.mu.Lock()
		defer c.peer.mu.Unlock()
		c.peer.attach(c)
	}
}

// handover is a listener of connections that were accepted elsewhere.
type handover struct {
	addr  net.Addr
	conns chan net.Conn
	ctx   context.Context
	close context.CancelFunc
}

func (h *handover) give(c net.Conn) error {
	select {
	case h.conns <- c:
		return nil
	case <-h.ctx.Done():
		return net.ErrClosed
	case <-time.After(handshakeTimeout):
		return errors.New("nothing serves streams yet")
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error   { h.close(); return nil }
func (h *handover) Addr() net.Addr { return h.addr }
