package staging

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/base/admission"
	"quorate/internal/base/jobs"
	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
)

const (
	// stageAwait is short, as a replica that is behind can still keep the pack and check it later.
	stageAwait = time.Second
	// uploadBytes is the most that a slow pusher holds of a node: the check of its pack, and its stream's window.
	uploadBytes = 14<<20 + int64(streams.Wide)
)

// Service is a node's side of staging.
type Service struct {
	stagingpb.UnimplementedStagingServer
	Views *views.Opener
	Jobs  *jobs.Scheduler

	uploads *admission.Budget
}

// NewService returns a service.
func NewService(v *views.Opener, scheduler *jobs.Scheduler) *Service {
	limit := max(memory.SlowClients.Bytes(), admission.LimitToFit(uploadBytes))
	return &Service{Views: v, Jobs: scheduler, uploads: streams.NewBudget("uploads", limit)}
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { stagingpb.RegisterStagingServer(r, s) }

type packStream = grpc.ClientStreamingServer[stagingpb.StageRequest, stagingpb.Staged]

// Stage checks a pack and keeps it.
func (s *Service) Stage(stream packStream) error {
	first, err := receiveFirst(stream)
	if err != nil {
		return err
	}
	if first.Push.Pack == nil {
		return errors.New("the push describes no pack")
	}
	_ = s.Views.Await(stream.Context(), first.At, stageAwait) // See stageAwait.
	pack := streams.ReadChunks(nil, receiver(stream))
	err = s.runJob(stream, first, func(ctx context.Context) error {
		return Outcome(pack, s.Views.Store.Stage(ctx, first.At.Repo, first.Push, pack))
	})
	return s.answer(stream, first.At.Repo, first.Push.Pack, err)
}

// Upload answers Client.Upload.
func (s *Service) Upload(stream packStream) error {
	first, err := receiveFirst(stream)
	if err != nil {
		return err
	}
	held := s.uploads.For(first.At.Repo)
	defer held.Release()
	if err := held.Take(uploadBytes); err != nil {
		return err
	}
	var last *stagingpb.StageRequest
	receive := receiver(stream)
	pack := streams.ReadChunks(nil, func() (*stagingpb.StageRequest, error) {
		request, err := receive()
		if err == nil && request.Push != nil {
			last, err = request, io.EOF
		}
		return request, err
	})
	err = s.runJob(stream, first, func(ctx context.Context) error {
		jobs.Unreserve(ctx) // The pusher may take any time, and packs that are whole must not wait for that.
		return Outcome(pack, s.Views.Store.Upload(ctx, first.At.Repo, first.Push.Rules, pack, func() *pb.Push {
			if last != nil {
				_ = s.Views.Await(ctx, last.At, stageAwait) // See stageAwait.
			}
			return last.GetPush()
		}))
	})
	return s.answer(stream, first.At.Repo, last.GetPush().GetPack(), err)
}

func receiveFirst(stream packStream) (*stagingpb.StageRequest, error) {
	first, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if first.Push == nil {
		return nil, errors.New("the request has no push")
	}
	return first, protocol.ValidStoredName(first.At.GetRepo())
}

// receiver returns a Recv that uses one request over and over. A new one for each chunk would keep the collector running.
func receiver(stream packStream) func() (*stagingpb.StageRequest, error) {
	request := new(stagingpb.StageRequest)
	return func() (*stagingpb.StageRequest, error) {
		request.Data = request.Data[:0]
		return request, stream.RecvMsg(request)
	}
}

// runJob invites the pack, by the stream's header, once its job has started. The job's memory covers the stream's window,
// which a gateway that sent at once would fill for every push that waits.
func (s *Service) runJob(stream packStream, first *stagingpb.StageRequest, work func(context.Context) error) error {
	spec := jobs.Spec{Class: jobs.Staging, Repo: first.At.Repo, Subject: first.Push.Pusher}
	return s.Jobs.Run(stream.Context(), spec, func(ctx context.Context) error {
		if err := stream.SendHeader(metadata.MD{}); err != nil {
			return err
		}
		return work(ctx)
	})
}

// answer says how the staging of a pack has ended.
func (s *Service) answer(stream packStream, repo string, pack *pb.Pack, err error) error {
	staged := &stagingpb.Staged{Disk: s.Views.Store.Watermark().GetDisk()}
	if err == nil {
		staged.StoredBytes, err = s.Views.Store.StagedBytes(stream.Context(), repo, pack)
	}
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		staged.Verdict, staged.Reason = rejection.Verdict, rejection.Reason
	} else if err != nil {
		s.Views.Report(repo, err)
		return err
	}
	return stream.SendAndClose(staged)
}

// Outcome returns the outcome of staging. It counts a pack whose edge is missing
// as staged: the replica copies what it lacks before it votes.
func Outcome(pack *streams.ChunkReader, err error) error {
	if _, missing := errors.AsType[*git.Missing](err); missing {
		return nil
	}
	return pack.Explain(err)
}
