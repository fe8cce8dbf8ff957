package link

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

// greeted returns a primary with one follower, and a function that has a greeting take some time, end, and be followed by the usual pause.
func greeted(t *testing.T) (*Peers, func(time.Duration, error)) {
	ps, a := new(Peers), &Address{Region: "west", transport: new(http.Transport), hurry: make(chan struct{}, 1)}
	require.False(t, ps.HasLease(), "before it knows whom to ask")
	ps.all = []*Address{a}
	ps.sumLooks()
	require.False(t, ps.HasLease(), "before the first greeting")
	return ps, func(takes time.Duration, err error) {
		began := time.Now()
		time.Sleep(takes)
		ps.note(a, began, err)
		time.Sleep(HelloEvery)
	}
}

func TestAPrimaryThatWasStoppedAsksBeforeItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps, greet := greeted(t)
		greet(time.Hour, context.DeadlineExceeded)
		require.False(t, ps.HasLease(), "a greeting that timed out because this process was stopped")
		require.Len(t, ps.all[0].hurry, 1)
		greet(HelloTimeout, context.DeadlineExceeded)
		require.True(t, ps.HasLease(), "a follower that is down stops no push")

		time.Sleep(LeaseLasts)
		require.False(t, ps.HasLease(), "a forced promotion fits into that pause")
		greet(0, types.Errorf(http.StatusBadGateway, "no backend"))
		require.False(t, ps.HasLease(), "one failure does not show that the follower is still down")
		greet(0, nil)
		require.True(t, ps.HasLease())
	})
}

func TestAPrimaryNeverWaitsForAFollowerThatDies(t *testing.T) {
	for _, takes := range []time.Duration{0, time.Second, HelloTimeout} {
		synctest.Test(t, func(t *testing.T) {
			ps, greet := greeted(t)
			greet(2*time.Second, nil)
			for range 20 {
				require.Less(t, Age(ps.looks.Load().oldest)+takes, LeaseLasts, "the last look lasts until the next greeting ends")
				greet(takes, context.DeadlineExceeded)
			}
		})
	}
}

func TestARefusalStopsAPrimaryUntilTheOtherRegionIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps, greet := greeted(t)
		greet(0, nil)
		for range 20 {
			greet(0, ErrRefused)
			require.False(t, ps.HasLease())
			_, refuser := ps.Obstacles()
			require.Equal(t, "west", refuser)
		}
		greet(HelloTimeout, context.DeadlineExceeded)
		require.True(t, ps.HasLease())
	})
}
