package clustermap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This machine is 40 days ahead. Its own node says the same, another tells the right time, and the third is down.
func TestOneMachineCannotMakeATimeHaveCome(t *testing.T) {
	var c clock
	require.Zero(t, c.earliest())
	own := time.Now().Round(0)
	right := own.Add(-40 * 24 * time.Hour)
	c.compare([]time.Time{own, right}, 3)
	require.WithinDuration(t, right, c.earliest(), time.Hour)

	c.compare([]time.Time{own, own, own}, 3)
	require.WithinDuration(t, own, c.earliest(), time.Hour)
}
