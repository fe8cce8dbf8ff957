package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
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
	var broken error
	if after := m.Observe(0, "c", time.Millisecond, Report{}).OverdueAfter; after < backlog {
		broken = fmt.Errorf("it is overdue after %v, while its peers queue for %v", after, backlog)
	}
	knownissue.Expect(t, "overload-changes-coordinators", "it is overdue after", broken)
}
