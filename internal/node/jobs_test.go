package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkBeginsAtItsLeastRateAndRisesWhilePushesNeedNotWait(t *testing.T) {
	require.InDelta(t, 1, speedUp(1, 0), 0, "a node that has just returned has seen no push")
	require.InDelta(t, 7, speedUp(0.9, 2*time.Second), 0)
	require.InDelta(t, 64, speedUp(0.9, 6*time.Second), 0)
	require.InDelta(t, 1, speedUp(0, time.Minute), 0)
	require.InDelta(t, spareFactor, speedUp(1, unhinderedAfter), 0)
}
