package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// oneTimer is an Env whose time passes only when its timer is fired.
type oneTimer struct {
	Env
	now  time.Time
	fire func()
}

func (e *oneTimer) Now() time.Time { return e.now }

func (e *oneTimer) After(d time.Duration, fn func()) {
	e.fire = func() {
		e.now, e.fire = e.now.Add(d), nil
		fn()
	}
}

func TestAPacerStartsWorkInOrderAtItsRate(t *testing.T) {
	env, gap := &oneTimer{now: time.Unix(1000, 0)}, time.Second
	p := NewPacer(env, func(time.Duration) time.Duration { return gap })
	started := map[int]int64{}
	for i := range 4 {
		p.Do(func() { started[i] = env.now.Unix() })
	}
	require.Equal(t, map[int]int64{0: 1000}, started, "a long rest saves up little")
	gap = 3 * time.Second
	env.fire()
	env.fire()
	env.now = time.Unix(0, 0)
	env.fire()
	require.Equal(t, map[int]int64{0: 1000, 1: 1000, 2: 1003, 3: 3}, started)
	require.Nil(t, env.fire)
}

func TestAPacerSaysHowLongItHasHeldWorkBackSinceItsLastRest(t *testing.T) {
	env := &oneTimer{now: time.Unix(1000, 0)}
	var told time.Duration
	p := NewPacer(env, func(heldBack time.Duration) time.Duration {
		told = heldBack
		return 2 * pacerBurst
	})
	start := func(count int) {
		for range count {
			p.Do(func() {})
		}
		for env.fire != nil {
			env.fire()
		}
	}
	start(4)
	require.Equal(t, 5*pacerBurst, told)
	env.now = env.now.Add(pacerRest / 2)
	start(1)
	require.Equal(t, 5*pacerBurst, told, "work that comes slowly does not raise the rate")
	env.now = env.now.Add(2 * pacerRest)
	start(1)
	require.Zero(t, told)
}
