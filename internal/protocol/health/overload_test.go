package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

func TestANodeIsNotOverdueWithinTheLongBacklogThatItHasJustReported(t *testing.T) {
	m := New(Defaults())
	var calm Verdict
	for i := range maxWindows {
		calm = m.Observe(time.Duration(i)*window, "a", time.Millisecond, Report{})
	}
	brief := m.Observe(maxWindows*window, "a", time.Millisecond, Report{Backlog: window / 2})
	require.Equal(t, calm.OverdueAfter, brief.OverdueAfter)
	busy := m.Observe((maxWindows+1)*window, "a", time.Millisecond, Report{Backlog: 3 * window})
	require.Greater(t, busy.OverdueAfter, 3*window)
	require.Equal(t, calm.DownAfter, busy.DownAfter)
}

func TestAWriteThatABacklogExplainsIsNoStalledDisk(t *testing.T) {
	for backlog, stalled := range map[time.Duration]bool{0: true, 3 * window: false} {
		m := New(Defaults())
		for _, name := range []string{"a", "b", "c"} {
			m.Observe(0, name, time.Millisecond, Report{SyncDelay: time.Millisecond})
		}
		require.Equal(t, stalled, m.Observe(window, "a", time.Millisecond, Report{SyncDelay: 2 * window, Backlog: backlog}).Stalled)
	}
}

// A node that shares its cores may get none for a while, before it has been able to report a backlog.
func TestANodeThatFallsSilentAsAnOverloadBeginsIsNotSoonOverdue(t *testing.T) {
	const backlog = 4 * window
	m := New(Defaults())
	m.Observe(0, "a", time.Millisecond, Report{Backlog: backlog})
	m.Observe(0, "b", time.Millisecond, Report{Backlog: backlog})
	require.GreaterOrEqual(t, m.Observe(0, "c", time.Millisecond, Report{}).OverdueAfter, backlog)
}

func TestAnOverloadExcusesASilenceThatBeganBeforeItShowed(t *testing.T) {
	const backlog = 2 * window
	m := New(Defaults())
	m.Observe(0, "a", time.Millisecond, Report{})
	m.Observe(0, "b", time.Millisecond, Report{})
	m.SetLiveness(window/2, "a", Overdue)
	require.Equal(t, protocol.Overdue, m.Health(window/2, "a"))
	m.Observe(backlog, "b", time.Millisecond, Report{Backlog: backlog})
	require.Equal(t, protocol.Steady, m.Health(backlog, "a"))
	require.Equal(t, protocol.Overdue, m.Health(2*backlog, "a"))
}

// A backlog of under a window excuses a silence at once only if others have it too. A brief pause makes one on its own node alone.
func TestANodeIsNotOverdueWithinTheFirstShortBacklogOfAnOverload(t *testing.T) {
	const backlog = window * 9 / 10
	m := New(Defaults())
	var now time.Duration
	for ; now < maxAge; now += window {
		m.Observe(now, "a", time.Millisecond, Report{})
		m.Observe(now, "b", time.Millisecond, Report{})
	}
	m.Observe(now, "b", time.Millisecond, Report{Backlog: backlog})
	v := m.Observe(now, "a", time.Millisecond, Report{Backlog: backlog})
	s := Silence{countedAt: now}
	for end := now + backlog/2; now < end; now += Tick {
		m.SetLiveness(now, "a", s.Count(now, &v))
	}
	require.NotEqual(t, protocol.Overdue, m.Health(now, "a"))
}

func TestANodeIsNotSlowBesideOthersThatQueueAsLong(t *testing.T) {
	const delay = 3 * window
	for backlog, want := range map[time.Duration]protocol.Health{0: protocol.SlowNetwork, delay: protocol.Steady} {
		m := New(Defaults())
		var v Verdict
		for now := time.Duration(0); now < time.Second; now += window {
			m.Observe(now, "b", time.Millisecond, Report{Backlog: backlog})
			v = m.Observe(now, "a", delay, Report{})
		}
		require.Equal(t, want, v.Slow)
	}
}

func TestANodeThatFallsSilentAsAnOverloadBeginsIsNotSoonDown(t *testing.T) {
	m := New(Defaults())
	m.Observe(0, "a", time.Millisecond, Report{Backlog: time.Second})
	require.GreaterOrEqual(t, m.Observe(0, "b", time.Millisecond, Report{}).DownAfter, time.Second)
}

// These are the figures of a real overload, in which the group of a paused coordinator waited for over four seconds.
func TestNoOverloadExcusesASilenceOfAllAPushsTime(t *testing.T) {
	const backlog, roundTrip, silence = 1800 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond
	m := New(Defaults())
	var v Verdict
	var now time.Duration
	for ; now < maxAge; now += window {
		m.Observe(now, "b", roundTrip, Report{Backlog: backlog})
		v = m.Observe(now, "a", roundTrip, Report{Backlog: backlog})
	}
	s := Silence{countedAt: now}
	for end := now + silence; now < end; now += Tick {
		m.SetLiveness(now, "a", s.Count(now, &v))
	}
	require.Equal(t, protocol.Overdue, m.Health(now, "a"), "its groups move, but it still counts as up")
}

func TestTheBacklogOfItsOwnBriefPauseSlowsNoFailoverFromANode(t *testing.T) {
	m := New(Defaults())
	var calm Verdict
	var now time.Duration
	for ; now < maxAge; now += window {
		m.Observe(now, "b", time.Millisecond, Report{})
		calm = m.Observe(now, "a", time.Millisecond, Report{})
	}
	require.Equal(t, calm.OverdueAfter, m.Observe(now, "a", time.Millisecond, Report{Backlog: window * 9 / 10}).OverdueAfter)
}
