package staging

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
)

// stageAwait is short, as a replica that is behind can still keep the pack and check it later.
const stageAwait = time.Second

// Service is a node's side of staging.
type Service struct {
	stagingpb.UnimplementedStagingServer
	Views *views.Opener
	Jobs  *jobs.Scheduler
}

// Register implements streams.Service.
func (s *Service) Register(r grpc.ServiceRegistrar) { stagingpb.RegisterStagingServer(r, s) }

// Stage checks a pack and keeps it.
func (s *Service) Stage(stream grpc.ClientStreamingServer[stagingpb.StageRequest, stagingpb.Staged]) error {
	ctx := stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	repo := first.At.GetRepo()
	if err := protocol.ValidStoredName(repo); err != nil {
		return err
	}
	if first.Push.GetPack() == nil {
		return errors.New("the push describes no pack")
	}
	_ = s.Views.Await(ctx, first.At, stageAwait) // See stageAwait.
	pack := streams.ReadChunks(nil, stream.Recv)
	err = s.Jobs.Run(ctx, jobs.Spec{Class: jobs.Staging, Repo: repo, Subject: first.Push.Pusher}, func(ctx context.Context) error {
		return Outcome(pack, s.Views.Store.Stage(ctx, repo, first.Push, pack))
	})
	staged := &stagingpb.Staged{Disk: s.Views.Store.Watermark().GetDisk()}
	if err == nil {
		staged.StoredBytes, err = s.Views.Store.StagedBytes(ctx, repo, first.Push.Pack)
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
