package copier

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"quorate/internal/base/jobs"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier/copierpb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

var (
	copiedBytes = promauto.NewCounter(streams.Metric("copied_bytes_total", "Bytes sent to repair peers."))
	_           = streams.Typed(replica.ErrNoPack)
)

// Service is the side of a copy that gives. Peers is the side that takes.
type Service struct {
	copierpb.UnimplementedSourceServer
	Views *views.Opener
	Jobs  *jobs.Scheduler
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { copierpb.RegisterSourceServer(r, s) }

// CopyPack sends a staged pack.
func (s *Service) CopyPack(request *copierpb.CopyRequest, stream grpc.ServerStreamingServer[streamspb.Chunk]) error {
	if err := protocol.ValidStoredName(request.Repo); err != nil {
		return err
	}
	pack, err := s.Views.Store.Staged(stream.Context(), request.Repo, request.Pack)
	if err != nil {
		return err
	}
	defer pack.Close()
	if _, err := io.CopyN(io.Discard, pack, int64(request.Offset)); err != nil {
		return err
	}
	// It is no job, as a push is waiting for it.
	return chunksAt(request.Offset, stream.Send).CopyFrom(pack)
}

// Snapshot does not wait for the replica to be current: a published state is true, however old.
func (s *Service) Snapshot(at *streamspb.At, stream grpc.ServerStreamingServer[pb.Snapshot]) error {
	return s.Jobs.Run(stream.Context(), repairOf(at.Repo), func(ctx context.Context) error {
		return s.snapshot(at, func(part *pb.Snapshot) error {
			copiedBytes.Add(float64(part.SizeVT()))
			return cmp.Or(stream.Send(part), jobs.Yield(ctx))
		})
	})
}

func (s *Service) snapshot(at *streamspb.At, send func(*pb.Snapshot) error) error {
	return s.Views.With(at, func(view *store.View) error {
		snapshot, err := views.Snapshot(view)
		if err != nil {
			return err
		}
		// The state comes first too, so that a replica with a full disk knows at once whether the snapshot brings a purge.
		if err := send(&pb.Snapshot{State: snapshot.State}); err != nil {
			return err
		}
		if err := view.History(at.Min, func(page []*pb.Entry) error { return send(&pb.Snapshot{Entries: page}) }); err != nil {
			return err
		}
		if err := sendRewinds(view, send); err != nil {
			return err
		}
		if snapshot.KeysFrom, err = view.KeysFrom(); err != nil { // Read last, so that it covers a trim meanwhile.
			return err
		}
		return sendSnapshot(snapshot, send)
	})
}

// Earlier sends the beginning that another replica's history lacks.
func (s *Service) Earlier(_ context.Context, at *streamspb.At) (*pb.Snapshot, error) {
	page := &pb.Snapshot{}
	err := s.Views.With(&streamspb.At{Repo: at.Repo}, func(view *store.View) (err error) {
		if page.Entries, err = view.Earlier(at.Min); err == nil {
			page.KeysFrom, err = view.KeysFrom()
		}
		return err
	})
	copiedBytes.Add(float64(page.SizeVT()))
	return page, err
}

// Objects sends one pack. A small one is no job, as a push may be waiting for it.
func (s *Service) Objects(request *copierpb.ObjectsRequest, stream grpc.ServerStreamingServer[streamspb.Chunk]) error {
	var small []byte
	err := s.withObjects(stream.Context(), request, func(view *store.View, wants, haves [][]byte) error {
		fetched, err := view.FetchWhole(&pb.Fetch{Wants: wants, Haves: haves, Done: true, Thin: true}, request.Step)
		small = fetched.GetPack()
		return err
	})
	if large := errors.Is(err, git.ErrLarge); err == nil || large && request.Step {
		_, err = chunksAt(0, stream.Send).Write(small)
		return err
	} else if !large {
		return err
	}
	return s.Jobs.Run(stream.Context(), s.walkFor(request.Repo), func(ctx context.Context) error {
		return s.withObjects(ctx, request, func(view *store.View, wants, haves [][]byte) error {
			w := bufio.NewWriterSize(chunksAt(0, stream.Send), streams.ChunkBytes)
			if err := view.WritePack(ctx, w, wants, haves); err != nil {
				return err
			}
			return w.Flush()
		})
	})
}

func repairOf(repo string) jobs.Spec { return jobs.Spec{Class: jobs.Repair, Repo: repo} }

func (s *Service) walkFor(repo string) jobs.Spec { return s.Views.Store.WalkJob(jobs.Repair, repo) }

// chunksAt returns a writer of data that starts at offset.
func chunksAt(offset uint64, send func(*streamspb.Chunk) error) streams.ChunkWriter {
	return func(data []byte) error {
		copiedBytes.Add(float64(len(data)))
		chunk := &streamspb.Chunk{Data: data, Offset: offset}
		offset += uint64(len(data))
		return send(chunk)
	}
}

// withObjects calls use with those of the request's ids that are here, if any want is.
func (s *Service) withObjects(ctx context.Context, request *copierpb.ObjectsRequest, use func(view *store.View, wants, haves [][]byte) error) error {
	return s.Views.With(&streamspb.At{Repo: request.Repo}, func(published *store.View) error {
		view, found := published.OnStorage(request.StorageId)
		if !found {
			return fmt.Errorf("the replica does not have storage id %d", request.StorageId)
		}
		meta := view.Row().State.Meta
		wants, err1 := s.Views.Store.Holds(request.Repo, meta.StorageId, meta.Format, request.Wants)
		haves, err2 := s.Views.Store.Holds(request.Repo, meta.StorageId, meta.Format, request.Haves)
		err := errors.Join(err1, err2)
		if err == nil && len(wants) < len(request.Wants) {
			err = s.Views.HoldsTips(request.Repo, view, request.Wants)
		}
		if err != nil || len(wants) == 0 {
			return err
		}
		err = use(view, wants, haves)
		if err != nil && ctx.Err() == nil && !errors.Is(err, git.ErrLarge) {
			s.Views.Suspect(request.Repo, err)
		}
		return err
	})
}
