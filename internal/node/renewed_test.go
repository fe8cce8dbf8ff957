package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefilledNodeStillWaitsForRightsAfterARestart(t *testing.T) {
	dir := t.TempDir()
	start := func(disk uint64, renewed bool) bool {
		notes := openNotes(dir)
		require.NoError(t, notes.startOn(disk, false))
		return notes.keepRenewed(disk, renewed)
	}
	require.False(t, start(7, false))
	require.True(t, start(8, true))
	require.True(t, start(8, false))
	openNotes(dir).setRenewed(0)
	require.False(t, start(8, false))
}
