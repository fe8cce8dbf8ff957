package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
)

// Upload sends a pack to a group's nodes while its pusher is still sending it, so they write and check it meanwhile.
// It is for one goroutine, and ends with either Stage or Abandon.
//
// Invariants:
//   - Each node follows the spool at its own pace. So neither the pusher nor another node ever waits for it.
//   - A node keeps nothing until Stage has described the pack, which is after the gateway's own checks of the push.
//   - An upload only saves time. A node at which it fails, for whatever reason, is sent the whole pack as if there had been none.
type Upload struct {
	*delivery
	// size is how much the spool has, and last is set once that is all. Changed fires for both.
	size    atomic.Int64
	last    atomic.Pointer[stagingpb.StageRequest]
	changed wake.Broadcast
	// ended has how the upload has ended at each node, and when, until take is called for it.
	ended map[string]chan failure
}

// Upload begins to send a pack that is still growing. Push has its pusher and the rules that it will probably be checked by.
// As with Stage, pack is closed for the caller.
func (c *Client) Upload(config *pb.Config, repo string, push *pb.Push, pack Spool) *Upload {
	u := &Upload{delivery: c.newDelivery(config, repo, pack), ended: map[string]chan failure{}}
	first := &stagingpb.StageRequest{At: &streamspb.At{Repo: repo}, Push: &pb.Push{Pusher: push.Pusher, Rules: push.Rules}}
	for _, node := range protocol.NodesOf(config) {
		ended := make(chan failure, 1)
		u.ended[node] = ended
		u.senders.Go(func() {
			r := u.callAt(node, func(ctx context.Context, stub stagingpb.StagingClient) (*stagingpb.Staged, error) {
				stream, err := stub.Upload(ctx)
				if err != nil {
					return nil, err
				}
				return u.sendAll(stream, first, &follower{Upload: u, ctx: ctx}, u.last.Load)
			})
			ended <- failure{r, time.Now()}
		})
	}
	return u
}

// Config returns the configuration whose nodes are being sent the pack.
func (u *Upload) Config() *pb.Config { return u.config }

// Grew says that the spool has that many bytes now.
func (u *Upload) Grew(size int64) {
	u.size.Store(size)
	u.changed.Fire()
}

// Stage is Client.Stage, once the spool has the whole pack.
func (u *Upload) Stage(ctx context.Context, least uint64, push *pb.Push) (uint64, error) {
	return u.stage(ctx, least, push, u)
}

// Abandon has the nodes delete what they have been sent.
func (u *Upload) Abandon() { u.end(0) }

// finish lets the senders describe the pack. U may be nil.
func (u *Upload) finish(last *stagingpb.StageRequest) {
	if u != nil {
		u.size.Store(int64(last.Push.Pack.GetSize()))
		u.last.Store(last)
		u.changed.Fire()
	}
}

// take returns a function that waits for the upload to a node, and reports whether its result stands.
// That is so at most once for each node. U may be nil.
func (u *Upload) take(node string) func() (_ result, stands bool) {
	if u == nil || u.ended[node] == nil {
		return func() (result, bool) { return result{}, false }
	}
	ended := u.ended[node]
	delete(u.ended, node)
	return func() (result, bool) {
		f := <-ended
		// To find again that a node is silent would take seconds.
		return f.result, f.err == nil || errors.Is(f.err, streams.ErrSilent) && !f.mayHavePassed()
	}
}

// follower reads the spool as it grows.
type follower struct {
	*Upload
	ctx    context.Context
	offset int64
}

func (f *follower) Read(p []byte) (int, error) {
	for {
		changed, whole := f.changed.Next(), f.last.Load() != nil
		if left := f.size.Load() - f.offset; left > 0 {
			n, err := f.pack.ReadAt(p[:min(int64(len(p)), left)], f.offset)
			f.offset += int64(n)
			if n > 0 {
				return n, nil
			}
			return 0, fmt.Errorf("reading the spool: %s", err.Error())
		} else if whole {
			return 0, io.EOF
		}
		select {
		case <-changed:
		case <-f.ctx.Done():
			return 0, f.ctx.Err()
		}
	}
}
