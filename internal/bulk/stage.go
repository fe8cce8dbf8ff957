package bulk

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
)

const (
	// A replica outside the majority gets stragglerGrace, and as long again as
	// the majority took. If that is not enough it copies the pack from a peer.
	stragglerGrace = 15 * time.Second
	// stageWait is how long a pack may wait for its turn to be checked.
	stageWait = 30 * time.Second
	// stageAwait is short, as a replica that is behind can still keep the pack and check it later.
	stageAwait = time.Second
)

// Spool holds a whole pack. An *os.File will do.
type Spool interface {
	io.ReaderAt
	io.Closer
}

type staging struct {
	node   string
	staged *bulkpb.Staged
	err    error
}

// Stage streams the pack that push.Pack describes to all of a group's nodes,
// and returns once a majority has checked and staged it under push.Rules. The
// rest go on for a while, so Stage itself closes pack, whatever the outcome.
// If a majority finds the pack invalid the error is a *git.Rejection.
func (c *Client) Stage(ctx context.Context, config *pb.Config, repo string, least uint64, push *pb.Push, pack Spool) error {
	// The caller may go on to change its push while stragglers are still sending.
	first := &bulkpb.StageRequest{At: &bulkpb.ReadRequest{Repo: repo, Min: least}, Push: push.CloneVT()}
	nodes, start := protocol.NodesOf(config), time.Now()
	results := make(chan staging, len(nodes))
	sending, cancel := context.WithCancel(c.ctx)
	var senders sync.WaitGroup
	for _, node := range nodes {
		senders.Go(func() {
			result := staging{node: node}
			result.err = c.call(sending, route{node, narrow}, func(ctx context.Context, stub bulkpb.BulkClient) (err error) {
				result.staged, err = sendPack(ctx, stub, first, pack)
				return err
			})
			if result.err != nil && sending.Err() == nil {
				c.opts.Log.Warn("could not stage a pack", "repo", repo, "error", result.err)
			}
			results <- result
		})
	}
	err := tally(ctx, config, results)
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
	return err
}

// tally returns as soon as a majority agrees, or none can.
func tally(ctx context.Context, config *pb.Config, results <-chan staging) error {
	pending := protocol.NodesOf(config)
	var staged, rejected []protocol.Peer
	var failures []error
	possible := func(peers []protocol.Peer) bool {
		return protocol.HasMajority(config, func(m *pb.Member) bool {
			return slices.Contains(pending, m.Node) || slices.Contains(peers, protocol.Peer{Node: m.Node, Disk: m.Disk})
		})
	}
	for possible(staged) || possible(rejected) {
		var r staging
		select {
		case r = <-results:
		case <-ctx.Done():
			return ctx.Err()
		}
		pending = slices.DeleteFunc(pending, func(node string) bool { return node == r.node })
		switch peer := (protocol.Peer{Node: r.node, Disk: r.staged.GetDisk()}); {
		case r.err != nil:
			failures = append(failures, r.err)
		case r.staged.Verdict == pb.Verdict_VERDICT_NONE:
			if staged = append(staged, peer); protocol.IsQuorum(config, staged) {
				return nil
			}
		default:
			if rejected = append(rejected, peer); protocol.IsQuorum(config, rejected) {
				return &git.Rejection{Verdict: r.staged.Verdict, Reason: r.staged.Reason}
			}
		}
	}
	return unavailable(failures)
}

func sendPack(ctx context.Context, stub bulkpb.BulkClient, first *bulkpb.StageRequest, pack io.ReaderAt) (*bulkpb.Staged, error) {
	stream, err := stub.Stage(ctx)
	if err != nil {
		return nil, err
	}
	if err = stream.Send(first); err == nil {
		send := chunkWriter(func(data []byte) error { return stream.Send(&bulkpb.StageRequest{Data: data}) })
		err = send.copyFrom(io.NewSectionReader(pack, 0, int64(first.Push.GetPack().GetSize())))
	}
	if err != nil && !errors.Is(err, io.EOF) { // EOF means that the node has answered early.
		return nil, err
	}
	return stream.CloseAndRecv()
}

func (s *service) Stage(stream grpc.ClientStreamingServer[bulkpb.StageRequest, bulkpb.Staged]) error {
	ctx := stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	repo := first.At.GetRepo()
	if err := protocol.ValidRepoName(repo); err != nil {
		return err
	}
	if first.Push.GetPack() == nil {
		return errors.New("the push describes no pack")
	}
	_ = s.await(ctx, first.At, stageAwait) // See stageAwait.
	pack := &chunkReader{next: func() ([]byte, error) {
		request, err := stream.Recv()
		return request.GetData(), err
	}}
	err = s.stages.do(ctx, repo, func() error { return stagedBy(pack, s.Store.Stage(ctx, repo, first.Push, pack)) })
	staged := &bulkpb.Staged{Disk: s.Store.Watermark().GetDisk()}
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		staged.Verdict, staged.Reason = rejection.Verdict, rejection.Reason
	} else if err != nil {
		s.report(repo, err)
		return err
	}
	return stream.SendAndClose(staged)
}

// stagedBy returns the outcome of staging. It counts a pack whose edge is missing
// as staged: the replica copies what it lacks before it votes.
func stagedBy(pack *chunkReader, err error) error {
	if _, missing := errors.AsType[*git.Missing](err); missing {
		return nil
	}
	return pack.explain(err)
}
