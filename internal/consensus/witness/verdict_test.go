package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestADiskFollowsTheReopeningsThatItHeededBeforeADoubling(t *testing.T) {
	own := &pb.Watermark{Disk: 1, Starts: 1}
	follows := func(reopenings uint64, doublings uint32) bool {
		return Evidence{Own: own, Heeded: Heeded{Reopenings: 4, Doublings: 1, From: own}, Record: Record{Reopenings: reopenings, Doublings: doublings}}.FollowsReopenings()
	}
	require.True(t, follows(4, 1))
	require.True(t, follows(8, 2))
	require.False(t, follows(8, 1), "the groups have been reopened again")
	require.False(t, follows(9, 2))
}
