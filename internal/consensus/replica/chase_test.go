package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplicaAsksForASlowerStormOnlyIfThatWouldHelp(t *testing.T) {
	c := chase{since: time.Unix(1e9, 0), published: 1000, latest: 2000}
	now := c.since.Add(2 * time.Second)
	require.True(t, c.isLosing(now, 1100, 2100), "it only keeps pace")
	require.False(t, c.isLosing(now, 2000, 2600), "it is about to catch up")
	require.False(t, c.isLosing(now, 1100, 2010), "new pushes are not the cause")
	require.False(t, c.isLosing(now, 1000, 2100), "it is stuck")
}
