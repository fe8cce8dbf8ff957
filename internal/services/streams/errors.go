package streams

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
)

var (
	// ErrBusy says that the nodes have too much such work, and that a retry may succeed.
	ErrBusy = Typed(fmt.Errorf("%w: too many transfers, try again shortly", admission.ErrBusy))
	// ErrUnavailable says that too few replicas could do the work.
	ErrUnavailable = fmt.Errorf("%w: too few of this repository's replicas can do the work now", router.ErrNoQuorum)
)

// typed holds the errors that keep their identity across a stream, by their text.
var typed = map[string]error{}

// Typed makes an error keep its identity across a stream. It may be called only to initialize a package's variable.
func Typed(err error) error {
	typed[err.Error()] = err
	return err
}

func toStatus(err error) error {
	if errors.Is(err, admission.ErrBusy) {
		err = ErrBusy
	}
	for text, kind := range typed {
		if errors.Is(err, kind) {
			return status.Error(codes.FailedPrecondition, text)
		}
	}
	return err
}

func fromStatus(err error) error {
	s, ok := status.FromError(err)
	if !ok {
		return err
	}
	if kind := typed[s.Message()]; kind != nil && s.Code() == codes.FailedPrecondition {
		return kind
	}
	if s.Code() == codes.Unknown { // gRPC gives that to a handler's error, and other codes to its own.
		return Failure(s.Message())
	}
	return errors.New(s.Message())
}

// Failure is a node's own word that its work failed, so the node was answering.
type Failure string

func (f Failure) Error() string { return string(f) }

// Unavailable sums up why each node failed.
func Unavailable(failures []error) error {
	if errors.Is(errors.Join(failures...), ErrBusy) {
		return ErrBusy
	}
	return fmt.Errorf("%w: %v", ErrUnavailable, failures)
}
