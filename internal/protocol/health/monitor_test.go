package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

const ms = time.Millisecond

// watcher samples three nodes every 10 ms.
type watcher struct {
	*Monitor
	now     time.Duration
	took    map[string]time.Duration
	reports map[string]Report
}

func newWatcher(a, b, c time.Duration) *watcher {
	w := &watcher{Monitor: New(Defaults()), took: map[string]time.Duration{"a": a, "b": b, "c": c}, reports: map[string]Report{}}
	for node := range w.took {
		w.SetLiveness(0, node, Answering)
	}
	w.pass(5 * time.Second)
	return w
}

func (w *watcher) pass(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += 10 * ms {
		for _, node := range []string{"a", "b", "c"} {
			w.Observe(w.now, node, w.took[node], w.reports[node])
		}
	}
}

func (w *watcher) all() [3]protocol.Health {
	return [...]protocol.Health{w.Health(w.now, "a"), w.Health(w.now, "b"), w.Health(w.now, "c")}
}

func withA(a protocol.Health) [3]protocol.Health {
	return [...]protocol.Health{a, protocol.Steady, protocol.Steady}
}

func TestSlownessIsRelativeToTheOtherNodes(t *testing.T) {
	require.Equal(t, withA(protocol.SlowNetwork), newWatcher(30*ms, ms, ms).all())
	require.Equal(t, withA(protocol.Steady), newWatcher(30*ms, 30*ms, ms).all(), "two of three zones are far away")
	require.Equal(t, withA(protocol.SlowNetwork), newWatcher(130*ms, 30*ms, ms).all())
	require.Equal(t, withA(protocol.Steady), newWatcher(3*ms, ms/10, ms/10).all(), "too little to act on")
}

func TestNoNodeIsBlamedWhenAllSlowDownTogether(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	w.took = map[string]time.Duration{"a": 200 * ms, "b": 200 * ms, "c": 200 * ms}
	for range 100 {
		w.pass(10 * ms)
		require.Equal(t, withA(protocol.Steady), w.all())
	}
}

func TestABusyNodeIsNotSlowButOneThatPausesIs(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	w.took["a"], w.reports["a"] = 40*ms, Report{Backlog: 30 * ms}
	w.pass(5 * time.Second)
	require.Equal(t, withA(protocol.Steady), w.all())

	for range 20 { // Only some pauses find tasks in the queue.
		w.reports["a"] = Report{Backlog: 40 * ms}
		w.pass(window)
		w.reports["a"] = Report{}
		w.pass(3 * window)
	}
	require.Equal(t, withA(protocol.SlowNetwork), w.all())
}

func TestOnePauseIsNotSlowness(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	for range 1000 {
		w.Observe(w.now, "a", time.Second, Report{})
	}
	w.pass(time.Second)
	require.Equal(t, withA(protocol.Steady), w.all())
}

func TestAStalledDiskIsAvoidedAtOnceAndIsSlowIfItLasts(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	w.reports["a"] = Report{SyncDelay: 60 * ms}
	w.pass(10 * ms)
	require.Equal(t, withA(protocol.Overdue), w.all())
	w.pass(time.Second)
	require.Equal(t, withA(protocol.SlowDisk), w.all())
}

func TestEachRelapseLengthensTheWaitForRecovery(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	var waits []time.Duration
	for range 3 {
		w.took["a"] = 100 * ms
		w.pass(time.Second)
		w.took["a"] = ms
		began := w.now
		for w.all() != withA(protocol.Steady) {
			w.pass(time.Second)
		}
		waits = append(waits, w.now-began)
	}
	require.Equal(t, []time.Duration{8 * time.Second, 23 * time.Second, 83 * time.Second}, waits)
}

func TestAMarkAndItsPingsEndAsSoonAfterARelapse(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	for range 4 {
		w.took["a"] = 100 * ms
		w.pass(time.Second)
		require.Equal(t, withA(protocol.SlowNetwork), w.all())
		w.took["a"] = ms
		w.pass(9 * time.Second)
		v := w.Observe(w.now, "a", ms, Report{})
		require.Equal(t, protocol.Steady, v.Slow)
		require.Zero(t, v.PingGap)
	}
	require.Equal(t, withA(protocol.Relapsed), w.all())
}

func TestANodeThatIsQuickAgainIsBetterThanOneThatIsSlowNow(t *testing.T) {
	w := newWatcher(100*ms, ms, ms)
	w.took["a"] = ms
	w.pass(lateFor + time.Second)
	require.Equal(t, withA(protocol.Recovering), w.all())
	w.took["a"] = 100 * ms
	w.pass(10 * ms)
	require.Equal(t, withA(protocol.SlowNetwork), w.all())
}

func TestANodeThatReturnsRecoversUntilItHasRepairedItself(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	w.SetLiveness(w.now, "a", Down)
	require.Equal(t, withA(protocol.Down), w.all())
	w.SetLiveness(w.now, "a", Answering)
	require.Equal(t, withA(protocol.Recovering), w.all())
	w.reports["a"] = Report{Repairing: true}
	w.pass(time.Minute)
	require.Equal(t, withA(protocol.Recovering), w.all())
	w.reports["a"] = Report{}
	w.pass(10 * ms)
	require.Equal(t, withA(protocol.Steady), w.all())
}

func TestTimeoutsFollowTheRoundTrip(t *testing.T) {
	near, far := newWatcher(ms, ms, ms), newWatcher(400*ms, 400*ms, 400*ms)
	require.Equal(t, 7*ms, near.Observe(near.now, "a", 0, Report{}).OverdueAfter)
	require.Equal(t, 1600*ms, far.Observe(far.now, "a", 0, Report{}).DownAfter)
}

func TestHalfOfThePeersMayHaveStalledDisks(t *testing.T) {
	m, delays := New(Defaults()), map[string]time.Duration{"a": time.Second, "b": time.Second, "c": ms, "d": ms}
	var now time.Duration
	for ; now < 5*time.Second; now += 10 * ms {
		for node, delay := range delays {
			m.SetLiveness(now, node, Answering)
			m.Observe(now, node, ms, Report{SyncDelay: delay})
		}
	}
	require.Equal(t, protocol.SlowDisk, m.Health(now, "a"))
	require.Equal(t, protocol.Steady, m.Health(now, "c"))
}
