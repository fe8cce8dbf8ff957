package gateway

import (
	"context"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
)

// Repos finds the present state of repositories. It is safe for concurrent use.
type Repos struct {
	Cluster Cluster
	Refs    *refs.Cache
}

// Locate asks a majority of repo's replicas where it stands. One of them may answer next as well.
func (r *Repos) Locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error) {
	return r.Cluster.Locate(ctx, repo, next)
}

// Admit reserves the memory of a session that starts by reading.
func (*Repos) Admit(s *Session) error { return s.Memory.Take(SessionBytes) }

// Current returns a view that includes every push acknowledged before the call.
func (r *Repos) Current(ctx context.Context, repo string) (router.Place, *refs.View, error) {
	place, err := r.Locate(ctx, repo, r.Refs.NextRead(repo))
	if err != nil {
		return place, nil, err
	}
	view, err := r.Refs.At(ctx, place)
	return place, view, err
}

// Open is Current for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Open(s *Session) (router.Place, *refs.View, error) {
	place, view, err := r.Current(s.Ctx, s.Repo)
	if err == nil {
		err = s.CheckServed(view.State)
	}
	return place, view, err
}
