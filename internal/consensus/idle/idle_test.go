package idle

import (
	"container/list"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/memory"
	"quorate/internal/protocol"
)

// role is an Env whose clock the test moves, with one shelf.
type role struct {
	protocol.Env
	now    time.Time
	timers map[time.Time][]func()
	list   *List
	shelf  Shelf
}

func newRole() *role {
	r := &role{now: time.Unix(1e9, 0), timers: map[time.Time][]func(){}}
	r.list = NewList(r)
	return r
}

func (r *role) Now() time.Time { return r.now }

func (r *role) After(d time.Duration, fire func()) {
	r.timers[r.now.Add(d)] = append(r.timers[r.now.Add(d)], fire)
}

func (r *role) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(time.Millisecond) {
		for _, fire := range r.timers[r.now] {
			fire()
		}
		delete(r.timers, r.now)
	}
}

type repo struct {
	role           *role
	name           string
	usedAt         time.Time
	place          *list.Element
	busy, restless bool
}

func (r *role) add(name string) *repo {
	p := &repo{role: r, name: name, usedAt: r.now}
	p.place = r.list.Add(p)
	return p
}

func (p *repo) LastUsed() time.Time { return p.usedAt }

func (p *repo) Forget() bool {
	if !p.busy {
		p.role.list.Remove(p.place)
	}
	return !p.busy
}

func (p *repo) Rest() bool {
	if p.restless || !p.Forget() {
		return false
	}
	p.role.list.Put(&p.role.shelf, p.name, Resting{p.usedAt, []byte("of " + p.name)})
	return true
}

func TestARepositoryRestsAndIsThenForgotten(t *testing.T) {
	r := newRole()
	first, busy := r.add("b"), r.add("busy")
	r.add("a")
	r.add("restless").restless, busy.busy = true, true
	r.pass(3 * tickGap)
	require.Equal(t, 2, r.list.awake.Len())
	taken, found := r.list.Take(&r.shelf, "b")
	require.True(t, found)
	require.Equal(t, Resting{first.usedAt, []byte("of b")}, taken)
	_, found = r.list.Peek(&r.shelf, "b")
	require.False(t, found)

	r.pass(ForgetAfter - 4*tickGap)
	require.Equal(t, 1, r.shelf.Len())
	r.pass(3 * tickGap)
	require.Zero(t, r.shelf.Len())
	require.Equal(t, 1, r.list.awake.Len(), "only the busy one is left")
	busy.busy = false
	r.pass(2 * tickGap)
	require.Empty(t, r.timers, "an idle process has no timer")
	require.Zero(t, r.list.restingBytes+r.list.shelves.Len())
}

func TestTheAwakeOnesFollowTheLoadAndTheRestingOnesTheirShare(t *testing.T) {
	memory.SetBudget(memory.MinBytes)
	defer memory.SetBudget(0)
	const perMillisecond = 10
	r, most := newRole(), 0
	for i := range 100_000 {
		if r.add(fmt.Sprintf("%06d", i)); i%perMillisecond == 0 {
			r.pass(time.Millisecond)
		}
		most = max(most, r.list.awake.Len())
	}
	require.LessOrEqual(t, most, perMillisecond*int(RestAfter.Milliseconds())+2*wakesPerStep)
	require.InDelta(t, memory.Resting.Bytes()-50, r.list.restingBytes, 50)
	r.list.Clear(&r.shelf)
	require.Zero(t, r.list.restingBytes)
}
