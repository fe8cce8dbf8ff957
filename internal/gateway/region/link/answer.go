package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

const (
	// maxQuestionBytes holds the values of two million references.
	maxQuestionBytes = 128 << 20
	// stoppingHeader has the caller try another gateway.
	stoppingHeader = "Quorate-Stopping"
)

// IsRoutine reports whether a call of the link comes several times a second whatever happens, and so is not worth a line in the log.
func IsRoutine(path string) bool { return path == Path+"hello" || path == Path+"feed" }

// TurnAway answers a call of the link at a gateway that is stopping.
func TurnAway(w http.ResponseWriter) {
	w.Header().Set(stoppingHeader, "true")
	http.Error(w, gateway.ErrStopping.Error(), http.StatusServiceUnavailable)
}

// Refuse answers a call that has failed.
func Refuse(w http.ResponseWriter, call *http.Request, err error) {
	status := http.StatusServiceUnavailable
	if e, ok := errors.AsType[*types.Error](err); ok {
		status = e.Status
	} else if errors.Is(err, ErrSwitching) {
		status = http.StatusMisdirectedRequest
	} else if errors.Is(err, auth.ErrUnauthenticated) {
		status = http.StatusUnauthorized
	}
	gateway.End(request.From(call.Context()), err)
	http.Error(w, err.Error(), status)
}

// TermOf returns the term that a call, or a client's request that is passed on, is meant for. It is zero if there is none.
func TermOf(call *http.Request) uint64 {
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

// Charge counts a call's body against a reservation, for at most some bytes.
func Charge(call *http.Request, held *admission.Reservation, most int64) {
	call.Body = &questionBody{ReadCloser: call.Body, held: held, most: most}
}

// ReadQuestion decodes a call's body.
func ReadQuestion(call *http.Request, question Message) error {
	data, err := io.ReadAll(http.MaxBytesReader(nil, call.Body, maxQuestionBytes))
	if err != nil {
		return err
	}
	return question.UnmarshalVT(data)
}

// Reply decodes a question, and sends what a function answers.
func Reply[T any, Q interface {
	*T
	Message
}, A Message](w http.ResponseWriter, call *http.Request, answer func(context.Context, Q) (A, error)) error {
	question := Q(new(T))
	if err := ReadQuestion(call, question); err != nil {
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
