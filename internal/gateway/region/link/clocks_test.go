package link

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/request"
)

func TestARequestNeverLooksOlderThanItIs(t *testing.T) {
	var c clocks
	own := request.ReadClock()
	zero := request.SentAt(http.Header{request.SentHeader: {request.Reading{Clock: own.Clock}.String()}})
	// The gateway reads its clock at a time. The request took there to reach it, and the answer takes back.
	hear := func(clock string, at, there, back time.Duration) {
		c.hear(http.Header{request.ClockHeader: {request.Reading{Clock: clock, Time: at}.String()}}, zero.Add(at-there), zero.Add(at+back))
	}
	looksYoungerBy := func(sent time.Duration) time.Duration {
		header := http.Header{request.SentHeader: {"the client's own"}}
		c.stamp(header, zero.Add(sent))
		if at := request.SentAt(header); !at.IsZero() {
			return at.Sub(zero) - sent
		}
		return -1
	}
	const ms = time.Millisecond
	require.EqualValues(t, -1, looksYoungerBy(0), "no clock has been heard")
	hear(own.Clock, 5*time.Second, 2*time.Second, time.Minute)
	require.Equal(t, 2*time.Second, looksYoungerBy(2*time.Minute))
	hear(own.Clock, 3*time.Minute, 40*ms, 40*ms)
	hear(own.Clock, 4*time.Minute, 30*time.Second, 40*ms)
	hear("another123", time.Hour, 0, 0)
	require.Equal(t, 40*ms, looksYoungerBy(5*time.Minute), "the closest answer counts")
	hear(own.Clock, 6*time.Minute, time.Minute+50*ms, -time.Minute+50*ms) // This machine's clock stood still for a minute.
	require.Equal(t, time.Minute+50*ms, looksYoungerBy(6*time.Minute))
	require.EqualValues(t, -1, looksYoungerBy(time.Hour))

	for i := range 2 * maxClocks {
		hear(fmt.Sprintf("%010d", i), 2*time.Hour, 0, 0)
	}
	require.Len(t, c.heard, maxClocks)
}
