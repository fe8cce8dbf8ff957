package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

// timelinesUpTo returns a past in which each timeline ends at ten times its id.
func timelinesUpTo(last uint64) (past Past) {
	for id := uint64(1); id <= last; id++ {
		past = append(past, &pb.Ancestor{Timeline: id, Position: 10 * id})
	}
	return past
}

func TestAPastGetsBackTheTimelinesOfAnEarlierState(t *testing.T) {
	all := timelinesUpTo(5)
	require.Equal(t, all, Past{all[0], all[3], all[4]}.With(all[:4]))
	require.Equal(t, all, all.With(all.Through(35)))
	require.Empty(t, Past{}.With(all), "its last would not be the state's position")
}

func TestAPastDropsOnlyTimelinesThatAreNeitherRecentNorYoung(t *testing.T) {
	began, source := time.Now(), timelinesUpTo(recentPast+2)
	copied := source[:recentPast+1].Trimmed(began, time.Hour)
	copied = source.With(copied).Trimmed(began.Add(time.Hour/2), time.Hour)
	require.Len(t, copied, recentPast+2)
	require.Len(t, copied.Trimmed(began.Add(61*time.Minute), time.Hour), recentPast+1)
	require.Equal(t, source.Recent(), copied.Trimmed(began.Add(100*time.Hour), time.Hour))
}
