package region

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
)

// This file is what regions say in a greeting. The news of a promotion must also pass between two regions of which one has removed the
// other, or has never heard of it. So a greeting without a member's secret counts if it has a MAC, which takes both a signing key that
// is in use and the receiver's row of the table of members.

// maxHelloBytes bounds what is read of a caller who has proved nothing yet.
const maxHelloBytes = 128 << 10

var errNoMember = fmt.Errorf("%w: the caller is no region of this cluster's, or has been removed", auth.ErrUnauthenticated)

// lastWord is what a region last said of itself.
type lastWord struct {
	at       time.Time
	hello    *regionpb.Hello
	term     terms.Term
	role     terms.Role
	progress *types.CopyProgress
	// bar is set if it said that this region's term is barred.
	bar terms.Bar
}

// watch has every address greeted of each region that could be the primary. That spreads the news of a promotion, and shows which
// addresses work. The primary also greets those that have been removed, as one of them may take itself for the primary.
func (r *Region) watch() {
	for s, first := r.standing.Load(), true; r.life.Err() == nil; first = false {
		r.peers.Keep(r.life, r.toGreet, first)
		r.changed.Fire()
		s, _ = r.await(r.life, func(now *standing) bool { return now != s }) // The loop sees that life has ended.
	}
}

func (r *Region) toGreet() (all []types.Member) {
	s := r.standing.Load()
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		if m := s.members[name]; name != s.Self && len(m.Prefixes) == 0 && (!m.Removed || s.leads()) {
			all = append(all, m)
		}
	}
	return all
}

func (r *Region) greet(ctx context.Context, a *link.Address) error {
	s, theirs, asked := r.standing.Load(), new(regionpb.Hello), time.Now()
	ours := r.hello(s, a.Region)
	ours.To, ours.Refuses = a.Region, a.Removed
	ours.Macs = append(r.Access.MACs(signedPart(s.members[a.Region], ours)), r.reminderFor(a.Region, ours)...)
	if err := a.Hello(ctx, &s.Record, ours, theirs); err != nil {
		return err
	}
	if a.Removed {
		if primaryIn(theirs).SecretHash == s.members[a.Region].SecretHash && r.meet(a.Region, theirs).Wait {
			return link.ErrRefused
		}
		return nil
	}
	a.GroupsDown.Store(theirs.GroupsDown)
	a.Stopping.Store(theirs.Stopping)
	r.takeSecret(a.Region, theirs.SecretHash)
	switch response := r.takeHello(a.Region, theirs, asked); {
	case response.Wait && (theirs.Refuses || response.Bar.By != ""):
		return link.ErrRefused
	case response.Wait:
		return link.ErrRival
	case theirs.InDoubt:
		return types.Errorf(http.StatusServiceUnavailable, "%v", gateway.ErrRightsInDoubt)
	case isOutdated(theirs):
		return link.ErrOutdated
	case a.Region == s.Primary && theirs.Rights != r.rights().present().sum:
		r.start("copying the primary's rights", r.copyRights)
	}
	return nil
}

// isOutdated reports whether a greeting comes from a region that would not understand today's repositories: it would ignore a transfer,
// and let a push delete the table of LFS files. Release 0.7.0 and earlier ones name no level, and nor does a refusal.
func isOutdated(h *regionpb.Hello) bool {
	return h != nil && !h.Refuses && h.Level < protocol.OldestLevel
}

// answerHello answers the caller who has a secret, which may be no member's.
func (r *Region) answerHello(secret string, theirs *regionpb.Hello) (*regionpb.Hello, error) {
	s := r.standing.Load()
	refusal := &regionpb.Hello{Refuses: true, Removed: s.hasRemoved(secret)}
	switch {
	case theirs.To != "" && theirs.To != s.Self:
		return nil, errNoMember
	case r.Vouches(secret):
	case r.Access.VerifyMACs(signedPart(s.members[s.Self], theirs), theirs.Macs):
		r.meet("", theirs)
	case refusal.Removed, theirs.To == s.Self && s.leads(): // The caller cannot tell whose term is the later, so it must not serve too.
		return refusal, nil
	default:
		return nil, errNoMember
	}
	if from := r.memberWith(secret); from != "" {
		r.takeHello(from, theirs, time.Now())
		r.takeAuthorities(from, theirs.Authorities)
		now := r.standing.Load()
		if isOutdated(theirs) && theirs.Term == now.Term { // Otherwise it must hear of this term, or it might serve in its own.
			return nil, link.ErrOutdated
		}
		ours := r.hello(now, from)
		ours.SecretHash, ours.Stopping = hashOf(now.Secret), r.stopping.Load()
		return ours, nil
	}
	ours := r.hello(r.standing.Load(), "")
	refusal.Term, refusal.Primary, refusal.Lineage = ours.Term, ours.Primary, ours.Lineage
	return refusal, nil
}

func signedPart(to types.Member, h *regionpb.Hello) []byte {
	return fmt.Appendf(nil, "quorate region greeting\n%s\n%d\n%s%s", to.SecretHash, h.Term, h.Primary, h.Lineage)
}

// lineage is the part of a terms.Greeting that travels as JSON.
type lineage struct {
	Ancestry terms.Ancestry `json:"ancestry,omitzero"`
	Role     terms.Role     `json:"role,omitempty"`
	Contests terms.Ancestor `json:"contests,omitzero"`
	Bar      terms.Bar      `json:"bar,omitzero"`
}

func (l lineage) encode() []byte {
	data, _ := json.Marshal(l) // Strings and numbers always encode.
	return data
}

func decodeLineage(data []byte) (l lineage) {
	if json.Unmarshal(data, &l) != nil {
		return lineage{}
	}
	return l
}

