package gateway

import (
	"context"
	"errors"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol/pb"
)

// Cluster is a router.Cluster as the gateway's requests use it. Each call needs a place at the gate, and its time counts toward its request's phases.
type Cluster struct {
	router.Cluster
	Gate *admission.Gate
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

// Admit runs locate, the first round trip of a read, once the gate lets it.
func (c Cluster) Admit(ctx context.Context, repo string, locate func() error) error {
	r := request.From(ctx)
	permit, err := c.enter(ctx, r, repo, r.Operation.Continues())
	if err != nil {
		return err
	}
	defer permit.Release()
	defer r.Start(request.Locate).Stop()
	return locate()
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
	permit, err := c.enter(ctx, r, place.Repo, true)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	defer r.Start(request.Read).Stop()
	return c.Cluster.Read(ctx, place, read)
}

// maxRightsChecks bounds how often a write is submitted while the replicas know of a change to its credential that this gateway does not.
const maxRightsChecks = 5

// Submit is Push for a request, whose client must still be waiting, and still have its rights. Only the wait at the gate ends with ctx.
func (c Cluster) Submit(ctx context.Context, from *sender.Sender, repo string, push *pb.Push, pack []byte) router.Answer {
	r := request.From(ctx)
	permit, err := c.enter(ctx, r, repo, true)
	if err != nil {
		return router.Answer{Status: router.Refused, Err: err}
	}
	defer permit.Release()
	for checks := 1; ; checks++ {
		credentials, err := from.Stands()
		if err != nil {
			return router.Answer{Status: router.Refused, Err: err}
		} else if credentials != nil {
			push.Credentials = credentials
		}
		answer := c.commit(r, repo, push, pack)
		// A purge that may have begun keeps that answer. To check its rights again could turn it into a refusal.
		revoked := answer.Status == router.Refused && errors.Is(answer.Err, router.ErrRevoked)
		if !revoked || credentials == nil || checks == maxRightsChecks {
			return answer
		}
		offloop.Run(func() { time.Sleep(RightsHoldFor) }) // An SSH key that has only gained a right then passes.
	}
}

func (c Cluster) commit(r *request.Request, repo string, push *pb.Push, pack []byte) router.Answer {
	commit := r.Start(request.Commit)
	defer commit.Stop()
	push.Trace = telemetry.EncodeSpan(commit.Span())
	answer := c.Push(repo, push, pack)
	if f := answer.Failover; f != (router.Failover{}) {
		r.Add(request.Detect, f.Detect)
		r.Add(request.Elect, f.Elect)
		r.Add(request.Resolve, f.Resolve)
		r.Add(request.Commit, -f.Detect-f.Elect-f.Resolve)
	}
	return answer
}

// enter returns no permit for a request that still has the place that it got at the door.
func (c Cluster) enter(ctx context.Context, r *request.Request, repo string, begun bool) (*admission.Permit, error) {
	if r.TurnedAway {
		return nil, admission.ErrOverloaded
	}
	if r.Ticket != nil && c.Gate.Holds(r.Ticket, repo) {
		return nil, nil //nolint:nilnil // A nil permit can be released.
	}
	begun = begun || r.Ticket != nil || r.Spent(request.Locate) > 0
	call := admission.Call{Repo: repo, Subject: r.Subject, Push: r.Operation.Writes(), Admin: r.Admin, Begun: begun}
	if r.Operation != request.API { // It may follow a feed for days.
		call.Waited = r.Spent(request.Queue)
	}
	defer r.Start(request.Queue).Stop()
	return c.Gate.Enter(ctx, call)
}
