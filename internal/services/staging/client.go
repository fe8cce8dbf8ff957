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

// Spool holds a whole pack. An *os.File will do.
type Spool interface {
	io.ReaderAt
	io.Closer
}

// Client stages packs. It is safe for concurrent use.
type Client struct {
	streams *streams.Client
	log     *slog.Logger
}

// NewClient returns a client whose work ends when s is closed.
func NewClient(s *streams.Client, log *slog.Logger) *Client { return &Client{s, log} }

// Stage streams the pack that push.Pack describes to all of a group's nodes,
// and returns once a majority has checked and staged it under push.Rules. The
// rest go on for a while, so Stage itself closes pack, whatever the outcome.
// The nodes hold the pack until ctx ends, so that no purge takes it from under its push.
// It returns what the pack will add to the repository's size, or zero if no node can say yet.
// If a majority finds the pack invalid the error is a *git.Rejection.
func (c *Client) Stage(ctx context.Context, config *pb.Config, repo string, least uint64, push *pb.Push, pack Spool) (uint64, error) {
	if err := c.Hold(ctx, config, repo, &pb.Push{Pack: push.Pack}, nil); err != nil {
		pack.Close()
		return 0, err
	}
	// The caller may go on to change its push while stragglers are still sending.
	first := &stagingpb.StageRequest{At: &streamspb.At{Repo: repo, Min: least}, Push: push.CloneVT()}
	start := time.Now()
	sending, cancel := context.WithCancel(c.streams.Context())
	var senders sync.WaitGroup
	storedBytes, err := tally(ctx, config, c.streams.AwaitsRestart, func(node string, results chan<- result) {
		senders.Go(func() {
			r := result{node: node}
			r.staged, r.err = c.stageAt(sending, node, first, pack)
			if r.err != nil && sending.Err() == nil {
				c.log.Warn("could not stage a pack", "repo", repo, "error", r.err)
			}
			results <- r
		})
	})
	var grace time.Duration
	if err == nil {
		grace = stragglerGrace + time.Since(start)
	}
	deadline := time.AfterFunc(grace, cancel)
	go func() {
		senders.Wait()
		deadline.Stop()
		cancel()
		pack.Close()
	}()
	return storedBytes, err
}

// stageAt waits for as long as a node's check takes, but not for a disk that has stalled.
func (c *Client) stageAt(ctx context.Context, node string, first *stagingpb.StageRequest, pack io.ReaderAt) (*stagingpb.Staged, error) {
	session, err := c.streams.Open(ctx, node, streams.Narrow)
	if err != nil {
		return nil, err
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
	staged, err := sendPack(session.Ctx, stagingpb.NewStagingClient(session.Conn), first, pack)
	return staged, session.Explain(err)
}

func sendPack(ctx context.Context, stub stagingpb.StagingClient, first *stagingpb.StageRequest, pack io.ReaderAt) (*stagingpb.Staged, error) {
	stream, err := stub.Stage(ctx)
	if err != nil {
		return nil, err
	}
	err = stream.Send(first)
	if err == nil {
		send := streams.ChunkWriter(func(data []byte) error { return stream.Send(&stagingpb.StageRequest{Data: data}) })
		err = send.CopyFrom(io.NewSectionReader(pack, 0, int64(first.Push.GetPack().GetSize())))
	}
	if err != nil && !errors.Is(err, io.EOF) { // EOF means that the node has answered early.
		return nil, err
	}
	return stream.CloseAndRecv()
}
