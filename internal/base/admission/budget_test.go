package admission

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

const testLimit, unit = 1 << 20, 1 << 10

func newTestBudget() *Budget {
	return NewBudget(testLimit, prometheus.NewGauge(prometheus.GaugeOpts{}), prometheus.NewCounter(prometheus.CounterOpts{}))
}

// fill makes reservations of one unit until a hundred in a row are refused.
func fill(next func(i int) Reservation) (all []*Reservation) {
	for i, refused := 0, 0; refused < 100; i++ {
		if r := next(i); r.Take(unit) == nil {
			all, refused = append(all, &r), 0
		} else {
			refused++
		}
	}
	return all
}

func TestNobodyTakesTheLastRoomOfAnother(t *testing.T) {
	for name, flood := range map[string]func(b *Budget){
		"one request": func(b *Budget) {
			r := b.For("big/app")
			for range testLimit / unit {
				_ = r.Take(unit)
			}
		},
		"one tenant, with any number of repositories and clients": func(b *Budget) {
			fill(func(i int) Reservation { return b.ForHolder(fmt.Sprint("big/app", i), fmt.Sprint(i)) })
		},
		"the reads of any number of tenants": func(b *Budget) {
			fill(func(i int) Reservation { return b.For(fmt.Sprint("tenant", i, "/app")).AsRead(true) })
		},
		"one client's connections": func(b *Budget) { fill(func(int) Reservation { return b.ForConnection("bot") }) },
	} {
		b := newTestBudget()
		flood(b)
		push := b.ForHolder("quiet/app", "ada")
		require.NoError(t, push.Take(testLimit/16), name)
	}
}

func TestOneRequestCanHoldTheLimitAndNoMore(t *testing.T) {
	b := newTestBudget()
	b.TooLarge = context.Canceled
	r := b.ForHolder("app", "ada").AsRead(true)
	require.ErrorIs(t, r.Take(testLimit), b.TooLarge)
	require.NoError(t, r.Take(b.Limit()))
	r.Release()
	require.NoError(t, r.TakeUpTo(10*testLimit), "what cannot be split is served all the same")
	second := b.For("other")
	require.ErrorIs(t, second.TakeUpTo(10*testLimit), ErrBusy)
	r.Release()
	require.Zero(t, b.Used())
	require.Zero(t, len(b.byTenant)+len(b.byRepo)+len(b.byHolder)+int(b.usedByReads))
	for bytes := range int64(100) {
		require.GreaterOrEqual(t, (&Budget{limit: LimitToFit(bytes)}).Limit(), bytes)
	}
}

// await begins to wait for one unit, and returns once it waits or has its answer.
func await(ctx context.Context, r Reservation) (*Reservation, chan error) {
	done := make(chan error, 1)
	go func() { done <- r.Await(ctx, unit) }()
	synctest.Wait()
	return &r, done
}

func TestABurstWaitsInOrderAndOthersPassIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBudget()
		bot := b.ForHolder("ci/app", "bot")
		held := fill(func(int) Reservation { return bot })
		leaving, leave := context.WithCancel(t.Context())
		_, left := await(leaving, bot)
		var answers []chan error
		for range 10 * standingWaiters {
			r, done := await(t.Context(), bot)
			held, answers = append(held, r), append(answers, done)
		}
		ada, done := await(t.Context(), b.ForHolder("ci/app", "ada"))
		require.NoError(t, <-done)
		ada.Release()
		leave()
		require.ErrorIs(t, <-left, context.Canceled)

		time.Sleep(standingWait + time.Second)
		_, done = await(t.Context(), bot)
		require.ErrorIs(t, <-done, ErrBusy, "a queue that does not drain takes no more")
		for i, r := range held {
			time.Sleep(time.Second) // The whole burst takes far longer than stuckWait.
			if r.Release(); i < len(answers) {
				require.NoError(t, <-answers[i])
			}
		}
		require.Zero(t, b.Used())
		require.Empty(t, b.queues)
	})
}

func TestAQueueThatIsStuckIsToldBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBudget()
		fill(func(int) Reservation { return b.For("app") })
		_, done := await(t.Context(), b.For("app"))
		require.ErrorIs(t, <-done, ErrBusy)
		require.Empty(t, b.queues)
	})
}
