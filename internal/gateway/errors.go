package gateway

import (
	"errors"
	"fmt"
	"io"

	"quorate/internal/admission"
	"quorate/internal/git/wire"
)

// Errors that clients are shown.
var (
	ErrNoRepository = errors.New("repository not found")
	ErrBlocked      = errors.New("this repository is blocked")
	ErrOverLimit    = errors.New("over the limit")
	ErrStopping     = fmt.Errorf("%w: this gateway is stopping, try again shortly", admission.ErrBusy)
	ErrUnknown      = errors.New("outcome unknown: the quorum was lost during this push, which applies whole or not at all, perhaps later; push again to settle it, as a fetch alone does not")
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
