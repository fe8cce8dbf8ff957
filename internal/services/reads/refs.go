package reads

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

const refsPerPart = 2048

// Refs returns a repository's state with all its references, in order.
func (c *Client) Refs(ctx context.Context, from Source) (state *pb.State, refs []*pb.Ref, err error) {
	err = c.fromAny(ctx, asker{repo: from.Repo}, from.Nodes, func(a *attempt) error {
		stream, err := a.stub.Refs(a.ctx, from.request())
		if err != nil {
			return err
		}
		a.awaitTakeUp(stream)
		refs = nil
		return streams.Each(stream.Recv, func(part *pb.Snapshot) error {
			state, refs = part.State, append(refs, part.Refs...)
			return nil
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return state, refs, nil
}

// Refs answers Client.Refs.
func (s *Service) Refs(at *streamspb.At, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	var snapshot *pb.Snapshot
	if err := s.takeUp(stream, at, func(view *store.View) (err error) {
		snapshot, err = views.Snapshot(view)
		return err
	}); err != nil {
		return err
	}
	for part := range slices.Chunk(snapshot.Refs, refsPerPart) {
		if err := stream.Send(&pb.Snapshot{Refs: part}); err != nil {
			return err
		}
	}
	return stream.Send(&pb.Snapshot{State: snapshot.State})
}
