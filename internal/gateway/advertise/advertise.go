// Package advertise tells clients of a repository's references.
package advertise

import (
	"context"
	"slices"
	"strings"
	"time"

	"quorate/internal/gateway"
	"quorate/internal/gateway/race"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Service lists references. It is safe for concurrent use.
type Service struct {
	repos *gateway.Repos
	turns *race.Turns
}

// New returns a Service for repos. A subject that keeps losing a race waits up to raceWait for a listing.
func New(repos *gateway.Repos, raceWait time.Duration) *Service {
	turns := race.New(raceWait)
	repos.Refs.OnWin = func(repo, pusher string) { turns.Served(race.Racer{Repo: repo, Subject: pusher}) }
	return &Service{repos: repos, turns: turns}
}

func racer(s *gateway.Session) race.Racer { return race.Racer{Repo: s.Repo, Subject: s.Subject} }

// Pushing notes that a session has begun to send a push.
func (svc *Service) Pushing(s *gateway.Session) { svc.turns.Pushing(racer(s)) }

// Pushed notes how a session's push ended.
func (svc *Service) Pushed(s *gateway.Session, updates []*pb.Update, verdict pb.Verdict) {
	switch verdict {
	case pb.Verdict_STALE:
		svc.turns.Lost(racer(s))
	case pb.Verdict_ACCEPTED:
		view := svc.repos.Refs.Peek(s.Repo)
		svc.turns.Won(racer(s), view != nil && slices.ContainsFunc(updates, func(u *pb.Update) bool { return u.Ref == view.Head().Name }))
	}
}

// Advertise opens a conversation with either service.
func (svc *Service) Advertise(s *gateway.Session, service string) error {
	if err := svc.repos.Admit(s); err != nil {
		return err
	}
	switch {
	case service == gateway.ReceivePack:
		return svc.advertisePush(s)
	case !s.V2:
		return svc.advertiseFetch(s)
	}
	format, err := svc.repos.Format(s)
	if err != nil {
		return err
	}
	return s.Answer(offers[format.Size()].commands)
}

// askedToPush returns the references that a pusher has asked for, and may write.
func askedToPush(s *gateway.Session) refs.Selection {
	asked := refs.Select(s.Prefixes)
	if s.Writable != nil {
		names, prefixes := s.Writable.Split()
		asked = asked.Within(refs.Select(prefixes).Union(refs.Names(names...)))
	}
	return asked
}

// toldToPusher returns the references of a push's advertisement.
func toldToPusher(view *refs.View, asked refs.Selection) refs.Selection {
	return view.WithoutTables(Narrowed(view, asked).Without(protocol.HiddenFromPushers(view.State.Meta.Settings)))
}

func (svc *Service) advertisePush(s *gateway.Session) error {
	asked := askedToPush(s)
	view, err := svc.repos.Open(s, asked)
	if err != nil {
		return err
	}
	defer svc.turns.Advertised(racer(s))
	listing := begin(s, gateway.ReceivePack)
	defer listing.Release()
	listing.Offer(offers[view.IDBytes()].push)
	listing.AddRefs(view, toldToPusher(view, asked), refs.Unpeeled)
	if shown(view, s).Has(view.Head().Name) {
		listing.Add(view.Haves())
	}
	return end(s, listing, view)
}

// advertiseFetch tells a reader of every reference, as protocol 0 does.
func (svc *Service) advertiseFetch(s *gateway.Session) error {
	view, err := svc.openForFetch(s, refs.Everything)
	if err != nil {
		return err
	}
	listing, head, capabilities := begin(s, gateway.UploadPack), view.Head(), offers[view.IDBytes()].fetch
	defer listing.Release()
	if !s.Stateful {
		capabilities += " no-done"
	}
	visible := shown(view, s)
	if visible.Has(head.Name) {
		capabilities += " symref=HEAD:" + head.Name
	}
	listing.Offer(capabilities)
	if head.ID != "" && visible.Has(head.Name) {
		listing.Add(string(wire.Append(nil, head.ID, " HEAD\n")))
	}
	listing.AddRefs(view, visible, refs.PeeledPacket)
	return end(s, listing, view)
}

// shown returns the references that a session may be told of. To Git, an admin is a reader unless it is copying the repository.
func shown(view *refs.View, s *gateway.Session) refs.Selection {
	if s.Transfer && s.Operator {
		return view.Seen(refs.FullSight)
	} else if s.Transfer {
		return view.Seen(refs.AdminsSight)
	}
	return view.Seen(refs.ReadersSight)
}

// openForFetch reads the references only after any wait, so that a racer builds on the newest.
func (svc *Service) openForFetch(s *gateway.Session, want refs.Selection) (*refs.View, error) {
	waiting := request.From(s.Ctx).Start(request.Race)
	err := svc.turns.Wait(s.Ctx, racer(s))
	waiting.Stop()
	if err != nil {
		return nil, err
	}
	return svc.repos.Open(s, want)
}

func begin(s *gateway.Session, service string) *refs.Listing {
	listing := refs.NewListing()
	if !s.Stateful {
		listing.Add(string(wire.Append(make([]byte, 0, 64), "# service=", service, "\n")) + wire.FlushPacket)
	}
	return listing
}

// offer is the capabilities of a repository: for a push, for a fetch in protocol 0, and in protocol 2.
type offer struct {
	push, fetch string
	commands    []byte
}

// offers is by the length of an object's id.
var offers = [...]offer{wire.SHA1Bytes: newOffer(wire.SHA1Bytes), wire.SHA256Bytes: newOffer(wire.SHA256Bytes)}

func newOffer(idBytes int) offer {
	common := " object-format=" + wire.FormatName(idBytes) + " agent=" + gateway.Agent
	return offer{wire.PushCapabilities + common, wire.FetchCapabilities + common, wire.AppendCommands(nil, gateway.Agent, idBytes)}
}

func end(s *gateway.Session, listing *refs.Listing, view *refs.View) error {
	if listing.Offering() {
		listing.Add(string(wire.AppendID(nil, "", wire.ZeroID(view.IDBytes()), " capabilities^{}\n")))
	}
	listing.Add(wire.FlushPacket)
	return s.List(listing)
}

// Narrowed returns the references that a pusher who asked for some is told of, which are also the only ones that it may push to.
func Narrowed(view *refs.View, asked refs.Selection) refs.Selection {
	if asked.Has(view.Head().Name) && asked.Has(view.State.Meta.Head) {
		return asked
	}
	return asked.Union(refs.Names(view.Head().Name, view.State.Meta.Head))
}

// ListRefs answers ls-refs.
func (svc *Service) ListRefs(s *gateway.Session, q *wire.Request) error {
	selection := refs.Select(q.Prefixes)
	view, err := svc.openForFetch(s, selection)
	if err == nil {
		err = q.Check(view.IDBytes())
	}
	if err != nil {
		return err
	}
	listing := refs.NewListing()
	defer listing.Release()
	visible := shown(view, s)
	if head := view.Head(); selection.Has("HEAD") && visible.Has(head.Name) && (head.ID != "" || (q.Unborn && q.Symrefs)) {
		listing.Add(string(q.AppendHead(make([]byte, 0, 128), head.ID, head.Name)))
	}
	peel := refs.Unpeeled
	if q.Peel {
		peel = refs.PeeledAttribute
	}
	listing.AddRefs(view, selection.Within(visible), peel)
	listing.Add(wire.FlushPacket)
	return s.List(listing)
}

// Refs implements handlers.Repos.
func (svc *Service) Refs(ctx context.Context, repo, prefix, after string, limit int, sight refs.Sight) (*pb.State, []*pb.Ref, error) {
	_, view, err := svc.repos.Refs.Current(ctx, repo, refs.Select([]string{prefix}))
	if err != nil {
		return nil, nil, err
	}
	var page []*pb.Ref
	visible := view.Seen(sight)
	for ref := range view.From(max(prefix, after+"\x00")) {
		if len(page) == limit || !strings.HasPrefix(ref.Name, prefix) {
			break
		}
		if visible.Has(ref.Name) {
			page = append(page, ref.Raw())
		}
	}
	return view.State, page, nil
}

// Head implements handlers.Repos.
func (svc *Service) Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error) {
	_, view, err := svc.repos.Refs.Current(ctx, repo, nil)
	if err != nil {
		return nil, nil, err
	}
	return view.State, view.Head().Raw(), nil
}
