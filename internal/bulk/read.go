package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/store"
)

const (
	// A node has firstTimeout to take up a read. Those that were only slow
	// get secondTimeout, once the others have failed too.
	firstTimeout  = 250 * time.Millisecond
	secondTimeout = awaitFor + 2*time.Second
	// A node that says it is busy after this long has had the read wait for a turn.
	waitedAfter = time.Second
)

var errSlow = errors.New("slow to take up the read")

// read is a stream that any of a repository's replicas could give.
type read[T any] struct {
	// open is told whether the node is asked for the second time.
	open func(_ context.Context, _ bulkpb.BulkClient, again bool) (grpc.ServerStreamingClient[T], error)
	// consume reports whether another node could start over if it fails.
	consume func(next func() (*T, error)) (retry bool, err error)
}

// fromAny asks one node after another until one succeeds, or it is too late to
// start over. It then returns to those that were slow or busy, and waits for a turn at one.
func (r read[T]) fromAny(ctx context.Context, c *Client, nodes []string) error {
	var failures []error
	queue := slices.Clone(nodes)
	for i := 0; i < len(queue); i++ {
		again, timeout, began := i >= len(nodes), firstTimeout, time.Now()
		if again { // At random, so that a burst waits at all of them.
			other := i + rand.IntN(len(queue)-i)
			queue[i], queue[other] = queue[other], queue[i]
		}
		if again || i == len(queue)-1 {
			timeout = secondTimeout
		}
		switch retry, err := r.from(ctx, c, queue[i], again, timeout); {
		case err == nil || !retry || ctx.Err() != nil:
			return err
		case errors.Is(err, ErrGeneration):
			return ErrGeneration
		case errors.Is(err, ErrBusy) && time.Since(began) >= waitedAfter:
			return ErrBusy
		case errors.Is(err, ErrBusy) && !again, errors.Is(err, errSlow) && timeout == firstTimeout:
			queue = append(queue, queue[i])
		default:
			failures = append(failures, err)
		}
	}
	return unavailable(failures)
}

func (r read[T]) from(ctx context.Context, c *Client, node string, again bool, timeout time.Duration) (retry bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	giveUp := func() { cancel(errSlow) }
	untaken := time.AfterFunc(timeout, giveUp)
	defer untaken.Stop()
	retry = true
	to := route{node, narrow}
	if c.reads.Add(1) > narrowReads {
		to.window = tight
	}
	defer c.reads.Add(-1)
	err = c.call(ctx, to, func(ctx context.Context, stub bulkpb.BulkClient) error {
		stream, err := r.open(ctx, stub, again)
		if err != nil {
			return err
		}
		_, _ = stream.Header() // If this fails, so does the first Recv, with the reason.
		untaken.Stop()
		// Git may take long to begin. Until it does, leaving a node that is silent or stalled costs nothing.
		begun := watch(ctx, stub.PingDisk, timeout, giveUp)
		retry, err = r.consume(func() (*T, error) {
			defer begun()
			return stream.Recv()
		})
		return err
	})
	return retry, err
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
	err := read[pb.Snapshot]{
		open: func(ctx context.Context, stub bulkpb.BulkClient, _ bool) (grpc.ServerStreamingClient[pb.Snapshot], error) {
			return stub.Refs(ctx, from.request())
		},
		consume: func(next func() (*pb.Snapshot, error)) (retry bool, err error) {
			snapshot, err = receiveSnapshot(next, nil)
			return true, err
		},
	}.fromAny(ctx, c, from.Nodes)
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
