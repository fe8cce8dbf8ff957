// Package advertise tells clients of a repository's references.
package advertise

import (
	"context"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/storm"
	"quorate/internal/git/wire"
)

// Service lists references. It is safe for concurrent use.
type Service struct {
	repos   *gateway.Repos
	retries *storm.Retries
}

// New returns a Service for repos.
func New(repos *gateway.Repos) *Service { return &Service{repos: repos, retries: storm.NewRetries()} }

// Lost notes that a session's push has lost a race.
func (svc *Service) Lost(s *gateway.Session) {
	if len(s.Prefixes) > 0 {
		svc.retries.Lost(race(s))
	}
}

// Advertise opens a conversation with either service.
func (svc *Service) Advertise(s *gateway.Session, service string) error {
	if err := svc.repos.Admit(s); err != nil {
		return err
	}
	if service == gateway.ReceivePack && len(s.Prefixes) == 0 {
		done, err := svc.repos.Refs.Pace(s.Ctx, s.Repo)
		if err != nil {
			return err
		}
		defer done()
	} else if service == gateway.ReceivePack {
		if err := svc.retries.Admit(s.Ctx, race(s)); err != nil {
			return err
		}
	}
	place, view, err := svc.repos.Open(s)
	if err != nil {
		return err
	}
	if s.V2 && service == gateway.UploadPack {
		return s.Answer(wire.AppendCommands(make([]byte, 0, 256), gateway.Agent, view.IDBytes()))
	}
	var listing refs.Listing
	if !s.Stateful {
		listing.Add(string(wire.Append(make([]byte, 0, 64), "# service=", service, "\n")) + wire.FlushPacket)
	}
	common := " object-format=" + wire.FormatName(view.IDBytes()) + " agent=" + gateway.Agent
	if service == gateway.ReceivePack {
		listing.Offer(wire.PushCapabilities + common)
		listing.AddRefs(view, Narrowed(view, s.Prefixes).Without(view.State.Meta.Settings.GetHidden()), nil)
		listing.Add(svc.repos.Refs.Haves(place, view))
	} else {
		addFetchable(&listing, view, s.Stateful, wire.FetchCapabilities+common)
	}
	if listing.Offering() {
		listing.Add(string(wire.AppendID(nil, "", wire.ZeroID(view.IDBytes()), " capabilities^{}\n")))
	}
	listing.Add(wire.FlushPacket)
	return s.List(&listing)
}

// race is for a session that has prefixes.
func race(s *gateway.Session) storm.Race { return storm.Race{Repo: s.Repo, Prefix: s.Prefixes[0]} }

// Narrowed returns the references that a pusher asked to be told of, which are also the ones that it may push to.
func Narrowed(view *refs.View, prefixes []string) refs.Selection {
	return refs.Select(prefixes, view.Head().Name, view.State.Meta.Head)
}

// addFetchable adds what a reader is told in protocol 0.
func addFetchable(listing *refs.Listing, view *refs.View, stateful bool, capabilities string) {
	if !stateful {
		capabilities += " no-done"
	}
	head := view.Head()
	listing.Offer(capabilities + " symref=HEAD:" + head.Name)
	if head.ID != "" {
		listing.Add(string(wire.Append(nil, head.ID, " HEAD\n")))
	}
	listing.AddRefs(view, refs.Select(nil), func(dst []byte, tag refs.Ref) []byte {
		return wire.Append(wire.Append(dst, tag.ID, " ", tag.Name, "\n"), tag.Peeled, " ", tag.Name, "^{}\n")
	})
}

// ListRefs answers ls-refs.
func (svc *Service) ListRefs(s *gateway.Session, q *wire.Request) error {
	_, view, err := svc.repos.Open(s)
	if err == nil {
		err = q.Check(view.IDBytes())
	}
	if err != nil {
		return err
	}
	var listing refs.Listing
	selection := refs.Select(q.Prefixes)
	if head := view.Head(); selection.Has("HEAD") && (head.ID != "" || (q.Unborn && q.Symrefs)) {
		listing.Add(string(q.AppendHead(make([]byte, 0, 128), head.ID, head.Name)))
	}
	var peel func([]byte, refs.Ref) []byte
	if q.Peel {
		peel = func(dst []byte, tag refs.Ref) []byte {
			return wire.Append(dst, tag.ID, " ", tag.Name, " peeled:", tag.Peeled, "\n")
		}
	}
	listing.AddRefs(view, selection, peel)
	listing.Add(wire.FlushPacket)
	return s.List(&listing)
}

// Refs implements handlers.Repos.
func (svc *Service) Refs(ctx context.Context, repo, prefix, after string, limit int) (*pb.State, []*pb.Ref, error) {
	_, view, err := svc.repos.Current(ctx, repo)
	if err != nil {
		return nil, nil, err
	}
	var page []*pb.Ref
	for ref := range view.From(max(prefix, after+"\x00")) {
		if len(page) == limit || !strings.HasPrefix(ref.Name, prefix) {
			break
		}
		page = append(page, ref.Raw())
	}
	return view.State, page, nil
}
