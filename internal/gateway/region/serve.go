package region

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"quorate/internal/base/admission"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/request"
)

// ServeHTTP answers another region.
func (r *Region) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	if err := r.serve(w, call); err != nil {
		link.Refuse(w, call, err)
	}
}

func (r *Region) serve(w http.ResponseWriter, call *http.Request) error {
	secret := strings.TrimPrefix(call.Header.Get("Authorization"), "Bearer ")
	from := r.memberWith(secret)
	if from != "" {
		request.From(call.Context()).Subject = "region " + from
		connlimit.Identify(call.Context(), "region "+from)
	}
	s, term, verb := r.standing.Load(), link.TermOf(call), strings.TrimPrefix(call.URL.Path, link.Path)
	if from != "" && verb != "hello" && s.leads() && !r.Leads() { // A follower serves reads on its word.
		var err error
		if s, err = r.settled(call.Context()); err != nil {
			return err
		}
	}
	held := r.Memory.For("region " + from)
	defer held.Release()
	link.Charge(call, &held, r.Memory.Limit()/2)
	switch {
	case verb == "hello":
		call.Body = http.MaxBytesReader(nil, call.Body, maxHelloBytes)
		err := link.Reply(w, call, func(_ context.Context, theirs *regionpb.Hello) (*regionpb.Hello, error) {
			if s == nil && !r.rejoin(theirs) {
				return nil, errNoMember
			}
			return r.answerHello(secret, theirs)
		})
		if err != nil && from == "" && !errors.Is(err, admission.ErrBusy) {
			return errNoMember
		}
		return err
	case from == "":
		return errNoMember
	case isOutdated(r.lastWordOf(from).hello):
		return link.ErrOutdated
	case verb == "decline":
		return link.Reply(w, call, func(ctx context.Context, q *regionpb.Yield) (*regionpb.Yield, error) {
			return r.decline(ctx, from, term, q)
		})
	case s.leads() && term == s.Term, s.Primary == from && term == s.Yielded:
	default:
		return link.ErrSwitching
	}
	switch verb {
	case "yield":
		return link.Reply(w, call, func(ctx context.Context, q *regionpb.Yield) (*regionpb.Yield, error) {
			return r.yield(ctx, from, term, q.Term == 0)
		})
	case "rights":
		return link.Reply(w, call, r.answerRights)
	case "backlog":
		return link.Reply(w, call, r.answerBacklog)
	}
	return r.copier.Answer(w, call, verb)
}
