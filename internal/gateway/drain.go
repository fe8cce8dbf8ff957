package gateway

import (
	"sync/atomic"
	"time"

	"quorate/internal/gateway/request"
)

// stepGap is the time that a client gets between two requests of a fetch. Only its machine works in between.
const stepGap = time.Second

// Drain follows the conversations of a gateway's clients, so that it can stop without breaking one.
// It is safe for concurrent use, and its zero value admits everything.
type Drain struct {
	closed     atomic.Bool
	inProgress atomic.Int64
	// stepAt is when a request that another may follow last ended, as a time since start.
	stepAt atomic.Int64
}

var start = time.Now().Add(-stepGap)

// Enter admits a request, unless it would open a conversation after Close. The caller then calls leave.
func (d *Drain) Enter(operation request.Operation) (leave func(), err error) {
	d.inProgress.Add(1)
	if d.closed.Load() && !operation.Continues() {
		d.inProgress.Add(-1)
		return nil, ErrStopping
	}
	return func() {
		if operation != request.Push && operation < request.API {
			d.stepAt.Store(int64(time.Since(start)))
		}
		d.inProgress.Add(-1)
	}, nil
}

// Close refuses new conversations from now on.
func (d *Drain) Close() { d.closed.Store(true) }

// Closed reports whether Close has been called.
func (d *Drain) Closed() bool { return d.closed.Load() }

// Idle reports whether no request is in progress, and no fetch is between two.
func (d *Drain) Idle() bool {
	return d.inProgress.Load() == 0 && time.Since(start)-time.Duration(d.stepAt.Load()) >= stepGap
}
