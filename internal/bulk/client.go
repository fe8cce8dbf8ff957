package bulk

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	vtcodec "github.com/planetscale/vtprotobuf/codec/grpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/wake"
)

const (
	// A call ends once its node has missed so many pings in a row. One could be this process's own pause.
	missedPings = 2
	pingTimeout = 2 * time.Second
	// idleFor is how long an unused connection stays open.
	idleFor = time.Minute
)

// window is how many bytes of one stream may wait at its receiver.
type window int32

const (
	// narrow is for short answers, and wide for packs.
	narrow window = 256 << 10
	wide   window = 2 << 20
	// connectionWindow costs no memory: it is given back as data reaches its stream.
	connectionWindow = 16 << 20
)

var errSilent = errors.New("the node stopped answering")

// ClientOptions configures a Client.
type ClientOptions struct {
	TLS *tls.Config
	// Address returns a node's host and port.
	Address func(node string) string
	Log     *slog.Logger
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
func (c *connection) ping(ctx context.Context, empty *bulkpb.Empty, _ ...grpc.CallOption) (*bulkpb.Empty, error) {
	if time.Since(time.UnixMilli(c.pongMs.Load())).Abs() < pingTimeout/8 {
		return empty, nil
	}
	pong, err := bulkpb.NewBulkClient(c).Ping(ctx, empty)
	if err == nil {
		c.pongMs.Store(time.Now().UnixMilli())
	}
	return pong, err
}

type route struct {
	node   string
	window window
}

// NewClient returns a client that dials on demand.
func NewClient(opts ClientOptions) *Client {
	opts.Log = cmp.Or(opts.Log, slog.Default())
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

// nodeCall is a context for streams to one node, which ends if the node goes silent.
type nodeCall struct {
	node   string
	stub   bulkpb.BulkClient
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// open begins a call, which must be ended.
func (c *Client) open(ctx context.Context, to route) (*nodeCall, error) {
	conn, err := c.connect(to)
	if err != nil {
		return nil, err
	}
	call := &nodeCall{node: to.node, stub: bulkpb.NewBulkClient(conn)}
	call.ctx, call.cancel = context.WithCancelCause(ctx)
	watch(call.ctx, conn.ping, pingTimeout, func() {
		call.cancel(errSilent)
		c.disconnect(to, conn)
	})
	return call, nil
}

func (call *nodeCall) end() { call.cancel(nil) }

// explain says why a stream of the call failed, if it did.
func (call *nodeCall) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", call.node, cmp.Or(context.Cause(call.ctx), fromStatus(err)))
}

// call runs fn against a node.
func (c *Client) call(ctx context.Context, to route, fn func(context.Context, bulkpb.BulkClient) error) error {
	call, err := c.open(ctx, to)
	if err != nil {
		return err
	}
	defer call.end()
	return call.explain(fn(call.ctx, call.stub))
}

type pinger func(context.Context, *bulkpb.Empty, ...grpc.CallOption) (*bulkpb.Empty, error)

// watch pings a node until ctx ends, and calls silent if it misses too many. A short call sends no ping.
func watch(ctx context.Context, ping pinger, timeout time.Duration, silent func()) {
	go func() {
		for missed := 0; missed < missedPings; {
			if wake.After(ctx, timeout/4) != nil {
				return
			}
			attempt, cancel := context.WithTimeout(ctx, timeout)
			_, err := ping(attempt, &bulkpb.Empty{})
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
	conn, err := grpc.NewClient("passthrough:///"+to.node,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			address := c.opts.Address(to.node)
			if address == "" {
				return nil, errors.New("not a known node")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}),
		// The authority, which is the node's name, is what its certificate must show.
		grpc.WithTransportCredentials(credentials.NewTLS(c.opts.TLS)),
		// Calls fail at once between attempts, so a node that returns must be noticed soon.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond},
			MinConnectTimeout: missedPings * pingTimeout,
		}),
		grpc.WithIdleTimeout(idleFor),
		grpc.WithStaticStreamWindowSize(int32(to.window)),
		grpc.WithStaticConnWindowSize(connectionWindow),
		// The usual codec refuses names that are not UTF-8, which Git allows.
		grpc.WithDefaultCallOptions(grpc.ForceCodec(vtcodec.Codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)),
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
