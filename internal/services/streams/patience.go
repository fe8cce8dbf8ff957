package streams

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/wake"
)

// Pings take four seconds to find a node silent, and a node whose disk hangs answers them for ever. Heartbeats know of
// both sooner. But a node may be back in a moment, and to leave it throws away what has been copied from it.
// So a session waits for its node as long as the node had served it, and never longer than pings would.
// A copy of a megabyte that a push waits for thus goes to another source at once, and one of an hour outlasts a pause.

// servesGap is how often a session asks whether its node serves. One that is shorter never does.
const servesGap = 100 * time.Millisecond

// ErrNotServing ends a call to a node that is down, or whose disk hangs.
var ErrNotServing = errors.New("the node is down, or its disk hangs")

// leaveIfNotServing calls leave once serves has been false for too long, unless ctx ends first.
func leaveIfNotServing(ctx context.Context, serves func() bool, leave context.CancelCauseFunc) {
	var served, waited time.Duration
	for wake.After(ctx, servesGap) == nil {
		if serves() {
			served, waited = served+servesGap, 0
		} else if waited += servesGap; waited > min(max(served, servesGap), missedPings*PingTimeout) {
			leave(ErrNotServing)
			return
		}
	}
}

// watchedConn notes whether a session is held up by its node. It is not while data comes, as from a disk whose writes alone
// hang, nor while this process works on what has come.
type watchedConn struct {
	grpc.ClientConnInterface
	// waiting counts the calls that wait for the node, and answered is set as one of them returns.
	waiting  atomic.Int32
	answered atomic.Bool
}

// isHeldUp reports whether a call waits, and none has returned since it was last asked.
func (c *watchedConn) isHeldUp() bool { return !c.answered.Swap(false) && c.waiting.Load() > 0 }

func (c *watchedConn) endWait() {
	c.answered.Store(true)
	c.waiting.Add(-1)
}

func (c *watchedConn) Invoke(ctx context.Context, method string, request, answer any, opts ...grpc.CallOption) error {
	c.waiting.Add(1)
	defer c.endWait()
	return c.ClientConnInterface.Invoke(ctx, method, request, answer, opts...)
}

func (c *watchedConn) NewStream(
	ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption,
) (grpc.ClientStream, error) {
	c.waiting.Add(1)
	defer c.endWait()
	stream, err := c.ClientConnInterface.NewStream(ctx, desc, method, opts...)
	if err != nil {
		return nil, err
	}
	return watchedStream{stream, c}, nil
}

type watchedStream struct {
	grpc.ClientStream
	conn *watchedConn
}

func (s watchedStream) RecvMsg(m any) error {
	s.conn.waiting.Add(1)
	defer s.conn.endWait()
	return s.ClientStream.RecvMsg(m)
}
