package reads

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os/exec"

	"google.golang.org/grpc"

	"quorate/internal/git/stock"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

// Question is a read that takes long to answer, or whose answer is long.
type Question struct {
	From       Source
	Generation uint64
	// Subject is whose share the work uses.
	Subject string
	// Body is for Service.Answer.
	Body []byte
	// Deleted is pb.Browse.Deleted.
	Deleted bool
}

// Compute brings the answer to a question into answers, and returns a reader of it. An error of
// Service.Answer counts as the replica's failure, so a refusal belongs in the answer.
func (c *Client) Compute(ctx context.Context, q Question, answers *spool.Spool) (*spool.Reader, error) {
	request := &readspb.ComputeRequest{At: q.From.request(), Generation: q.Generation, Subject: q.Subject, Question: q.Body, Deleted: q.Deleted}
	return c.spoolFromAny(ctx, asker{q.From.Repo, q.Subject}, q.From.Nodes, func(a *attempt) (*spool.Reader, error) {
		stream, err := a.stub.Compute(a.ctx, request)
		if err != nil {
			return nil, err
		}
		a.awaitTakeUp(stream)
		r, w := answers.Open(q.From.Repo, spool.Key{})
		a.handOver(stream, w, q.From.Repo, q.Subject)
		return r, nil
	})
}

// Compute answers Client.Compute.
func (s *Service) Compute(request *readspb.ComputeRequest, stream grpc.ServerStreamingServer[streamspb.Chunk]) error {
	if err := s.takeUp(stream, request.At, func(view *store.View) error { return suits(request, view) }); err != nil {
		return err
	}
	r, w := s.packs.Open(request.At.Repo, spool.Key{})
	defer r.Close()
	s.produce(jobFor(request), w, func(ctx context.Context) error { return s.compute(ctx, request, w) })
	return s.send(stream.Context(), request, r, stream.Send)
}

func (s *Service) compute(ctx context.Context, request *readspb.ComputeRequest, w io.Writer) error {
	return s.Views.With(request.At, func(view *store.View) error {
		if err := suits(request, view); err != nil {
			return err
		}
		buffered := bufio.NewWriterSize(w, streams.ChunkBytes)
		err := s.Answer(ctx, view, request.Question, buffered)
		if errors.As(err, new(*exec.ExitError)) && ctx.Err() == nil {
			s.Views.Suspect(request.At.Repo, err)
		}
		if stock.GaveUp(err) {
			s.Views.Log.Warn("Git gave up on a question of the API", "repo", request.At.Repo, "error", err)
			return ErrGitStopped
		}
		if err != nil {
			return err
		}
		return buffered.Flush()
	})
}
