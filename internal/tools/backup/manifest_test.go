package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStateAfterAnotherReopeningOfTheSameLineageBeginsANewChain(t *testing.T) {
	var last manifest
	last.Position, last.Reopened = 10, []time.Time{time.UnixMilli(1)}
	next := last
	next.Position++
	require.True(t, next.follows(last))
	next.Reopened = []time.Time{time.UnixMilli(2)}
	require.False(t, next.follows(last))
}

func TestASwitchThatLostAPushWhichCameDuringTheLastSaveBeginsANewChain(t *testing.T) {
	last := manifest{Bundles: []bundle{{stamp: stamp{Position: 4}}}}
	last.Position, last.Version = 3, "three"
	next := manifest{Description: last.Description}
	require.False(t, next.follows(last), "before the promoted region's first write")

	next.Position, next.PositionOffset, next.Version, next.Promoted = 1005, 1000, "later", time.UnixMilli(1)
	next.InheritedThrough = 3
	require.False(t, next.follows(last), "after it")
	next.InheritedThrough = 4
	require.True(t, next.follows(last), "if the push crossed")
}
