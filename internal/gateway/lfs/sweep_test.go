package lfs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewaysWhoseClocksDifferDeleteNothingEarly(t *testing.T) {
	spare := map[string]int64{"file": 1}
	for _, skew := range []time.Duration{0, time.Minute, 11 * time.Hour, 13 * time.Hour, 48 * time.Hour, 1000 * sweepGap} {
		var last tally
		var began time.Time
		start := time.Now()
		// look has each gateway sweep if that is due, as sweepIfDue does.
		look := func(hour int, skews ...time.Duration) {
			for _, ahead := range skews {
				if now := start.Add(time.Duration(hour)*time.Hour + ahead); now.Sub(began).Abs() >= sweepGap {
					began, last = now, last.next(spare, now)
				}
			}
		}
		for hour := range 13 * 24 {
			look(hour, 0, skew)
			require.Empty(t, last.due(), "after %d hours with clocks %s apart", hour, skew)
		}
		for hour := 13 * 24; hour < 30*24; hour++ {
			look(hour, 0)
		}
		require.NotEmpty(t, last.due(), "once a clock that was %s ahead is right", skew)
	}
}
