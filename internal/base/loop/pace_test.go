package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessIsEagerOnlyWithWorkThatQueuesAndProcessorsToSpare(t *testing.T) {
	for name, c := range map[string]struct {
		cores, idle float64
		processors  int
		expected    pace
	}{
		"half of the machine is idle": {2, 0.5, 16, eager},
		"it shares a machine":         {2, 0.5, 7, eager},
		"others use the machine":      {2, 0.1, 16, thrifty},
		"it has little to do":         {0.1, 0.9, 16, thrifty},
		"its quota is small":          {2, 0.9, 4, thrifty},
	} {
		require.Equal(t, c.expected, choosePace(thrifty, c.cores, c.processors, func() (float64, bool) { return c.idle, true }), name)
	}
}

func TestEagernessDoesNotEndByTheTimeThatItUses(t *testing.T) {
	after := func(last pace, idle float64) pace {
		return choosePace(last, 2, 7, func() (float64, bool) { return idle, true })
	}
	require.Equal(t, thrifty, after(thrifty, 0.25))
	require.Equal(t, eager, after(eager, 0.25))
	require.Equal(t, thrifty, after(eager, peakIdleShare))
}

func TestOnlyAProcessThatIsShortOfProcessorsHasFewRunners(t *testing.T) {
	require.Equal(t, 8, runnersFor(0.1, 0.05, 8), "a crowd may come after a quiet time")
	require.Equal(t, 4, runnersFor(2, 4, 8))
	require.Equal(t, 8, runnersFor(7, 8, 8))
}
