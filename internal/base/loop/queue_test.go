package loop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/tenant"
)

// testQueue is a queue with a clock of its own.
type testQueue struct {
	queue
	at time.Duration
}

func newTestQueue() *testQueue { return &testQueue{} }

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

func TestATenantGainsNothingBySpreadingItsWorkOverForks(t *testing.T) {
	q, costs := newTestQueue(), map[string]time.Duration{"other/app": time.Millisecond}
	for i := range 150 {
		fork := fmt.Sprint("noisy/app~", i)
		q.add(fork, 20)
		costs[fork] = time.Millisecond
	}
	q.add("other/app", 1000)
	require.InDelta(t, 500, q.run(1000, costs)["other/app"], 1)
	q.add("quiet/app", 1)
	require.Equal(t, map[string]int{"quiet/app": 1}, q.run(1, costs))
}

func TestATenantsTimeFollowsItsWeight(t *testing.T) {
	tenant.Name(map[string]tenant.Named{"gold/": {Tenant: tenant.Tenant{Name: "gold/", Weight: 3}}})
	defer tenant.Name(nil)
	q, costs := newTestQueue(), map[string]time.Duration{"gold/app": time.Millisecond, "other/app": time.Millisecond}
	q.add("gold/app", 1000)
	q.add("other/app", 1000)
	require.InDelta(t, 750, q.run(1000, costs)["gold/app"], 2)
}

func TestATenantsRepositoriesShareItsTime(t *testing.T) {
	q, costs := newTestQueue(), map[string]time.Duration{"a/dear": time.Millisecond, "a/cheap": time.Millisecond / 10, "b/one": time.Millisecond}
	for repo := range costs {
		q.add(repo, 5000)
	}
	ran := q.run(1300, costs)
	require.InDelta(t, 100, ran["a/dear"], 2)
	require.InDelta(t, 1000, ran["a/cheap"], 10)
	require.InDelta(t, 200, ran["b/one"], 2)
	q.add("a/quiet", 1)
	require.Equal(t, 1, q.run(3, costs)["a/quiet"], "it passes its own tenant's storm")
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
	q.accounts.forget(2)
	require.Equal(t, "heavy", q.pop(q.at).account)
	q.accounts.forget(60)
	require.Empty(t, q.accounts.children)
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
