package region

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Admit holds a request that another region has passed on, until this one knows of the term for which it is meant.
// A request only moves on to the primary of a later term, so none goes round in a circle.
func (r *Region) Admit(request *http.Request) error {
	if !r.HasOthers() || strings.HasPrefix(request.URL.Path, link.Path) {
		return nil
	}
	s, term := r.standing.Load(), link.TermOf(request)
	arrived := func(s *standing) bool { return s.Term > term || s.Term == term && s.leads() }
	if arrived(s) {
		return nil
	}
	return offloop.Do(func() error {
		_, err := r.hold(request.Context(), arrived)
		return err
	})
}

// Services returns Git's services for a region, given those of a cluster that is alone.
func (r *Region) Services(alone gateway.Services) gateway.Services {
	return gateway.Services{
		Advertise: func(s *gateway.Session, service string) error {
			if !r.Leads() {
				relay := func(now *standing, s *gateway.Session) error { return r.relayOpening(now, s, service) }
				if served, err := r.intercept(s, service, relay); served {
					return err
				}
			}
			return alone.Advertise(s, service)
		},
		Push:  r.continuing(gateway.ReceivePack, alone.Push, r.relayPush),
		Fetch: r.continuing(gateway.UploadPack, alone.Fetch, r.relayFetch),
		LFSServer: func(s *gateway.Session) (server string, _ error) {
			served, err := r.intercept(s, gateway.UploadPack, func(now *standing, s *gateway.Session) (err error) {
				server, err = r.askLFSServer(now, s)
				return err
			})
			if served {
				return server, err
			}
			return alone.LFSServer(s)
		},
	}
}

// relayer has the primary answer a session's request.
type relayer func(*standing, *gateway.Session) error

func (r *Region) continuing(service string, alone func(*gateway.Session) error, relay relayer) func(*gateway.Session) error {
	return func(s *gateway.Session) error {
		if !r.Leads() {
			if served, err := r.intercept(s, service, relay); served {
				return err
			}
		}
		return alone(s)
	}
}

// intercept calls relay for a request that only the primary can answer. It reports whether the request has been answered, or has failed.
func (r *Region) intercept(session *gateway.Session, service string, relay relayer) (served bool, err error) {
	offloop.Run(func() {
		var s *standing
		if s, err = r.settled(session.Ctx); err == nil && !s.leads() {
			err = r.findHolder(s, session)
		}
		switch {
		case err != nil, s.leads(), !copying.IsShared(session.Repo):
		case service == gateway.ReceivePack || !s.holds(session) || protocol.IsStage(session.Repo):
			served, err = true, relay(s, session)
		default:
			session.Follows = true
		}
	})
	return served || err != nil, err
}

// holds reports whether this region keeps a session's repository. Both its stored and its present name must have one of the prefixes.
func (s *standing) holds(session *gateway.Session) bool {
	return s.members[s.Self].Holds(session.Repo) && s.members[s.Self].Holds(cmp.Or(session.Route.Name, session.Repo))
}

// findHolder has a follower of some prefixes look a name up, unless it has just served it. An alias that it holds may lead
// to a repository that it does not, and by the time a read showed that, the request could no longer be passed on.
func (r *Region) findHolder(s *standing, session *gateway.Session) error {
	if len(s.members[s.Self].Prefixes) == 0 || session.Route.Found || session.Route.Stored != session.Route.Address || session.Names == nil {
		return nil
	}
	if view := r.Transfers.Repos.Refs.Peek(session.Repo); !s.members[s.Self].Holds(session.Repo) || view != nil && protocol.Exists(view.State) {
		return nil
	}
	return session.Reroute(gateway.ErrRenamed)
}

// RowAtPrimary is gateway.Names.AtPrimary. While the link is cut a name means what it did, and a read then fails or is stale as any other.
// During a switch it waits, as this region's own row may be missing, and the client would be told that there is no such repository.
func (r *Region) RowAtPrimary(ctx context.Context, row string) (meta *pb.Meta, asked bool, err error) {
	isOwn := func(s *standing) bool { return s.leads() || s.Phase == "" && r.peers.Failure(s.Primary) != nil }
	if isOwn(r.standing.Load()) {
		return nil, false, nil
	}
	err = offloop.Do(func() error {
		return r.acrossSwitch(ctx, func(s *standing) error {
			if isOwn(s) {
				return nil
			}
			theirs, err := r.copier.Peek(ctx, strings.Clone(row))
			if meta, asked = (&pb.Meta{StorageId: theirs.GetStorageId(), Naming: theirs.GetNaming()}), err == nil; errors.Is(err, link.ErrSwitching) {
				return err
			}
			return nil
		})
	})
	return meta, asked, err
}

// PrepareRead is gateway.Repos.PrepareRead. The region may have stopped being the primary while the request was arriving.
func (r *Region) PrepareRead(session *gateway.Session) error {
	if r.Leads() {
		return nil
	}
	return offloop.Do(func() error {
		for {
			switch s, err := r.settled(session.Ctx); {
			case err != nil, s.leads(), !copying.IsShared(session.Repo):
				return err
			case protocol.IsStage(session.Repo), !s.holds(session):
				return link.ErrSwitching
			default:
				if err = r.catchUpFor(s, session); !errors.Is(err, gateway.ErrRenamed) {
					return err
				} else if err = session.Reroute(err); err != nil { // It gives up after a few.
					return err
				}
			}
		}
	})
}

func (r *Region) catchUpFor(s *standing, session *gateway.Session) error {
	repos := r.Transfers.Repos
	session.Follows = true
	if session.Stale != nil && r.peers.Failure(s.Primary) != nil && repos.AcceptCopy(session, link.ErrCutOff) == nil {
		return nil // It need not wait to hear the same again.
	}
	if err := r.Current(session.Ctx, session.Repo); err != nil {
		if !errors.Is(err, router.ErrNoQuorum) && !errors.Is(err, admission.ErrBusy) && session.Ctx.Err() == nil {
			err = fmt.Errorf("%w: this follower cannot catch up with its primary region: %s", router.ErrNoQuorum, err.Error())
		}
		return repos.AcceptCopy(session, err)
	}
	return session.Reauthorize(session)
}
