package gateway

import (
	"context"
	"time"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
)

// Repos finds the present state of repositories. It is safe for concurrent use.
type Repos struct {
	Cluster Cluster
	Refs    *refs.Cache
	// StaleRefs is for router.StaleReads, so that what one replica alone has shown never reaches Refs.
	StaleRefs *refs.Cache
}

// Locate asks a majority of repo's replicas where it stands. One of them may answer next as well.
func (r *Repos) Locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error) {
	return r.Cluster.Locate(ctx, repo, next)
}

// Admit reserves the memory of a session that starts by reading.
func (*Repos) Admit(s *Session) error { return s.Memory.Take(SessionBytes) }

// Open returns the current view of some references for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Open(s *Session, want refs.Selection) (*refs.View, error) {
	if err := s.CheckRights(); err != nil {
		return nil, err
	}
	_, view, err := r.Refs.Current(s.Ctx, s.Repo, want)
	if s.mayReadStale(err) {
		if place, stale, failed := r.StaleRefs.Current(s.Ctx, s.Repo, refs.Everything); failed == nil {
			view, err = stale, s.acceptStale(place, stale.State, err)
		}
	}
	if err == nil {
		err = s.CheckServed(view.State)
	}
	return view, err
}

// MetaLease is how long a gateway goes on telling readers that a repository exists, in which object format, without asking
// the replicas again. A write that ends that is answered only after as long, so no client can tell.
// Safety does not rest on it: references and objects are never served under the lease.
const MetaLease = 500 * time.Millisecond

// EndsLease reports whether an accepted push may stop a repository from being served.
func EndsLease(push *pb.Push) bool {
	return push.Op == pb.Op_OP_DELETE || push.Op == pb.Op_OP_PURGE || push.Op == pb.Op_OP_CONFIGURE && push.Meta.GetSettings().GetBlocked()
}

// Format returns the object format of a repository for a Git client, to whom a missing or blocked one is an error.
func (r *Repos) Format(s *Session) (git.Format, error) {
	state, err := r.state(s)
	return git.Format(state.GetMeta().GetFormat()), err
}

func (r *Repos) state(s *Session) (*pb.State, error) {
	if view := r.Refs.Recent(s.Repo, MetaLease); view != nil && s.CheckServed(view.State) == nil {
		return view.State, nil
	}
	if r.Refs.Peek(s.Repo) != nil { // The question is then shared with other readers.
		view, err := r.Open(s, nil)
		if err != nil {
			return nil, err
		}
		return view.State, nil
	}
	_, reading, err := r.Read(s, &pb.Read{})
	return reading.GetState(), err
}

// Read has a current replica serve read for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Read(s *Session, read *pb.Read) (router.Place, *pb.Reading, error) {
	if err := s.CheckRights(); err != nil {
		return router.Place{}, nil, err
	}
	place, reading, err := locateAndRead(s, r.Cluster, read)
	if s.mayReadStale(err) {
		if alone, stale, failed := locateAndRead(s, router.StaleReads{Cluster: r.Cluster}, read); failed == nil {
			place, reading, err = alone, stale, s.acceptStale(alone, stale.State, err)
		}
	}
	if err == nil {
		err = s.CheckServed(reading.GetState())
	}
	return place, reading, err
}

// locateAndRead returns no reading for a name that was never used.
func locateAndRead(s *Session, cluster refs.Cluster, read *pb.Read) (router.Place, *pb.Reading, error) {
	place, err := cluster.Locate(s.Ctx, s.Repo, read)
	if err != nil || place.Position == 0 {
		return place, nil, err
	}
	reading, err := cluster.Read(s.Ctx, place, read)
	return place, reading, err
}
