package storm

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// world is a gateway that is slow while more than capacity requests a second come in.
type world struct {
	Brake
	now time.Time
	// admitted is the rate at which the storm came in during the last tick.
	admitted int
	// free is when the storm's clients, who wait for their answers, can ask again.
	free time.Time
}

const (
	capacity = 10_000
	tick     = 10 * time.Millisecond
)

// run plays that many seconds, and returns the storm's mean rate in the last.
func (w *world) run(t *testing.T, seconds, stormRate, othersRate int) (mean int) {
	const ticks = int(time.Second / tick)
	for range seconds {
		mean = 0
		for range ticks {
			w.now = w.now.Add(tick)
			took := 300 * time.Microsecond
			if w.admitted+othersRate > capacity {
				took *= 20
			}
			for i := range othersRate / ticks {
				require.Zero(t, w.reserve(w.now, strconv.Itoa(i)))
				w.Observe(strconv.Itoa(i), took)
			}
			for w.admitted = 0; w.admitted < stormRate && w.free.Before(w.now.Add(tick)); w.admitted += ticks {
				w.free = w.now.Add(w.reserve(w.now, "storm"))
			}
			mean += w.admitted / ticks
		}
	}
	return mean
}

func TestAStormIsHeldOnlyWhileItSlowsOthers(t *testing.T) {
	w := &world{now: time.Unix(1, 0)}
	w.run(t, 2, 0, 1000)
	require.Equal(t, 8000, w.run(t, 3, 8000, 1000), "within capacity")

	held := w.run(t, 5, 30_000, 1000)
	require.Less(t, held, capacity)
	require.Greater(t, held, capacity/2)

	require.Equal(t, 30_000, w.run(t, 4, 30_000, 0), "alone")
}

func TestOverloadFromEverywhereHoldsNobody(t *testing.T) {
	w := &world{now: time.Unix(1, 0)}
	w.run(t, 2, 0, 1000)
	require.Equal(t, 5000, w.run(t, 5, 5000, 20_000))
}
