package streams

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"quorate/internal/base/wake"
	"quorate/internal/services/streams/streamspb"
)

const (
	// A call ends once its node has missed so many pings in a row. One could be this process's own pause.
	missedPings = 2
	// PingTimeout is how long a node has to answer each.
	PingTimeout = 2 * time.Second
	// keepAliveAfter is the least that gRPC allows.
	keepAliveAfter = 10 * time.Second
	// idleFor is how long an unused connection stays open.
	idleFor = time.Minute
	// maxRedial is the longest rest between attempts to connect. Calls fail at once meanwhile, so a node that returns must be noticed soon.
	maxRedial = 200 * time.Millisecond
)

// Window is how many bytes of one stream may wait at its receiver.
type Window int32

const (
	// Least is for packs while memory is short. It is the least that gRPC allows.
	Least Window = 64 << 10
	// Narrow is for short answers.
	Narrow Window = 256 << 10
	// Wide is for packs.
	Wide Window = 2 << 20
	// connectionWindow costs no memory: it is given back as data reaches its stream.
	connectionWindow = 16 << 20
)

// ErrSilent ends a call to a node that misses its pings.
var ErrSilent = errors.New("the node stopped answering")

// ClientOptions configures a Client.
type ClientOptions struct {
	TLS *tls.Config
	// Address returns a node's host and port.
	Address func(node string) string
	// Up, unless nil, reports whether a node is answering heartbeats.
	Up func(node string) bool
	// Serves, unless nil, reports whether a node is up and its disk answers. A session soon leaves one that does not.
	Serves func(node string) bool
	// Restarting, unless nil, pauses and reports true if the nodes may all be restarting on purpose.
	Restarting func(context.Context) bool
	// Reachable is nil but in tests, which know whether they have cut a node off. One that they have not is never taken for silent.
	Reachable func(node string) bool
	// MaxRedial, unless zero, replaces maxRedial.
	MaxRedial time.Duration
	// KeepAlive ends even unwatched calls once their node has been silent for keepAliveAfter, and then misses a ping.
	// A sound node is never silent for so long, as it pings an idle connection itself.
	KeepAlive bool
}

// Client opens streams to nodes. It is safe for concurrent use.
type Client struct {
	opts ClientOptions
	ctx  context.Context
	stop context.CancelFunc

	mu    sync.Mutex
	conns map[route]*connection
}

type connection struct {
	*grpc.ClientConn
	// pongMs is when the node last answered a ping.
	pongMs atomic.Int64
}

// ping lets one answer do for all the calls that share the connection.
func (c *connection) ping(ctx context.Context, empty *streamspb.Empty) (*streamspb.Empty, error) {
	if time.Since(time.UnixMilli(c.pongMs.Load())).Abs() < PingTimeout/8 {
		return empty, nil
	}
	pong, err := streamspb.NewLivenessClient(c).Ping(ctx, empty)
	if err == nil {
		c.pongMs.Store(time.Now().UnixMilli())
	}
	return pong, err
}

type route struct {
	node   string
	window Window
}

// NewClient returns a client that dials on demand.
func NewClient(opts ClientOptions) *Client {
	c := &Client{opts: opts, conns: map[route]*connection{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	return c
}

// Close ends every stream.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stop()
	for _, conn := range c.conns {
		conn.Close()
	}
}

// Context ends when the client is closed. It is for work that outlives its caller.
func (c *Client) Context() context.Context { return c.ctx }

// AwaitsRestart is for work that is about to be given up, as too few nodes answer. It pauses and reports true if it should be tried again.
func (c *Client) AwaitsRestart(ctx context.Context) bool {
	return c.opts.Restarting != nil && c.opts.Restarting(ctx)
}

// Session is for streams to one node. It must be cancelled.
type Session struct {
	Conn grpc.ClientConnInterface
	// Ctx ends if the node goes silent.
	Ctx    context.Context
	Cancel context.CancelCauseFunc
	node   string
}

// Open begins a session.
func (c *Client) Open(ctx context.Context, node string, window Window) (*Session, error) {
	to := route{node, window}
	conn, err := c.connect(to)
	if err == nil && conn.GetState() == connectivity.TransientFailure && c.opts.Up != nil && c.opts.Up(node) {
		// Until its next attempt, this connection would fail every call with the error of its last.
		c.disconnect(to, conn)
		conn, err = c.connect(to)
	}
	if err != nil {
		return nil, err
	}
	s := &Session{node: node, Conn: conn}
	s.Ctx, s.Cancel = context.WithCancelCause(sendUnbilled(ctx))
	ping := func(ctx context.Context, empty *streamspb.Empty, _ ...grpc.CallOption) (*streamspb.Empty, error) {
		if c.opts.Reachable != nil && c.opts.Reachable(node) {
			return empty, nil
		}
		return conn.ping(ctx, empty)
	}
	Watch(s.Ctx, ping, PingTimeout, func() {
		s.Cancel(ErrSilent)
		c.disconnect(to, conn)
	})
	if c.opts.Serves != nil {
		watched := &watchedConn{ClientConnInterface: conn}
		s.Conn = watched
		go leaveIfNotServing(s.Ctx, func() bool { return !watched.isHeldUp() || c.opts.Serves(node) }, s.Cancel)
	}
	return s, nil
}

// Explain says why a stream of the session failed, if it did.
func (s *Session) Explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", s.node, cmp.Or(context.Cause(s.Ctx), fromStatus(err)))
}