// primaryIn returns the zero value for a greeting that names no term.
func primaryIn(h *regionpb.Hello) (primary types.Member) {
	if json.Unmarshal(h.Primary, &primary) != nil {
		return types.Member{}
	}
	return primary
}

func greetingIn(from string, h *regionpb.Hello) terms.Greeting {
	l := decodeLineage(h.Lineage)
	return terms.Greeting{
		From: from, Term: terms.Term{Number: h.Term, Primary: primaryIn(h).Name, Ancestry: l.Ancestry},
		Yielded: h.Yielded, Role: l.Role, Contests: l.Contests, Refuses: h.Refuses, Removed: h.Removed, Bar: l.Bar,
	}
}

func (r *Region) hello(s *standing, to string) *regionpb.Hello {
	g := r.view(s).Greeting(to)
	h := &regionpb.Hello{
		Term: g.Term.Number, Yielded: g.Yielded, Lineage: lineage{g.Term.Ancestry, g.Role, g.Contests, g.Bar}.encode(),
		Level: r.level(), Rights: r.rights().present().sum, InDoubt: r.Access.InDoubt(),
	}
	h.Primary, _ = json.Marshal(s.members[g.Term.Primary]) // Strings and numbers always encode.
	h.Progress, _ = json.Marshal(r.toldProgress(s))
	if trusted := r.newAuthorities.Load(); trusted != nil {
		h.Authorities = *trusted
	}
	own := r.recentOutage()
	h.GroupsDown, h.Groups = own.down, own.groups
	return h
}

// meet does what the terms demand after a greeting.
func (r *Region) meet(from string, theirs *regionpb.Hello) terms.Response {
	s, g := r.standing.Load(), greetingIn(from, theirs)
	view := r.view(s)
	waited, _ := r.peers.RefusedFor(from)
	view.HasWaited = waited >= link.OutOfReachAfter
	response := view.Meet(g)
	if response.Admit {
		r.borrowMember(primaryIn(theirs))
	}
	if !response.News.IsEmpty() {
		r.hear(response.News)
	}
	switch {
	case response.TakeOver:
		r.start("taking over", func(ctx context.Context) error { return r.takeOver(ctx, s, g.Term.Number) })
	case response.Absorb:
		r.start("beginning a term that all regions follow", func(ctx context.Context) error {
			return r.change(ctx, during(s.Term, func(own *terms.Record) { own.Absorb([]terms.Term{g.Term}, r.draw()) }))
		})
	case response.Sidestep:
		r.start("beginning a term apart from a removed region's", func(ctx context.Context) error {
			slog.Warn("a region goes by the promotion of one that was removed, which this primary does not follow", "region", from)
			defer r.peers.Hurry()
			return r.change(ctx, during(s.Term, func(own *terms.Record) { own.Sidestep(g.Term, r.draw()) }))
		})
	case response.Offer:
		r.start("handing over to a primary that was put back", func(ctx context.Context) error {
			return r.change(ctx, during(s.Term, (*terms.Record).Offer))
		})
	case response.Succeeded:
		r.start("noting that the switch has ended", func(ctx context.Context) error {
			return r.change(ctx, during(s.Term, func(own *terms.Record) { own.Succeeded = true }))
		})
	case response.Split:
		r.start("splitting from "+from, func(ctx context.Context) error {
			slog.Warn("a removed region is a primary, and so a separate cluster from now on", "region", from)
			return r.editMember(ctx, from, split)
		})
	}
	return response
}

// takeHello takes in what a member said, no earlier than a time.
func (r *Region) takeHello(from string, theirs *regionpb.Hello, at time.Time) terms.Response {
	response, primary := r.meet(from, theirs), primaryIn(theirs)
	if s := r.standing.Load(); from == s.Primary && primary.Name == s.Primary && theirs.Term == s.Term && !theirs.InDoubt {
		if had := s.members[from]; !slices.Equal(had.URLs, primary.URLs) || had.CA != primary.CA {
			r.borrowMember(primary) // Its row cannot be fetched from an address that is wrong.
		}
	}
	g := greetingIn(from, theirs)
	said := lastWord{at: at, hello: theirs, term: g.Term, role: g.Role, bar: response.Bar}
	_ = json.Unmarshal(theirs.Progress, &said.progress) // Without it, the status shows none.
	r.lastWords.Store(from, said)
	return response
}

// lastWordOf returns the zero value for a region that this gateway has not heard from.
func (r *Region) lastWordOf(region string) lastWord {
	stored, _ := r.lastWords.Load(region)
	said, _ := stored.(lastWord)
	return said
}

// roleOfPrimary returns what a follower's primary has just said of itself, if anything.
func (r *Region) roleOfPrimary(s *standing) terms.Role {
	if said := r.lastWordOf(s.Primary); said.term.Primary == s.Primary && link.Age(said.at) < link.LookLasts {
		return said.role
	}
	return ""
}

// heardBar returns a bar of this region's term that another has just given in its own name.
func (r *Region) heardBar(s *standing) terms.Bar {
	for name := range s.members {
		if said := r.lastWordOf(name); said.bar.By == name && link.Age(said.at) < link.LookLasts {
			return said.bar
		}
	}
	return terms.Bar{}
}

// GiveNotice has the gateway say in its greetings that it is about to stop. It returns how long a primary's must then serve on,
// so that the followers which call it directly have greeted it again, and have passed on the pushes that they had begun.
func (r *Region) GiveNotice() time.Duration {
	if !r.HasOthers() {
		return 0
	}
	r.stopping.Store(true)
	s := r.standing.Load()
	for name := range s.members {
		if s.leads() && link.Age(r.lastWordOf(name).at) < link.LookLasts {
			return 3 * link.HelloEvery
		}
	}
	return 0
}
