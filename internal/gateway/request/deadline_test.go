package request

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/activity"
	"quorate/internal/process/telemetry"
)

func TestOnlyBytesAtTheLeastRateKeepARequestGoing(t *testing.T) {
	const allowance, forever = time.Minute, time.Hour
	for name, c := range map[string]struct {
		first, eachSecond int
		allowed, lasts    time.Duration
	}{
		"it stalls":                      {lasts: allowance},
		"it stalls after a fast upload":  {first: 8 << 30, lasts: allowance},
		"it only hears keep-alives":      {eachSecond: 40, lasts: allowance},
		"it moves half of the rate":      {eachSecond: LeastRate / 2, lasts: 2 * allowance},
		"it moves the rate":              {eachSecond: LeastRate, lasts: forever},
		"it is allowed longer at first":  {allowed: 5 * allowance, eachSecond: 40, lasts: 5 * allowance},
		"it is allowed less than it has": {allowed: time.Second, lasts: allowance},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := &Log{RequestTime: allowance, Later: func(telemetry.Line) {}, Activity: &activity.Tally{}}
				watch := func() (context.Context, *Request) {
					ctx, r := log.Begin(t.Context(), Push, "http", "")
					r.Watch()
					return ctx, r
				}
				finished, neighbour := watch()
				ctx, r := watch()
				neighbour.Finish()
				began := time.Now()
				r.Allow(c.allowed)
				for r.Received(c.first); ctx.Err() == nil && time.Since(began) < forever; r.Sent(c.eachSecond) {
					time.Sleep(time.Second)
				}
				require.InDelta(t, c.lasts, time.Since(began), float64(3*sweepGap))
				require.Equal(t, c.lasts < forever, r.Overdue())
				require.Equal(t, c.lasts < forever, r.ReadTime(time.Hour) <= 0)
				require.GreaterOrEqual(t, r.WriteTime(time.Hour), lastWordTime)
				<-finished.Done()
				require.True(t, len(log.watched.requests) == 1 && log.watched.requests[0] == r)
				derived, cancel := context.WithCancel(ctx)
				defer cancel()
				r.Finish()
				require.ErrorIs(t, derived.Err(), context.Canceled)
				time.Sleep(2 * sweepGap)
				synctest.Wait()
				require.False(t, log.watched.sweeping)
			})
		})
	}
}
