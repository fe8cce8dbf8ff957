// Package staging hands a pack that is too large for a message to a group's replicas, before its push is submitted.
package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
)

const (
	// A replica outside the majority gets stragglerGrace, and as long again as
	// the majority took. If that is not enough it copies the pack from a peer.
	stragglerGrace = 15 * time.Second
	// diskPingTimeout is generous, as the pack itself may keep the disk busy.
	diskPingTimeout = 10 * time.Second
)

var errDiskStalled = fmt.Errorf("%w, as its disk has stalled", streams.ErrSilent)

// Spool holds a pack. An *os.File will do.
type Spool interface {
	io.ReaderAt
	io.Closer
}

// Client stages packs. It is safe for concurrent use.
type Client struct {
	streams *streams.Client
	log     *slog.Logger
	// level returns the cluster's level.
	level func() uint32
}

// NewClient returns a client whose work ends when s is closed.
func NewClient(s *streams.Client, log *slog.Logger, level func() uint32) *Client {
	return &Client{s, log, level}
}

// Stage streams the pack that push.Pack describes to all of a group's nodes,
// and returns once a majority has checked and staged it under push.Rules. The
// rest go on for a while, so Stage itself closes pack, whatever the outcome.
// The nodes hold the pack until ctx ends, so that no purge takes it from under its push.
// It returns what the pack will add to the repository's size, or zero if no node can say yet.
// If a majority finds the pack invalid the error is a *git.Rejection.
func (c *Client) Stage(ctx context.Context, config *pb.Config, repo string, least uint64, push *pb.Push, pack Spool) (uint64, error) {
	return c.newDelivery(config, repo, pack).stage(ctx, least, push, nil)
}

// delivery is the sending of one pack to a group's nodes.
type delivery struct {
	*Client
	config *pb.Config
	repo   string
	pack   Spool
	began  time.Time
	// sending may outlast the push.
	sending context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup
}

func (c *Client) newDelivery(config *pb.Config, repo string, pack Spool) *delivery {
	d := &delivery{Client: c, config: config, repo: repo, pack: pack, began: time.Now()}
	d.sending, d.cancel = context.WithCancel(c.streams.Context())
	return d
}

// stage is Client.Stage. It lets the upload end first, unless that is nil.
func (d *delivery) stage(ctx context.Context, least uint64, push *pb.Push, upload *Upload) (uint64, error) {
	var grace time.Duration
	defer func() { d.end(grace) }()
	if err := d.Hold(ctx, d.config, d.repo, &pb.Push{Pack: push.Pack}, nil); err != nil {
		return 0, err
	}
	// The caller may go on to change its push while stragglers are still sending.
	request := &stagingpb.StageRequest{At: &streamspb.At{Repo: d.repo, Min: least}, Push: push.CloneVT()}
	upload.finish(request)
	storedBytes, err := tally(ctx, d.config, d.streams.AwaitsRestart, func(node string, results chan<- result) {
		uploaded := upload.take(node)
		d.senders.Go(func() {
			r, done := uploaded()
			if !done {
				r = d.callAt(node, func(ctx context.Context, stub stagingpb.StagingClient) (*stagingpb.Staged, error) {
					return d.sendPack(ctx, stub, request, d.pack)
				})
			}
			if r.err != nil && d.sending.Err() == nil {
				d.log.Warn("could not stage a pack", "repo", d.repo, "error", r.err)
			}
			results <- r
		})
	})
	if err == nil {
		grace = stragglerGrace + time.Since(d.began)
	}
	return storedBytes, err
}

// end gives those who are still sending that long, and then closes the pack.
func (d *delivery) end(grace time.Duration) {
	deadline := time.AfterFunc(grace, d.cancel)
	go func() {
		d.senders.Wait()
		deadline.Stop()
		d.cancel()
		d.pack.Close()
	}()
}

// callAt waits for as long as a node's check takes, but not for a disk that has stalled.
func (d *delivery) callAt(node string, send func(context.Context, stagingpb.StagingClient) (*stagingpb.Staged, error)) result {
	session, err := d.streams.Open(d.sending, node, streams.Narrow)
	if err != nil {
		return result{node: node, err: err}
	}
	defer session.Cancel(nil)
	ping := func(ctx context.Context, empty *streamspb.Empty, _ ...grpc.CallOption) (*streamspb.Empty, error) {
		_, _ = readspb.NewReadsClient(session.Conn).PingDisk(ctx, empty) // Only silence tells of the disk.
		// The node has the deadline too, and may end the call before ctx notices.
		if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
			return nil, context.DeadlineExceeded
		}
		return empty, nil
	}
	streams.Watch(session.Ctx, ping, diskPingTimeout, func() { session.Cancel(errDiskStalled) })
	staged, err := send(session.Ctx, stagingpb.NewStagingClient(session.Conn))
	return result{node, staged, session.Explain(err)}
}

func (c *Client) sendPack(ctx context.Context, stub stagingpb.StagingClient, first *stagingpb.StageRequest, pack io.ReaderAt) (*stagingpb.Staged, error) {
	stream, err := stub.Stage(ctx)
	if err != nil {
		return nil, err
	}
	return c.sendAll(stream, first, io.NewSectionReader(pack, 0, int64(first.Push.GetPack().GetSize())), nil)
}

// sendAll sends first and, once the node asks for it, all of data.
// It then sends what last returns, unless that is nil, and waits for the answer.
func (c *Client) sendAll(
	stream grpc.ClientStreamingClient[stagingpb.StageRequest, stagingpb.Staged],
	first *stagingpb.StageRequest, data io.Reader, last func() *stagingpb.StageRequest,
) (*stagingpb.Staged, error) {
	err := stream.Send(first)
	if err == nil && c.level() >= protocol.Level14 { // A node of release 0.8.0 invites no pack.
		if header, _ := stream.Header(); header == nil { // The node has answered instead.
			err = io.EOF
		}
	}
	if err == nil {
		err = streams.ChunkWriter(func(data []byte) error { return stream.Send(&stagingpb.StageRequest{Data: data}) }).CopyFrom(data)
	}
	if err == nil && last != nil {
		err = stream.Send(last())
	}
	if err != nil && !errors.Is(err, io.EOF) { // EOF means that the node has answered early.
		return nil, err
	}
	return stream.CloseAndRecv()
}
