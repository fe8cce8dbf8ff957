package replica

import (
	"errors"
	"slices"

	"quorate/internal/git"
)

// maxIdleCarriers bounds what a burst of tasks leaves behind.
const maxIdleCarriers = 1024

// task is work on the store. The steps of a push and of a read are tasks themselves, so that starting one allocates nothing.
type task interface {
	// work runs away from the events, and must not touch their state.
	work() error
	// done follows it as an event.
	done(error)
}

// carrier takes one task after another to the Env.
type carrier struct {
	task       task
	err        error
	work, done func()
}

// start starts a task. Share is the repository in whose share of the time
// it runs, or "" for what must not wait behind that repository's other work.
func (r *Replica) start(share string, t task) {
	var c *carrier
	if last := len(r.carriers) - 1; last >= 0 {
		c, r.carriers = r.carriers[last], r.carriers[:last]
	} else {
		c = r.newCarrier()
	}
	c.task = t
	r.Env.Go(share, c.work, c.done)
}

func (r *Replica) newCarrier() *carrier {
	c := &carrier{}
	c.work = func() { c.err = c.task.work() }
	c.done = func() {
		c.task.done(c.err)
		if c.task, c.err = nil, nil; len(r.carriers) < maxIdleCarriers {
			r.carriers = append(r.carriers, c)
		}
	}
	return c
}

// funcTask is a task that is made of two functions.
type funcTask[T any] struct {
	fn    func() (T, error)
	then  func(T, error)
	value T
}

func (t *funcTask[T]) work() (err error) {
	t.value, err = t.fn()
	return err
}

func (t *funcTask[T]) done(err error) { t.then(t.value, err) }

// work starts fn as a task, and passes its results to done.
func work[T any](r *Replica, share string, fn func() (T, error), done func(T, error)) {
	r.start(share, &funcTask[T]{fn: fn, then: done})
}

// write is work that is in no share, and has only an error to give.
func (r *Replica) write(fn func() error, done func(error)) {
	work(r, "", func() (struct{}, error) { return struct{}{}, fn() }, func(_ struct{}, err error) { done(err) })
}

// look is work on a view of the repository.
func look[T any](p *repo, fn func(View) (T, error), done func(T, error)) {
	p.looks++
	work(p.replica, p.name, func() (T, error) { return inView(p, fn) }, func(value T, err error) {
		p.looks--
		p.noteDamage(err)
		done(value, err)
	})
}

// inView is for the work of a task.
func inView[T any](p *repo, fn func(View) (T, error)) (none T, _ error) {
	view, err := p.replica.Store.View(p.name)
	if err != nil {
		return none, err
	}
	defer view.Close()
	return fn(view)
}

func (p *repo) noteDamage(err error) {
	if errors.Is(err, git.ErrDamaged) {
		p.markDiverged(err.Error())
	}
}

// sized returns a list of n items, which is room if that is large enough. Most entries have one push.
func sized[T any](room *[1]T, n int) []T { return slices.Grow(room[:0], n)[:n] }
