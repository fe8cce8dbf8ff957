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
		require.Equal(t, c.expected, choosePace(c.cores, c.processors, func() float64 { return c.idle }), name)
	}
}