// Call runs fn in a session with one of a node's services.
func Call[Stub any](ctx context.Context, c *Client, node string, window Window,
	newStub func(grpc.ClientConnInterface) Stub, fn func(context.Context, Stub) error,
) error {
	s, err := c.Open(ctx, node, window)
	if err != nil {
		return err
	}
	defer s.Cancel(nil)
	return s.Explain(fn(s.Ctx, newStub(s.Conn)))
}

// CallUnwatched is Call with no pings, so a silent node does not end it. It is for a call that has a deadline, or that nobody waits for.
func CallUnwatched[Stub any](ctx context.Context, c *Client, node string, window Window,
	newStub func(grpc.ClientConnInterface) Stub, fn func(context.Context, Stub) error,
) error {
	conn, err := c.connect(route{node, window})
	if err != nil {
		return err
	}
	return (&Session{node: node, Ctx: ctx}).Explain(fn(ctx, newStub(conn)))
}

type pinger func(context.Context, *streamspb.Empty, ...grpc.CallOption) (*streamspb.Empty, error)

// Watch pings a node until ctx ends, and calls silent if it misses too many. A short call sends no ping.
func Watch(ctx context.Context, ping pinger, timeout time.Duration, silent func()) {
	go func() {
		for missed := 0; missed < missedPings; {
			if wake.After(ctx, timeout/4) != nil {
				return
			}
			attempt, cancel := context.WithTimeout(ctx, timeout)
			_, err := ping(attempt, &streamspb.Empty{})
			cancel()
			missed++
			if err == nil {
				missed = 0
			}
		}
		if ctx.Err() == nil {
			silent()
		}
	}()
}

func (c *Client) connect(to route) (*connection, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.conns[to]; conn != nil || c.ctx.Err() != nil {
		return conn, c.ctx.Err()
	}
	var keepAlive grpc.DialOption = grpc.EmptyDialOption{}
	if c.opts.KeepAlive {
		keepAlive = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepAliveAfter, Timeout: missedPings * PingTimeout})
	}
	conn, err := grpc.NewClient("passthrough:///"+to.node, keepAlive,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			address := c.opts.Address(to.node)
			if address == "" {
				return nil, errors.New("not a known node")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}),
		// The authority, which is the node's name, is what its certificate must show.
		grpc.WithTransportCredentials(credentials.NewTLS(c.opts.TLS)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, MaxDelay: cmp.Or(c.opts.MaxRedial, maxRedial)},
			MinConnectTimeout: missedPings * PingTimeout,
		}),
		grpc.WithIdleTimeout(idleFor),
		grpc.WithReadBufferSize(0), // TLS has a buffer already, and a second would take 32 KB for each node.
		grpc.WithStaticStreamWindowSize(int32(to.window)),
		grpc.WithStaticConnWindowSize(connectionWindow),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	)
	if err == nil {
		c.conns[to] = &connection{ClientConn: conn}
	}
	return c.conns[to], err
}

// disconnect drops a connection that TCP might take minutes to find dead.
func (c *Client) disconnect(to route, conn *connection) {
	c.mu.Lock()
	if c.conns[to] == conn {
		delete(c.conns, to)
	}
	c.mu.Unlock()
	conn.Close()
}
