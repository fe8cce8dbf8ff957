package admission

import (
	"container/list"
	"context"
	"time"

	"quorate/internal/loop"
	"quorate/internal/wake"
)

// Under load, long work rests for at most maxRestRatio times as long as it has just worked, and for maxRest.
const (
	maxRestRatio = 3
	maxRest      = time.Second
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
		Stage:  newPool(Stage.String(), p.Stage, load),
		Pack:   newPool(Pack.String(), p.Pack, load),
		Repair: newPool(Repair.String(), p.Repair, load),
		Verify: newPool(Verify.String(), p.Verify, load),
		Upkeep: newPool(Upkeep.String(), p.Upkeep, load),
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

// Yield lets more deserving work go first, and returns with a new turn. Long work calls it between steps
// of some milliseconds. While live work is slow it also rests, as even one task can fill a disk's queue.
// After an error the turn is not held.
func (t *Turn) Yield(ctx context.Context) error {
	return t.Outside(ctx, func() error {
		now := time.Now()
		excess := t.pool.load.Slowdown(now)/t.pool.policy.Tolerance - 1
		if t.pool.live || excess <= 0 {
			return ctx.Err()
		}
		return wake.After(ctx, min(time.Duration(float64(now.Sub(t.granted))*min(excess, maxRestRatio)), maxRest))
	})
}

// Outside gives up the turn while wait runs, such as a write to a slow peer, and then takes a new one.
// After an error the turn is not held.
func (t *Turn) Outside(ctx context.Context, wait func() error) error {
	t.Release()
	if err := wait(); err != nil {
		return err
	}
	t.work.Begun = true
	return t.acquire(ctx)
}
