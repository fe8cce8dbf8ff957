package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALaterRestoreOfOneBackupStartsPastAnEarlierOne(t *testing.T) {
	made := time.Now()
	var m manifest
	m.Generation, m.Position = uint64(made.UnixMilli()), 100
	const entriesADay = 5000 * 24 * 3600
	first, second := m.pastEveryPosition(made.Add(24*time.Hour)), m.pastEveryPosition(made.Add(48*time.Hour))
	require.Greater(t, first, m.Position+entriesADay)
	require.Greater(t, second, first+entriesADay)
	require.Greater(t, m.pastEveryPosition(made.Add(-time.Hour)), m.Position, "with a clock that is behind")
}
