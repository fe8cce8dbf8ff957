package admission

import (
	"container/list"
	"context"
	"time"

	"quorate/internal/loop"
)

// Queue gives out a process's turns. It is safe for concurrent use.
type Queue struct {
	load  *Load
	pools [classes]*pool
}

// NewQueue returns a queue whose limits follow load.
func NewQueue(load *Load, p Policies) *Queue {
	live := newPool("live", p.Live, load)
	return &Queue{load: load, pools: [classes]*pool{
		Push: live, Read: live,
	}}
}

// Load returns what the queue's limits follow.
func (q *Queue) Load() *Load { return q.load }

type turnState int

const (
	// ended is in no list: not yet asked for, released or refused.
	ended turnState = iota
	// waiting is in its account's line.
	waiting
	// held is in its pool's list of turns that count.
	held
	// exempt is in no list, and does not count: it has lapsed, or the limit spares its repository.
	exempt
)

// Turn is the right to compute. Its methods are for one goroutine.
type Turn struct {
	pool *pool
	work Work

	// The pool's lock guards these. Once decided is closed, only state and place change.
	state            turnState
	account          *account
	place            *list.Element
	arrived, granted time.Time
	// typical says that the turn's length shows how others fare: its repository had no other work, and was not part of a crowd.
	typical bool
	decided chan struct{}
	refusal error
}

// Acquire waits for a turn. It fails with ErrBusy, or as ctx ends. Whoever keeps a client waiting sends it keep-alives meanwhile.
func (q *Queue) Acquire(ctx context.Context, w Work) (*Turn, error) {
	t := &Turn{pool: q.pools[w.Class], work: w}
	if err := t.acquire(ctx); err != nil {
		return nil, err
	}
	return t, nil
}

// TryAcquire returns a turn if one is free now, and otherwise nil.
func (q *Queue) TryAcquire(w Work) *Turn {
	t := &Turn{pool: q.pools[w.Class], work: w}
	if t.pool.enter(t, false) == ended {
		return nil
	}
	return t
}

// Do runs work in a turn.
func (q *Queue) Do(ctx context.Context, w Work, work func() error) error {
	t, err := q.Acquire(ctx, w)
	if err != nil {
		return err
	}
	defer t.Release()
	return work()
}

func (t *Turn) acquire(ctx context.Context) error {
	t.decided, t.refusal = nil, nil
	if t.pool.enter(t, true) != waiting {
		return t.refusal
	}
	loop.Detach()
	var tooLong <-chan time.Time
	if wait := t.pool.policy.MaxWait; wait > 0 {
		tooLong = time.After(2 * wait)
	}
	defer func() { waitSeconds[t.work.Class].Observe(time.Since(t.arrived).Seconds()) }()
	select {
	case <-t.decided:
		return t.refusal
	case <-tooLong:
		t.Release()
		refusals[t.work.Class].Inc()
		return errLongWait
	case <-ctx.Done():
		t.Release()
		return ctx.Err()
	}
}

func (t *Turn) refuse(why error) {
	refusals[t.work.Class].Inc()
	t.pool.detector.refused = true
	t.state, t.refusal = ended, why
	if t.decided != nil {
		close(t.decided)
	}
}

// Release ends the turn. Calling it again does nothing.
func (t *Turn) Release() {
	t.pool.leave(t)
	t.typical = false
}

// Waited returns how long the turn was waited for.
func (t *Turn) Waited() time.Duration { return t.granted.Sub(t.arrived) }

// Observe tells the Load how long a live turn that is not yet released has lasted, if its repository had no other work.
// So a repository that is busy by itself is held back only while that delays others.
func (t *Turn) Observe() {
	if t.typical {
		now := time.Now()
		t.pool.load.Observe(now, t.work.Class, now.Sub(t.granted))
	}
}
