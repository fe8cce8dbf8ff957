// Package panics keeps one bad request from ending a process. A read that ended its node would be sent to the next replica,
// and end that too. It is only for work that changes nothing: a panic in the protocol's events or in a write must still stop the process.
package panics

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrRecovered is the error of work that has ended in a panic.
var ErrRecovered = errors.New("the request met a bug in the server, whose log has the details")

// Recover must be deferred. It logs a panic, and sets *err to ErrRecovered.
func Recover(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("a request ended in a panic", "panic", cause, "stack", string(debug.Stack()))
		*err = ErrRecovered
	}
}

// Call returns the error of work, or ErrRecovered.
func Call(work func() error) (err error) {
	defer Recover(&err)
	return work()
}
