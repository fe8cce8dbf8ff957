package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWaitInWhichTheProcessUsedItsProcessorsIsBusy(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		samples []busySample
		want    time.Duration
	}{
		"a collection":    {[]busySample{{used: 20 * ms, elapsed: 20 * ms, processors: 1, unpolled: 20 * ms}}, 20 * ms},
		"short tasks":     {[]busySample{{used: 5 * ms, elapsed: 5 * ms, processors: 1, unpolled: ms / 5}}, ms / 5},
		"a spare core":    {[]busySample{{used: 20 * ms, elapsed: 20 * ms, processors: 2, unpolled: 20 * ms}}, 0},
		"a fifth of time": {[]busySample{{used: 20 * ms, elapsed: 100 * ms, processors: 1, unpolled: 100 * ms}}, 0},
		"a pause, and the work that has gathered": {[]busySample{
			{used: 2 * ms, elapsed: 80 * ms, processors: 1, unpolled: 80 * ms, queued: 80 * ms},
			{used: 7 * ms, elapsed: 5 * ms, processors: 1, unpolled: ms, queued: 85 * ms},
		}, ms},
		"two long steps while a message is queued": {[]busySample{
			{used: 20 * ms, elapsed: 20 * ms, processors: 1, unpolled: 20 * ms},
			{used: 40 * ms, elapsed: 20 * ms, processors: 1, unpolled: 20 * ms, queued: 20 * ms},
		}, 40 * ms},
	} {
		var m busyMeter
		at := time.Hour
		for _, s := range c.samples {
			at += s.elapsed
			m.look(at, s)
		}
		require.Equal(t, c.want, m.asOf(at), name)
		m.look(at+window, busySample{used: m.used, elapsed: window, processors: 1})
		require.Equal(t, c.want, m.asOf(at+window), "%s: it lasts for the answer", name)
		require.Zero(t, m.asOf(at+3*window), name)
	}
}
