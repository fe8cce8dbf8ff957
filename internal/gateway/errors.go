package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/git/wire"
	"quorate/internal/services/reads"
)

// Errors that clients are shown.
var (
	ErrNoRepository = errors.New("repository not found")
	ErrBlocked      = errors.New("this repository is blocked")
	ErrOverLimit    = errors.New("over the limit")
	ErrOverRate     = errors.New("over the tenant's rate")
	ErrStopping     = fmt.Errorf("%w: this gateway is stopping, try again shortly", admission.ErrBusy)
	// ErrNeverFits is for a request that needs more memory than this gateway has. Another may have more.
	ErrNeverFits = errors.New("too large for this gateway")
	// ErrCopying is for a follower's read that has met a copy between two of the primary's states.
	ErrCopying = fmt.Errorf("%w: this follower is still copying the repository, try again shortly", admission.ErrBusy)
	ErrOverdue = fmt.Errorf("%w: the request was not served within limits.request_time", admission.ErrBusy)
	// ErrWebhookFailed is the tenant's failure, not the cluster's.
	ErrWebhookFailed = errors.New("pre-receive webhook did not answer, so the push is refused")
	// ErrClientGone is in the error of a read or write that the client's connection failed.
	ErrClientGone = errors.New("the client's connection broke")
	ErrUnknown    = errors.New("outcome unknown: the replicas have not confirmed this push, which applies whole or not at all, perhaps later; push again to settle it, as a fetch alone does not")
)

// OverLimit is the refusal that names a limit.
func OverLimit(what, key string, limit int64) error {
	return fmt.Errorf("%s %w of %d (limits.%s)", what, ErrOverLimit, limit, key)
}

// ClientsFault reports whether the same request would fail again.
func ClientsFault(err error) bool {
	_, malformed := errors.AsType[wire.Error](err)
	return malformed || errors.Is(err, ErrOverLimit) || errors.Is(err, io.ErrUnexpectedEOF)
}

// OutcomeOf returns the outcome of a request that ended with err.
func OutcomeOf(err error) request.Outcome {
	is := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
	}
	switch {
	case err == nil:
		return request.OK
	case errors.As(err, new(MovedError)):
		return request.Rejected
	case is(ErrUnknown):
		return request.Unknown
	case is(ErrClientGone, sender.ErrGone, context.Canceled):
		return request.Abandoned
	case is(auth.ErrUnauthenticated, router.ErrRevoked):
		return request.Unauthenticated
	case is(ErrWebhookFailed, auth.ErrForgeFailed):
		return request.WebhookFailed
	case is(admission.ErrBusy):
		return request.Busy
	case is(router.ErrNoQuorum, auth.ErrMayBeNew):
		return request.NoQuorum
	case is(ErrNoRepository, ErrBlocked, ErrOverRate, ErrNoLFS, auth.ErrForbidden, auth.ErrNotFound, reads.ErrGeneration, reads.ErrTooCostly), ClientsFault(err):
		return request.Rejected
	}
	return request.Failed
}

// End gives r the outcome of err, unless that is nil or r has one.
func End(r *request.Request, err error) {
	if err = OrOverdue(r, err); err != nil {
		r.End(OutcomeOf(err), err.Error())
	}
}

// Explain returns what a client is told of err. For the cluster's own failures that has the id to quote to an operator.
func Explain(r *request.Request, err error) string {
	if err = OrOverdue(r, err); OutcomeOf(err).ClusterFailed() {
		return fmt.Sprintf("%s (request %s)", request.WithoutPaths(err.Error()), r.ID)
	}
	return err.Error()
}

// ClientError marks an error of a read or write on a client's connection. The end of the input is no error of that kind.
func ClientError(err error) error {
	if err == nil || errors.Is(err, io.EOF) || ClientsFault(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrClientGone, err)
}

// OrOverdue returns why a request has failed. Work that the deadline cuts off fails in many ways, none of which says so.
// An error that says what became of a write, or that blames the client, stands.
func OrOverdue(r *request.Request, err error) error {
	if err != nil && r.Overdue() && (OutcomeOf(err) == request.Failed || OutcomeOf(err) == request.Abandoned) {
		return ErrOverdue
	}
	return err
}

// SlowError is for a client that a read or write has waited for in vain.
func SlowError(r *request.Request, idle time.Duration) error {
	if r.Overdue() {
		return fmt.Errorf("the time lost to a client slower than %d KiB/s is %w (limits.request_time)", request.LeastRate>>10, ErrOverLimit)
	}
	return IdleError(idle)
}

// IdleError is for a client that has been silent for longer than idle.
func IdleError(idle time.Duration) error {
	return OverLimit("the client's silence, in seconds, is", "idle_time", int64(idle.Seconds()))
}
