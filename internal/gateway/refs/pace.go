package refs

import (
	"context"
	"sync"
	"time"
)

const (
	// A shorter listing fits a socket's buffers, and is not paced.
	minPacedBytes = 256 << 10
	// lanes is how many paced listings of one repository are sent at a time.
	lanes = 2
	// A client that reads slower than this gives up its lane and goes on beside the others.
	laneBytesPerSecond = 200 << 20
	// So does one that has waited this long.
	maxLaneWait = 5 * time.Second
)

// Pace waits until it is the caller's turn to take a view of repo and send all
// of it. The caller then calls done.
//
// If hundreds of pushers download a long advertisement at once, each has the
// last byte long after its view was taken, and by then has lost. One after
// another, each gets a view that is likely still true when it pushes, and the
// other processors are left to other repositories.
func (c *Cache) Pace(ctx context.Context, repo string) (done func(), err error) {
	c.mu.Lock()
	e, ok := c.entries.Peek(repo)
	if !ok || e.view.root.size < minPacedBytes {
		c.mu.Unlock()
		return func() {}, nil
	}
	if e.lanes == nil {
		e.lanes = make(chan struct{}, lanes)
	}
	taken, size := e.lanes, e.view.root.size
	c.mu.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(maxLaneWait):
		return func() {}, nil
	case taken <- struct{}{}:
	}
	leave := sync.OnceFunc(func() { <-taken })
	timer := time.AfterFunc(time.Duration(size)*time.Second/laneBytesPerSecond, leave)
	return func() {
		timer.Stop()
		leave()
	}, nil
}
