package race

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests run on synctest's clock.
const maxWait = 5 * time.Second

func waited(t *testing.T, turns *Turns, who Racer) time.Duration {
	began := time.Now()
	assert.NoError(t, turns.Wait(t.Context(), who))
	return time.Since(began)
}

// crowded returns turns in which the free turn of repository r is taken.
func crowded(t *testing.T) *Turns {
	turns := New(maxWait)
	turns.Lost(Racer{"r", "first"})
	require.Zero(t, waited(t, turns, Racer{"r", "first"}))
	return turns
}

func TestOnlyLosersWaitAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, loser, engineer := New(maxWait), Racer{"r", "loser"}, Racer{"r", "engineer"}
		turns.Advertised(loser) // No push follows.
		turns.Advertised(engineer)
		turns.Pushing(engineer)
		time.Sleep(time.Second)
		assert.Zero(t, waited(t, turns, loser), "the turn was free")
		assert.Zero(t, waited(t, turns, engineer))
		assert.Zero(t, waited(t, turns, Racer{"other", "loser"}))
		assert.Equal(t, maxGap, waited(t, turns, loser))
		assert.Zero(t, waited(t, turns, loser), "one loss costs two waits")

		turns.Lost(loser)
		time.Sleep(lossLifetime + time.Second)
		assert.Zero(t, waited(t, turns, loser)+waited(t, turns, loser))
		turns.mu.Lock()
		defer turns.mu.Unlock()
		assert.Empty(t, turns.queues)
	})
}

func TestManyPushersWithOneSubjectAreNoLosers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, shared := crowded(t), Racer{"r", "ci"}
		for range 1000 {
			turns.Advertised(shared)
		}
		for range 20_000 {
			time.Sleep(100 * time.Microsecond)
			turns.Pushing(shared)
			turns.Advertised(shared)
			require.Zero(t, waited(t, turns, shared))
		}
	})
}

func TestAWinGoesToWhoeverHasGoneLongestWithoutATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, released := crowded(t), make(chan string, 3)
		for _, subject := range []string{"first", "second", "third"} {
			turns.Lost(Racer{"r", subject})
			go func() { waited(t, turns, Racer{"r", subject}); released <- subject }()
			synctest.Wait()
		}
		turns.Won(Racer{"r", "engineer"}, false)
		synctest.Wait()
		require.Empty(t, released, "a push to a branch of one's own ends no round")
		time.Sleep(time.Millisecond)
		turns.Served(Racer{"r", "second"}) // It has won through another gateway.
		began := time.Now()
		for _, subject := range []string{"third", "first", "second"} {
			turns.Won(Racer{"r", "anyone"}, true)
			require.Equal(t, subject, <-released)
		}
		require.Zero(t, time.Since(began))
	})
}

func TestACrowdThatComesTogetherLeavesInASteadyStreamWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, waits := crowded(t), make([]time.Duration, 500)
		var crowd sync.WaitGroup
		for i := range waits {
			who := Racer{"r", fmt.Sprint(i)}
			turns.Lost(who)
			crowd.Go(func() { waits[i] = waited(t, turns, who) })
		}
		crowd.Wait()
		slices.Sort(waits)
		assert.LessOrEqual(t, waits[len(waits)-1], maxWait)
		assert.InDelta(t, maxWait/2, waits[len(waits)/2], float64(maxGap))
	})
}

func TestAClientThatLeavesTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := crowded(t)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, turns.Wait(ctx, Racer{"r", "first"}), context.Canceled)
		require.Empty(t, turns.queues["r"].waiters)
	})
}
