// Package wake has the two ways in which a background goroutine is woken.
package wake

import (
	"context"
	"time"
)

// After waits for d, and returns an error if ctx ends first or has ended.
func After(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Signal leaves a signal in c, which has room for one, unless one waits there already.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
