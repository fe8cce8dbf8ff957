package gateway

import (
	"context"

	"quorate/internal/admission"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
	"quorate/internal/telemetry"
)

// Cluster is a router.Cluster as the gateway's requests use it. Each call waits
// for a turn of the gateway's queue, and its time counts toward its request's phases.
type Cluster struct {
	router.Cluster
	Queue *admission.Queue
	// Reachable reports whether a majority of a repository's nodes seem to be up.
	Reachable func(repo string) bool
}

// Locate implements router.Cluster.
func (c Cluster) Locate(ctx context.Context, repo string, next *pb.Read) (place router.Place, err error) {
	err = c.Admit(ctx, repo, func() (err error) {
		place, err = c.Cluster.Locate(ctx, repo, next)
		return err
	})
	return place, err
}

// Admit runs locate, the first round trip of a read, in a turn. This is where an overload is held back.
func (c Cluster) Admit(ctx context.Context, repo string, locate func() error) error {
	r := request.From(ctx)
	turn, err := c.acquire(ctx, r, admission.Work{Class: admission.Read, Repo: repo, Begun: r.Operation.Continues()})
	if err != nil {
		return err
	}
	defer turn.Release()
	defer r.Start(request.Locate).Stop()
	if err := locate(); err != nil {
		return err
	}
	turn.Observe()
	return nil
}

// Admitted is a Cluster for a caller that puts each Locate inside Admit itself.
type Admitted struct{ Cluster }

// Locate implements router.Cluster.
func (a Admitted) Locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error) {
	return a.Cluster.Cluster.Locate(ctx, repo, next)
}

// Read implements router.Cluster.
func (c Cluster) Read(ctx context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	r := request.From(ctx)
	turn, err := c.acquire(ctx, r, admission.Work{Class: admission.Read, Repo: place.Repo, Begun: true})
	if err != nil {
		return nil, err
	}
	defer turn.Release()
	defer r.Start(request.Read).Stop()
	return c.Cluster.Read(ctx, place, read)
}

// Submit is Push for a request. Only the wait for its turn ends with ctx.
func (c Cluster) Submit(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer {
	r := request.From(ctx)
	turn, err := c.acquire(ctx, r, admission.Work{Class: admission.Push, Repo: repo})
	if err != nil {
		return router.Answer{Status: router.Refused, Err: err}
	}
	defer turn.Release()
	commit := r.Start(request.Commit)
	defer commit.Stop()
	push.Trace = telemetry.EncodeSpan(commit.Span())
	answer := c.Push(repo, push, pack)
	if answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED && protocol.IsInline(push.Pack) {
		turn.Observe()
	}
	return answer
}

func (c Cluster) acquire(ctx context.Context, r *request.Request, work admission.Work) (*admission.Turn, error) {
	work.Subject = r.Subject
	defer r.Start(request.Queue).Stop()
	turn, err := c.Queue.Acquire(ctx, work)
	if err == nil && !c.Reachable(work.Repo) {
		turn.Release() // The call will wait for a quorum, which costs the cluster nothing.
	}
	return turn, err
}
