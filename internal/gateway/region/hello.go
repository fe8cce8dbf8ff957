package region

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/regionpb"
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
	progress *types.CopyProgress
}

func (r *Region) greet(ctx context.Context, a *address) error {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	s, theirs, asked := r.standing.Load(), new(regionpb.Hello), time.Now()
	ours := r.hello(s)
	ours.To, ours.Macs = a.region, r.Access.MACs(claimFor(s.members[a.region], ours))
	call := newCall(ctx, s, "hello", ours)
	if a.removed { // Its address may be somebody else's by now.
		call.Header.Del("Authorization")
	}
	response, err := a.send(call)
	if err == nil {
		err = readAnswer(response, theirs)
	}
	if c := claimIn(theirs); err == nil && a.removed && c.term > s.Term && c.primary.SecretHash == s.members[a.region].SecretHash {
		a.leadsIn.Store(c.term)
		return errRefused // It was promoted before it heard of its removal. Either may have the latest pushes, and only an operator can choose.
	} else if err != nil || a.removed {
		return err
	}
	a.groupsDown.Store(theirs.GroupsDown)
	switch r.takeHello(a.region, theirs, asked); {
	case theirs.Refuses:
		return errRefused
	case theirs.InDoubt:
		return types.Errorf(http.StatusServiceUnavailable, "%v", gateway.ErrRightsInDoubt)
	case a.region == s.Primary && theirs.Rights != r.rights().present().sum:
		r.start("copying the primary's rights", r.copyRights)
	}
	return nil
}

// answerHello answers the caller who has a secret, which may be no member's.
func (r *Region) answerHello(secret string, theirs *regionpb.Hello) (*regionpb.Hello, error) {
	s := r.standing.Load()
	switch {
	case theirs.To != "" && theirs.To != s.Self:
		return nil, errNoMember
	case r.Vouches(secret):
	case r.Access.VerifyMACs(claimFor(s.members[s.Self], theirs), theirs.Macs):
		r.hear(claimIn(theirs))
	case theirs.To == s.Self && s.leads(): // Neither can tell whose term is the later, so the caller must not serve as the primary too.
		return &regionpb.Hello{Refuses: true}, nil
	default:
		return nil, errNoMember
	}
	if from := r.memberWith(secret); from != "" {
		r.takeHello(from, theirs, time.Now())
		r.takeAuthorities(from, theirs.Authorities)
		return r.hello(r.standing.Load()), nil
	}
	ours := r.hello(r.standing.Load())
	return &regionpb.Hello{Term: ours.Term, Primary: ours.Primary, Refuses: true, Removed: s.hasRemoved(secret)}, nil
}

// claimFor returns what a greeting's MACs cover.
func claimFor(to types.Member, h *regionpb.Hello) []byte {
	return fmt.Appendf(nil, "quorate region greeting\n%s\n%d\n%s", to.SecretHash, h.Term, h.Primary)
}

// claimIn returns the zero claim for a greeting that has none.
func claimIn(h *regionpb.Hello) claim {
	c := claim{term: h.Term}
	if json.Unmarshal(h.Primary, &c.primary) != nil || c.primary.Name == "" {
		return claim{}
	}
	return c
}

func (r *Region) hello(s *standing) *regionpb.Hello {
	h := &regionpb.Hello{Term: s.Term, Yielded: s.Yielded, Rights: r.rights().present().sum, InDoubt: r.Access.InDoubt()}
	primary := s.Primary
	if s.Phase == opening { // From now on, no answer lets the last primary go on.
		h.Term, h.Yielded, primary = s.Next, 0, s.Self
	}
	h.Primary, _ = json.Marshal(s.members[primary]) // Strings and numbers always encode.
	h.Progress, _ = json.Marshal(r.progress(s))
	if trusted := r.newAuthorities.Load(); trusted != nil {
		h.Authorities = *trusted
	}
	own := r.recentOutage()
	h.GroupsDown, h.Groups = own.down, own.groups
	return h
}

// takeHello takes in what a member said, no earlier than a time.
func (r *Region) takeHello(from string, theirs *regionpb.Hello, at time.Time) {
	c := claimIn(theirs)
	r.hear(c)
	switch s := r.standing.Load(); {
	case c.primary.Name == s.Self && theirs.Yielded != 0:
		r.hearOfYield(from, theirs.Yielded, theirs.Term)
	case c.primary.Name != from || c.term != s.Term || theirs.InDoubt:
	case from == s.Primary: // Its row cannot be fetched from an address that is wrong.
		if had := s.members[from]; !slices.Equal(had.URLs, c.primary.URLs) || had.CA != c.primary.CA {
			r.borrowMember(c.primary)
		}
	case s.leads() && s.Self < from: // Two forced promotions have chosen the same term.
		r.raiseTerm(s.Term, nextTerm(s.Term))
	}
	said := lastWord{at: at, hello: theirs}
	_ = json.Unmarshal(theirs.Progress, &said.progress) // Without it, the status shows none.
	r.addresses.mu.Lock()
	defer r.addresses.mu.Unlock()
	if r.addresses.reports == nil {
		r.addresses.reports = map[string]lastWord{}
	}
	r.addresses.reports[from] = said
}

// lastWordOf returns the zero value for a region that this gateway has not heard from.
func (as *addresses) lastWordOf(region string) lastWord {
	as.mu.Lock()
	defer as.mu.Unlock()
	return as.reports[region]
}
