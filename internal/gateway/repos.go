package gateway

import (
	"context"
	"errors"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Repos finds the present state of repositories. It is safe for concurrent use.
type Repos struct {
	Cluster Cluster
	Refs    *refs.Cache
	// StaleRefs is for router.StaleReads, so that what one replica alone has shown never reaches Refs.
	StaleRefs *refs.Cache
	Answers   *Answers
	// ConfigOf returns the configuration of a repository's group.
	ConfigOf  func(repo string) *pb.Config
	AwaitCopy AwaitCopy
	// PrepareRead, unless nil, has a follower catch up with its primary, for the session's repository and for rights.
	PrepareRead func(*Session) error
}

// Locate asks a majority of repo's replicas where it stands. One of them may answer next as well.
func (r *Repos) Locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error) {
	return r.Cluster.Locate(ctx, repo, next)
}

// Exists reports whether the cluster has a repository other than the session's. For a stale read, any replica's word will do.
func (r *Repos) Exists(s *Session, repo string) (bool, error) {
	var state *pb.State
	err := router.ErrNoQuorum
	if s.Stale == nil || r.Cluster.Reachable(repo) {
		state, _, err = router.Current(s.Ctx, r.Cluster, repo)
	}
	if s.mayReadStale(err) {
		_, view, failed := r.StaleRefs.Current(s.Ctx, repo, refs.Everything) // It also fails for a name that was never used.
		return failed == nil && protocol.Exists(view.State), nil
	}
	return protocol.Exists(state) || protocol.IsAlias(state.GetMeta()), err
}

// Admit reserves the memory of a session that starts by reading.
func (*Repos) Admit(s *Session) error { return s.Memory.Take(SessionBytes) }

// ready comes before each read, and so after all that the client has sent for it, however long the client took.
func (r *Repos) ready(s *Session) error {
	if r.PrepareRead != nil {
		if err := r.PrepareRead(s); err != nil {
			return err
		}
	}
	return s.CheckRights()
}

// Open returns the current view of some references for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Open(s *Session, want refs.Selection) (*refs.View, error) {
	if err := r.ready(s); err != nil {
		return nil, err
	}
	_, view, err := r.Refs.Current(s.Ctx, s.Repo, want)
	if s.mayReadStale(err) {
		if place, stale, failed := r.StaleRefs.Current(s.Ctx, s.Repo, refs.Everything); failed == nil {
			view, err = stale, s.acceptStale(r.ConfigOf(s.Repo), place, stale.State, r.Refs.Peek(s.Repo), err)
		}
	}
	if err == nil {
		err = s.CheckServed(view.State)
	}
	if r.mayRepeat(s, &err) {
		return r.Open(s, want)
	}
	return view, err
}

// mayRepeat reports whether a read that has failed is worth making again. Otherwise it may give a better error.
func (r *Repos) mayRepeat(s *Session, err *error) bool {
	if errors.Is(*err, ErrRenamed) {
		*err = s.Reroute(*err)
		return *err == nil
	}
	return r.AwaitCopy.Ends(s.Ctx, s.Repo, *err)
}

// Format returns the object format of a repository for a Git client, to whom a missing or blocked one is an error.
// A name that is purged and made again may change its format, so one replica's word will not do.
func (r *Repos) Format(s *Session) (git.Format, error) {
	if _, view := r.leased(s); view != nil {
		// Even under the lease it passes the gate, as this is where a command can be refused before it has cost anything.
		return git.Format(view.State.Meta.Format), r.Cluster.Admit(s.Ctx, s.Repo, func() error { return nil })
	}
	_, reading, err := r.Read(s, &pb.Read{})
	return git.Format(reading.GetState().GetMeta().GetFormat()), err
}

// Read has a current replica serve read for a Git client, to whom a missing or blocked repository is an error.
func (r *Repos) Read(s *Session, read *pb.Read) (router.Place, *pb.Reading, error) {
	if err := r.ready(s); err != nil {
		return router.Place{}, nil, err
	}
	switch place, reading := r.fetchUnderLease(s, read); {
	case reading.GetLarge(): // It would be so again. The stream that serves it needs a current place.
		read = &pb.Read{}
	case reading.GetFetched() != nil:
		return place, reading, nil
	}
	place, reading, err := locateAndRead(s, r.Cluster, read)
	if s.mayReadStale(err) {
		if alone, stale, failed := locateAndRead(s, router.StaleReads{Cluster: r.Cluster}, read); failed == nil {
			place, reading, err = alone, stale, s.acceptStale(r.ConfigOf(s.Repo), alone, stale.State, r.Refs.Peek(s.Repo), err)
		}
	}
	if err == nil {
		err = s.CheckServed(reading.GetState())
	}
	if r.mayRepeat(s, &err) {
		return r.Read(s, read)
	}
	return place, reading, err
}

// locateAndRead returns no reading for a name that was never used.
func locateAndRead(s *Session, cluster refs.Cluster, read *pb.Read) (router.Place, *pb.Reading, error) {
	place, err := cluster.Locate(s.Ctx, s.Repo, read)
	if err != nil || place.Position == 0 {
		return place, nil, err
	}
	if place.Answers(read) { // That spares it the gate and the router.
		return place, place.Early.Reading, nil
	}
	reading, err := cluster.Read(s.Ctx, place, read)
	return place, reading, err
}
