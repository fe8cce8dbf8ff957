package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

// A collection on one core keeps each message waiting for tens of milliseconds, for a second or two. The backlog hardly shows it.
func TestANodeIsNotSlowForTheDelayThatItsOwnWorkExplains(t *testing.T) {
	for name, c := range map[string]struct {
		took, busy time.Duration
		want       protocol.Health
	}{
		"a collection":              {60 * ms, 32 * ms, protocol.Steady},
		"pauses, or a slow link":    {60 * ms, 0, protocol.SlowNetwork},
		"a collection on that link": {160 * ms, 32 * ms, protocol.SlowNetwork},
	} {
		w := newWatcher(ms, ms, ms)
		w.took["a"], w.reports["a"] = c.took, Report{Busy: c.busy}
		w.pass(2 * time.Second)
		require.Equal(t, withA(c.want), w.all(), name)
		require.Greater(t, w.Observe(w.now, "a", c.took, w.reports["a"]).OverdueAfter, c.took, "%s: it is waited for", name)
	}
}

func TestABusyProcessBlamesNoPeerAndReportsNoLongRoute(t *testing.T) {
	w := newWatcher(ms, ms, ms)
	w.OwnBusy = func() time.Duration { return 32 * ms }
	w.took["a"] = 60 * ms // Only its messages happen to meet the waits.
	w.pass(2 * time.Second)
	require.Equal(t, withA(protocol.Steady), w.all())

	w.took["b"], w.took["c"] = 60*ms, 60*ms
	w.pass(2 * time.Second)
	require.Equal(t, 60*ms, w.RoundTrip())
	require.LessOrEqual(t, w.PeerRoundTrip(), ms)
}

func TestAnIdleNodeIsNotSlowBesideBusyOnes(t *testing.T) {
	w := newWatcher(20*ms, 20*ms, 20*ms)
	w.reports["b"], w.reports["c"] = Report{Busy: 32 * ms}, Report{Busy: 32 * ms}
	w.pass(10 * time.Second)
	require.Equal(t, withA(protocol.Steady), w.all())
}

// All links take 8 ms. B has just started and has measured none, and C's being busy explains all of its own.
func TestANodeIsNotSlowBesidePeersThatReportNoDelay(t *testing.T) {
	w := newWatcher(8*ms, 8*ms, 8*ms)
	w.reports["a"] = Report{PeerRoundTrip: 8 * ms}
	w.pass(10 * time.Second)
	require.Equal(t, withA(protocol.Steady), w.all())

	w.reports["a"] = Report{PeerRoundTrip: 40 * ms}
	w.pass(10 * time.Second)
	require.Equal(t, withA(protocol.SlowNetwork), w.all(), "it is near this process, and far from its peers")
}
