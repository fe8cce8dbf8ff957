package handlers

// A fork costs the nodes several times what a push does, mostly in the kernel, where their shares of time do not reach.
// So a tenant makes only a few at once through each gateway. On idle nodes that is hundreds a second. As the nodes fill up,
// each takes longer, so the tenant's rate falls before others' pushes have to queue.

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/base/tenant"
)

const (
	// forksAtOnce is for a tenant of weight 1.
	forksAtOnce = 3
	// forkTurn is the longest that a fork keeps the next one waiting. One that takes longer has many references, or no quorum.
	forkTurn = 50 * time.Millisecond
)

var errForksBusy = fmt.Errorf("%w: this tenant is making more forks than can be served now; try again shortly", admission.ErrBusy)

// forkTurns is safe for concurrent use.
type forkTurns struct {
	mu    sync.Mutex
	lines map[tenant.Tenant]*forkLine
}

type forkLine struct {
	turns chan struct{}
	// users counts those who have a turn or wait for one.
	users int
}

// take waits for a turn of the tenant that has a name, for patience at most.
func (f *forkTurns) take(ctx context.Context, name string, patience time.Duration) (end func(), _ error) {
	owner := tenant.Of(name)
	line := f.join(owner)
	ctx, stop := context.WithTimeoutCause(ctx, patience, errForksBusy)
	defer stop()
	select {
	case line.turns <- struct{}{}:
	case <-ctx.Done():
		f.leave(owner, line)
		return nil, context.Cause(ctx)
	}
	turn, end := context.WithTimeout(context.Background(), forkTurn)
	context.AfterFunc(turn, func() {
		<-line.turns
		f.leave(owner, line)
	})
	return end, nil
}

func (f *forkTurns) join(owner tenant.Tenant) *forkLine {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lines == nil {
		f.lines = map[tenant.Tenant]*forkLine{}
	}
	if f.lines[owner] == nil {
		f.lines[owner] = &forkLine{turns: make(chan struct{}, int(math.Ceil(forksAtOnce*owner.Weight)))}
	}
	f.lines[owner].users++
	return f.lines[owner]
}

func (f *forkTurns) leave(owner tenant.Tenant, line *forkLine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if line.users--; line.users == 0 {
		delete(f.lines, owner)
	}
}
