package gateway

import (
	"context"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// ReadLease is how long after a quorum read a gateway takes it that a repository's readers have lost no right.
// A write that takes one away is answered only after as long, so no client can tell.
//
// It serves what does not change: the object format, and objects that are asked for by id.
// References are never served under it, and nothing is refused under it.
const ReadLease = 500 * time.Millisecond

// EndsLease reports whether an accepted push may take from readers something that they could fetch.
// A deleted or forced reference does not, as its commits stay readable for protocol.ReadersGrace.
// A repository that hides references gives no such grace, so nothing is fetched from it under the lease.
func EndsLease(push *pb.Push) bool {
	switch push.Op {
	case pb.Op_OP_DELETE, pb.Op_OP_PURGE, pb.Op_OP_PRUNE:
		return true
	case pb.Op_OP_NAME:
		return protocol.Renames(push)
	case pb.Op_OP_CONFIGURE:
		settings := push.Meta.GetSettings()
		return push.Replace.GetUnfinished() || settings.GetBlocked() || len(settings.GetHiddenFromFetch()) > 0
	}
	return false
}

// leased returns a nil view unless the session's repository was served to it within the lease.
func (r *Repos) leased(s *Session) (router.Place, *refs.View) {
	place, view := r.Refs.Recent(s.Repo, ReadLease)
	if view == nil || s.Follows || s.CheckServed(view.State) != nil {
		return router.Place{}, nil
	}
	return place, view
}

// fetchUnderLease puts a round of a fetch to one replica, unless one has just answered it. It returns no reading if a quorum must decide.
// The replica may be behind, so its word that it lacks or refuses something counts for nothing.
func (r *Repos) fetchUnderLease(s *Session, read *pb.Read) (router.Place, *pb.Reading) {
	place, view := r.leased(s)
	fetch := read.GetFetch()
	if view == nil || fetch == nil || len(fetch.Deepen.GetExcluded()) > 0 { // Those are references.
		return place, nil
	}
	if len(view.State.Meta.Settings.GetHiddenFromFetch()) > 0 { // There is no grace, so any update may have hidden a commit.
		return place, nil
	}
	reading, err := r.Answers.share(s.Ctx, s.Repo, view, fetch, func(ctx context.Context) (*pb.Reading, error) {
		return r.Cluster.Read(ctx, place, read)
	})
	if err != nil || s.CheckServed(reading.State) != nil || reading.Fetched != nil && wire.Refusal(reading.Fetched) != "" {
		return place, nil
	}
	// Whichever replica sends the rest of the pack must have what this one had.
	if reading.State.Position > place.Position {
		place.Position, place.ID = reading.State.Position, 0
	}
	return place, reading
}
