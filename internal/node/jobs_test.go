package node

import (
	"fmt"
	"quorate/internal/tools/knownissue"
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

// A turn copies 24 small repositories, which takes about 10 ms of the processors of the three nodes together.
// Nodes that share their cores without knowing it each claim that many turns for every one of them.
func TestARefillTakesLittleOfTheProcessorsThatPushesWaitFor(t *testing.T) {
	const turnTakes = 10 * time.Millisecond
	var broken error
	if share := leastRate * speedUp(0, time.Minute) * turnTakes.Seconds(); share > 0.1 {
		broken = fmt.Errorf("with nothing to spare, copies still take %.0f%% of each core", 100*share)
	}
	knownissue.Expect(t, "zone-empty-restart", "copies still take", broken)
}
