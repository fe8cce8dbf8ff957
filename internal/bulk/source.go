package bulk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/store"
)

// This file is the side of a copy that gives. Peers.go is the side that takes.

func (s *service) CopyPack(request *bulkpb.CopyRequest, stream grpc.ServerStreamingServer[bulkpb.Chunk]) error {
	if err := protocol.ValidRepoName(request.Repo); err != nil {
		return err
	}
	pack, err := s.Store.Staged(stream.Context(), request.Repo, request.Pack)
	if err != nil {
		return err
	}
	defer pack.Close()
	if _, err := io.CopyN(io.Discard, pack, int64(request.Offset)); err != nil {
		return err
	}
	return s.budget.pace(stream, request.Offset).copyFrom(pack)
}

// Snapshot does not wait for the replica to be current: a published state is true, however old.
func (s *service) Snapshot(at *bulkpb.ReadRequest, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	send := func(part *pb.Snapshot) error {
		if err := s.budget.spend(stream.Context(), part.SizeVT()); err != nil {
			return err
		}
		return stream.Send(part)
	}
	return s.with(at, func(view *store.View) error {
		snapshot, err := soundSnapshot(view)
		if err != nil {
			return err
		}
		if err := view.History(at.Min, func(page []*pb.Entry) error { return send(&pb.Snapshot{Entries: page}) }); err != nil {
			return err
		}
		return sendSnapshot(snapshot, send)
	})
}

func (s *service) Objects(request *bulkpb.ObjectsRequest, stream grpc.ServerStreamingServer[bulkpb.Chunk]) error {
	ctx := stream.Context()
	return s.budget.do(ctx, request.Repo, func() error {
		return s.lend(ctx, request, func(view *store.View, wants, haves [][]byte) error {
			w := bufio.NewWriterSize(s.budget.pace(stream, 0), chunkBytes)
			if err := view.WritePack(ctx, w, wants, haves); err != nil {
				return err
			}
			return w.Flush()
		})
	})
}

// lend calls use with those of the request's ids that are here, if any want is.
func (s *service) lend(ctx context.Context, request *bulkpb.ObjectsRequest, use func(view *store.View, wants, haves [][]byte) error) error {
	return s.with(&bulkpb.ReadRequest{Repo: request.Repo}, func(view *store.View) error {
		meta := view.Row().GetState().GetMeta()
		if meta.GetStorageId() != request.StorageId || request.StorageId == 0 {
			return fmt.Errorf("the replica does not have shelf %d", request.StorageId)
		}
		wants, err1 := held(s.Store, request.Repo, meta.StorageId, meta.Format, request.Wants)
		haves, err2 := held(s.Store, request.Repo, meta.StorageId, meta.Format, request.Haves)
		err := errors.Join(err1, err2)
		if err == nil && len(wants) < len(request.Wants) {
			err = s.holdsTips(request.Repo, view, request.Wants)
		}
		if err != nil || len(wants) == 0 {
			return err
		}
		if err = use(view, wants, haves); err != nil && ctx.Err() == nil && !errors.Is(err, git.ErrLarge) {
			s.suspect(request.Repo, err)
		}
		return err
	})
}
