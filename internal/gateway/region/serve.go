package region

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/request"
)

const (
	// maxQuestionBytes holds the values of two million references.
	maxQuestionBytes = 128 << 20
	// stoppingHeader has the caller try another gateway.
	stoppingHeader = "Quorate-Stopping"
)

// IsRoutine reports whether a call of the link comes several times a second whatever happens, and so is not worth a line in the log.
func IsRoutine(path string) bool { return path == LinkPath+"hello" || path == LinkPath+"feed" }

// TurnAway answers a call of the link at a gateway that is stopping.
func TurnAway(w http.ResponseWriter) {
	w.Header().Set(stoppingHeader, "true")
	http.Error(w, gateway.ErrStopping.Error(), http.StatusServiceUnavailable)
}

// ServeHTTP answers another region.
func (r *Region) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	err, status := r.serve(w, call), http.StatusServiceUnavailable
	if e, ok := errors.AsType[*types.Error](err); ok {
		status = e.Status
	} else if errors.Is(err, errSwitching) {
		status = http.StatusMisdirectedRequest
	} else if errors.Is(err, auth.ErrUnauthenticated) {
		status = http.StatusUnauthorized
	}
	if err != nil {
		gateway.End(request.From(call.Context()), err)
		http.Error(w, err.Error(), status)
	}
}

func (r *Region) serve(w http.ResponseWriter, call *http.Request) error {
	secret := strings.TrimPrefix(call.Header.Get("Authorization"), "Bearer ")
	from := r.memberWith(secret)
	if from != "" {
		request.From(call.Context()).Subject = "region " + from
		connlimit.Identify(call.Context(), "region "+from)
	}
	s, term, verb := r.standing.Load(), termOf(call), strings.TrimPrefix(call.URL.Path, LinkPath)
	if from != "" && verb != "hello" && s.leads() && !r.Leads() { // A follower serves reads on its word.
		var err error
		if s, err = r.settled(call.Context()); err != nil {
			return err
		}
	}
	held := r.Memory.For("region " + from)
	defer held.Release()
	call.Body = &questionBody{ReadCloser: call.Body, held: &held, most: r.Memory.Limit() / 2}
	switch {
	case verb == "hello" && s != nil:
		call.Body = http.MaxBytesReader(nil, call.Body, maxHelloBytes)
		err := reply(w, call, func(_ context.Context, theirs *regionpb.Hello) (*regionpb.Hello, error) {
			return r.answerHello(secret, theirs)
		})
		if err != nil && from == "" && !errors.Is(err, admission.ErrBusy) {
			return errNoMember
		}
		return err
	case from == "":
		return errNoMember
	case verb == "decline":
		return reply(w, call, func(ctx context.Context, q *regionpb.Yield) (*regionpb.Yield, error) {
			return r.decline(ctx, from, term, q)
		})
	case s.leads() && term == s.Term, s.Primary == from && term == s.Yielded:
	default:
		return errSwitching
	}
	switch verb {
	case "yield":
		return reply(w, call, func(ctx context.Context, q *regionpb.Yield) (*regionpb.Yield, error) {
			return r.yield(ctx, from, term, q.Term == 0)
		})
	case "rights":
		return reply(w, call, r.answerRights)
	case "feed":
		return reply(w, call, r.answerFeed)
	case "list":
		return reply(w, call, r.listPage)
	case "changes":
		return reply(w, call, func(ctx context.Context, q *regionpb.ChangesRequest) (*regionpb.Changes, error) {
			if !q.Peek && !q.PagesRewinds { // No greeting tells release 0.7.0 from earlier ones, but this does.
				return nil, errOutdated(from)
			}
			return r.answerChanges(ctx, q)
		})
	case "rows":
		return reply(w, call, r.answerRows)
	case "rewinds":
		return reply(w, call, r.answerRewinds)
	case "entries":
		return reply(w, call, r.answerEntries)
	case "backlog":
		return reply(w, call, r.answerBacklog)
	case "pack":
		return r.sendPack(w, call)
	}
	return types.Errorf(http.StatusNotFound, "this region's release does not know that call")
}

func termOf(call *http.Request) uint64 {
	if values := call.Header[termHeader]; values != nil {
		term, _ := strconv.ParseUint(values[0], 10, 64) // What is malformed names no term.
		return term
	}
	return 0
}

// questionBody counts a call against the memory of requests. Its start is free, so that no overload silences a greeting.
// It counts for at most most bytes, or a repository with very many references could never be copied.
type questionBody struct {
	io.ReadCloser
	held       *admission.Reservation
	read, most int64
}

func (b *questionBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); b.read > gateway.SessionBytes && b.read <= b.most {
		err = cmp.Or(b.held.Take(int64(n)), err)
	}
	return n, err
}

func readQuestion(call *http.Request, question message) error {
	data, err := io.ReadAll(http.MaxBytesReader(nil, call.Body, maxQuestionBytes))
	if err != nil {
		return err
	}
	return question.UnmarshalVT(data)
}

func reply[T any, Q interface {
	*T
	message
}, A message](w http.ResponseWriter, call *http.Request, answer func(context.Context, Q) (A, error)) error {
	question := Q(new(T))
	if err := readQuestion(call, question); err != nil {
		return err
	}
	said, err := answer(call.Context(), question)
	if err != nil {
		return err
	}
	data, err := said.MarshalVT()
	if err == nil {
		w.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = w.Write(data) // A caller that has gone asks again.
	}
	return err
}
