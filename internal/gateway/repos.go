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

// Open returns the current view of some references for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Open(s *Session, want refs.Selection) (*refs.View, error) {
	_, view, err := r.Refs.Current(s.Ctx, s.Repo, want)
	if err == nil {
		err = s.CheckServed(view.State)
	}
	return view, err
}

// State returns a repository's current state for a Git client, and reads no references.
func (r *Repos) State(s *Session) (*pb.State, error) {
	if r.Refs.Peek(s.Repo) != nil { // The question is then shared with other readers.
		view, err := r.Open(s, nil)
		if err != nil {
			return nil, err
		}
		return view.State, nil
	}
	state, _, err := router.Current(s.Ctx, r.Cluster, s.Repo)
	if err == nil {
		err = s.CheckServed(state)
	}
	return state, err
}

// Read has a current replica serve read for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Read(s *Session, read *pb.Read) (router.Place, *pb.Reading, error) {
	place, err := r.Cluster.Locate(s.Ctx, s.Repo, read)
	if err != nil {
		return place, nil, err
	}
	if place.Position == 0 {
		return place, nil, ErrNoRepository
	}
	reading, err := r.Cluster.Read(s.Ctx, place, read)
	if err == nil {
		err = s.CheckServed(reading.State)
	}
	return place, reading, err
}
