package gateway

import (
	"context"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/storm"
	"quorate/internal/git/wire"
)

const agent = "quorate"

// advertise opens a conversation with either service.
func (g *Gateway) advertise(s *session, service string) error {
	if err := g.begin(s); err != nil {
		return err
	}
	if service == receivePack && len(s.prefixes) == 0 {
		done, err := g.refs.Pace(s.ctx, s.repo)
		if err != nil {
			return err
		}
		defer done()
	} else if service == receivePack {
		if err := g.retries.Admit(s.ctx, s.race()); err != nil {
			return err
		}
	}
	place, view, err := g.open(s)
	if err != nil {
		return err
	}
	if s.v2 && service == uploadPack {
		return s.answer(wire.AppendCommands(make([]byte, 0, 256), agent, view.IDBytes()))
	}
	var listing refs.Listing
	if !s.stateful {
		listing.Add(string(wire.Append(make([]byte, 0, 64), "# service=", service, "\n")) + wire.FlushPacket)
	}
	common := " object-format=" + wire.FormatName(view.IDBytes()) + " agent=" + agent
	if service == receivePack {
		listing.Offer(wire.PushCapabilities + common)
		listing.AddRefs(view, narrowed(view, s.prefixes).Without(view.State.Meta.Settings.GetHidden()), nil)
		listing.Add(g.refs.Haves(place, view))
	} else {
		addFetchable(&listing, view, s.stateful, wire.FetchCapabilities+common)
	}
	if listing.Offering() {
		listing.Add(string(wire.AppendID(nil, "", wire.ZeroID(view.IDBytes()), " capabilities^{}\n")))
	}
	listing.Add(wire.FlushPacket)
	return s.list(&listing)
}

// race is for a session that has prefixes.
func (s *session) race() storm.Race { return storm.Race{Repo: s.repo, Prefix: s.prefixes[0]} }

// narrowed returns the references that a pusher asked to be told of, which are also the ones that it may push to.
func narrowed(view *refs.View, prefixes []string) refs.Selection {
	return refs.Select(prefixes, view.Head().Name, view.State.Meta.Head)
}

// parsePrefixes reads the lists with which a pusher narrows its advertisement.
func parsePrefixes(lists ...string) (prefixes []string, err error) {
	for _, list := range lists {
		for prefix := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' }) {
			if !strings.HasPrefix(prefix, "refs/") {
				return nil, wire.Error("each prefix of a narrow advertisement must start with refs/")
			}
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, nil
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

// listRefs answers ls-refs.
func (g *Gateway) listRefs(s *session, q *wire.Request) error {
	_, view, err := g.open(s)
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
	return s.list(&listing)
}

// Refs implements handlers.Repos.
func (g *Gateway) Refs(ctx context.Context, repo, prefix, after string, limit int) (*pb.State, []*pb.Ref, error) {
	_, view, err := g.current(ctx, repo)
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
