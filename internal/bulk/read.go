package bulk

import (
	"context"
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/store"
	"quorate/internal/wake"
)

const (
	// In the first pass over the replicas, each has hurriedTimeout to take up a read and to
	// answer each ping with its disk. After that, one that is only slow is better than none.
	hurriedTimeout = 500 * time.Millisecond
	// maxPasses gives a node that is restarting about ten seconds.
	maxPasses = 12
	// maxTakenUp bounds the attempts that cost a node any work.
	maxTakenUp = 6
)

var errSlow = errors.New("slow to take up the read, or its disk has stalled")

// attempt is one node's try at a read. Its context ends if the node goes silent, and with the attempt.
type attempt struct {
	ctx  context.Context
	stub bulkpb.BulkClient
	end  func()
	// explain turns a stream's error into the reason for it.
	explain func(error) error
	// untaken ends the attempt unless the node takes up the read in time.
	untaken *time.Timer
	// detach keeps the attempt from ending with its caller's context.
	detach              func() bool
	takenUp, handedOver bool
}

// awaitTakeUp returns once the node has a current replica for the read, or the stream has failed.
func (a *attempt) awaitTakeUp(stream grpc.ClientStream) {
	header, _ := stream.Header() // If this fails, so does the first Recv, with the reason.
	a.untaken.Stop()
	a.takenUp = header != nil
}

// handOver lets the attempt outlive its caller, for others who share its result. It ends with ctx, or when work returns.
func (a *attempt) handOver(ctx context.Context, work func() error, done func(error)) {
	a.detach()
	a.handedOver = true
	go func() {
		defer a.end()
		defer context.AfterFunc(ctx, a.end)()
		done(a.explain(work()))
	}()
}

// fromAny has one node after another try a read until one succeeds.
func (c *Client) fromAny(ctx context.Context, nodes []string, read func(*attempt) error) error {
	pauses := backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, Multiplier: 2, MaxInterval: time.Second}
	var failures []error
	for pass, takenUp := 0, 0; pass < maxPasses && takenUp < maxTakenUp; pass++ {
		failures = nil
		for _, node := range nodes {
			taken, err := c.try(ctx, node, pass == 0, read)
			switch {
			case err == nil || ctx.Err() != nil:
				return err
			case errors.Is(err, ErrGeneration):
				return ErrGeneration
			case taken:
				takenUp++
			}
			retries.Inc()
			failures = append(failures, err)
		}
		if err := wake.After(ctx, pauses.NextBackOff()); err != nil {
			return err
		}
	}
	return unavailable(failures)
}

func (c *Client) try(ctx context.Context, node string, hurried bool, read func(*attempt) error) (takenUp bool, _ error) {
	call, err := c.open(c.ctx, route{node, wide})
	if err != nil {
		return false, err
	}
	giveUp, timeout := func() { call.cancel(errSlow) }, awaitFor+pingTimeout
	if hurried {
		timeout = hurriedTimeout
		watch(call.ctx, call.stub.PingDisk, 2*timeout, giveUp)
	}
	a := &attempt{ctx: call.ctx, stub: call.stub, end: call.end, explain: call.explain, untaken: time.AfterFunc(timeout, giveUp)}
	a.detach = context.AfterFunc(ctx, a.end)
	defer a.untaken.Stop()
	err = read(a)
	if !a.handedOver {
		err = a.explain(err)
		a.detach()
		a.end()
	}
	return a.takenUp, err
}

// takeUp is with for a gateway's read, which needs a current replica and is told once it has one.
func (s *service) takeUp(stream grpc.ServerStream, at *bulkpb.ReadRequest, use func(*store.View) error) error {
	if err := s.await(stream.Context(), at, awaitFor); err != nil {
		return err
	}
	return s.with(at, func(view *store.View) error {
		if err := stream.SendHeader(metadata.MD{}); err != nil {
			return err
		}
		return use(view)
	})
}

func (s Source) request() *bulkpb.ReadRequest { return &bulkpb.ReadRequest{Repo: s.Repo, Min: s.Min} }

// Refs returns a repository's state with all its references, in order.
func (c *Client) Refs(ctx context.Context, from Source) (*pb.State, []*pb.Ref, error) {
	var snapshot *pb.Snapshot
	err := c.fromAny(ctx, from.Nodes, func(a *attempt) error {
		stream, err := a.stub.Refs(a.ctx, from.request())
		if err == nil {
			a.awaitTakeUp(stream)
			snapshot, err = receiveSnapshot(stream.Recv, nil)
		}
		return err
	})
	return snapshot.GetState(), snapshot.GetRefs(), err
}

func (s *service) Refs(at *bulkpb.ReadRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	var snapshot *pb.Snapshot
	if err := s.takeUp(stream, at, func(view *store.View) (err error) {
		snapshot, err = soundSnapshot(view)
		return err
	}); err != nil {
		return err
	}
	return sendSnapshot(snapshot, stream.Send)
}
