package space

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatTheLogHasYetToWriteCountsOnce(t *testing.T) {
	var m Meter
	m.Set(150, 1000, 100)
	m.Buffer(40)
	m.Set(150, 1000, 100) // A measurement does not show it.
	require.NoError(t, m.Admit(10))
	require.ErrorIs(t, m.Admit(11), ErrFull)

	m.Flushed(45)
	require.NoError(t, m.Admit(5))
	require.ErrorIs(t, m.Admit(6), ErrFull)
}
