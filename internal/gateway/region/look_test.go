package region

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

// greeted returns a primary with one follower, and a function that has a greeting take some time, end, and be followed by the usual pause.
func greeted(t *testing.T) (*Region, func(time.Duration, error)) {
	r, a := new(Region), &address{region: "west", transport: new(http.Transport), hurry: make(chan struct{}, 1)}
	r.standing.Store(&standing{Record: terms.Record{Self: "east", Primary: "east"}, needsLease: true})
	require.False(t, r.Leads(), "before it knows whom to ask")
	r.addresses.all = []*address{a}
	r.addresses.sumLooks()
	require.False(t, r.Leads(), "before the first greeting")
	return r, func(takes time.Duration, err error) {
		began := time.Now()
		time.Sleep(takes)
		r.addresses.note(a, began, err)
		time.Sleep(helloEvery)
	}
}

func TestAPrimaryThatWasStoppedAsksBeforeItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greet := greeted(t)
		greet(time.Hour, context.DeadlineExceeded)
		require.False(t, r.Leads(), "a greeting that timed out because this process was stopped")
		require.Len(t, r.addresses.all[0].hurry, 1)
		greet(helloTimeout, context.DeadlineExceeded)
		require.True(t, r.Leads(), "a follower that is down stops no push")

		time.Sleep(trustLasts)
		require.False(t, r.Leads(), "a forced promotion fits into that pause")
		greet(0, types.Errorf(http.StatusBadGateway, "no backend"))
		require.False(t, r.Leads(), "one failure does not show that the follower is still down")
		greet(0, nil)
		require.True(t, r.Leads())
	})
}

func TestAPrimaryNeverWaitsForAFollowerThatDies(t *testing.T) {
	for _, takes := range []time.Duration{0, time.Second, helloTimeout} {
		synctest.Test(t, func(t *testing.T) {
			r, greet := greeted(t)
			greet(2*time.Second, nil)
			for range 20 {
				require.Less(t, age(r.addresses.looks.Load().oldest)+takes, trustLasts, "the last look lasts until the next greeting ends")
				greet(takes, context.DeadlineExceeded)
			}
		})
	}
}

func TestARefusalStopsAPrimaryUntilTheOtherRegionIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greet := greeted(t)
		greet(0, nil)
		for range 20 {
			greet(0, errRefused)
			require.False(t, r.Leads())
			_, err := r.settled(t.Context())
			require.ErrorContains(t, err, "west refuses this one")
		}
		greet(helloTimeout, context.DeadlineExceeded)
		require.True(t, r.Leads())
	})
}

func TestAPrimaryWithoutALookTellsNoFollowerThatItsStateIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := greeted(t)
		r.standing.Load().members = map[string]types.Member{"cache": {SecretHash: hashOf("the cache's")}}
		call := newCall(t.Context(), &standing{Record: terms.Record{Secret: "the cache's"}}, "changes", new(regionpb.ChangesRequest))
		require.ErrorIs(t, r.serve(nil, call), errSwitching)
	})
}
