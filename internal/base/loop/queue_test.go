package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testQueue is a queue with a clock of its own.
type testQueue struct {
	queue
	at time.Duration
}

func newTestQueue() *testQueue {
	return &testQueue{queue: queue{accounts: map[string]*account{}}}
}

func (q *testQueue) add(account string, count int) {
	for range count {
		q.push(&task{account: account, readyAt: q.at})
	}
}

// run runs tasks that cost what is given for their accounts, and counts them by account.
func (q *testQueue) run(count int, costs map[string]time.Duration) map[string]int {
	ran := map[string]int{}
	for range count {
		t := q.pop(q.at)
		ran[t.account]++
		q.at += costs[t.account]
		q.charge(t.account, costs[t.account])
	}
	return ran
}

func TestAccountsShareTheTimeAndNotTheTurns(t *testing.T) {
	q, costs := newTestQueue(), map[string]time.Duration{"dear": time.Millisecond, "cheap": time.Millisecond / 10}
	q.add("dear", 5000)
	q.add("cheap", 5000)
	ran := q.run(1100, costs)
	require.InDelta(t, 100, ran["dear"], 1)
	require.InDelta(t, 1000, ran["cheap"], 1)
}

func TestAQuietAccountPassesAStormThatCameAtOnce(t *testing.T) {
	q, costs := newTestQueue(), map[string]time.Duration{"storm": heavyUse / 4}
	q.add("storm", 5000)
	q.add("quiet", 1)
	require.Equal(t, map[string]int{"storm": 4, "quiet": 1}, q.run(5, costs))
	q.add("quiet", 1)
	require.Equal(t, map[string]int{"quiet": 1}, q.run(1, costs))
	require.Zero(t, q.oldest(q.at), "the storm's wait is the backlog")
}

func TestATaskWithNoAccountWaitsForABatchUnlessFewAccountsAreLight(t *testing.T) {
	for name, c := range map[string]struct {
		light, heavy int
		waits        bool
	}{"all light": {1000, 0, true}, "all heavy": {0, 1000, true}, "a light one beside a storm": {1, 1000, false}} {
		q := newTestQueue()
		q.at = time.Minute
		q.charge("heavy", time.Second)
		q.add("light", c.light)
		q.add("heavy", c.heavy)
		q.run(900, nil)
		q.at++
		q.add("", 1)
		if c.waits {
			require.NotEmpty(t, q.pop(q.at+maxUrgentWait/2).account, name)
			q.at += maxUrgentWait
		}
		require.Empty(t, q.pop(q.at+maxUrgentWait/100).account, name)
	}
}

func TestAHeavyAccountIsNotStarvedByLightOnes(t *testing.T) {
	q := newTestQueue()
	q.charge("heavy", 3*heavyUse)
	q.add("heavy", 1)
	q.add("light", 2)
	require.Equal(t, "light", q.pop(q.at).account)
	q.forget(2 * halfLife)
	require.Equal(t, "heavy", q.pop(q.at).account)
	q.forget(time.Minute)
	require.Empty(t, q.accounts)
}

func TestHandshakesGetAThirdOfTheTimeByAddressAndMakeNoBacklog(t *testing.T) {
	q, crowd, quiet := newTestQueue(), Handshake("crowd"), Handshake("quiet")
	q.add(crowd, 5000)
	q.add(quiet, 10)
	q.at = time.Minute
	q.forget(q.at)
	require.Equal(t, q.at, q.oldest(q.at))
	q.add("", 300)
	q.add("r", 300)
	costs := map[string]time.Duration{crowd: time.Millisecond, quiet: time.Millisecond, "": time.Millisecond, "r": time.Millisecond}
	require.Equal(t, 10, q.run(60, costs)[quiet])
	require.Equal(t, 280, q.run(840, costs)[crowd])
	require.Equal(t, map[string]int{crowd: 100}, q.run(100, costs), "spare time is not left unused")
}

func TestAQueueThatHasRunDryHasNoStandingBacklog(t *testing.T) {
	var s scheduler
	s.enqueue(&task{}, time.Second)
	s.enqueue(&task{}, 2*time.Second)
	s.load.noteBacklog(2*time.Second, time.Second)
	require.InEpsilon(t, time.Second, s.load.standingAsOf(2*time.Second), 0.01)
	for range 2 {
		s.queue.pop(2 * time.Second)
	}
	s.enqueue(&task{}, 2*time.Second)
	require.Equal(t, time.Millisecond, s.load.standingAsOf(2*time.Second+time.Millisecond))
}
