package region

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/terms"
)

func TestAnOpeningThatAnotherHasJustEndedSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, own := new(Region), terms.Record{Self: "west", Term: 1, Primary: "east", Phase: terms.Opening, Next: 2}
		r.standing.Store(&standing{Record: own})
		ended := make(chan error, 1)
		go func() { ended <- r.endOpening(t.Context(), own.Term, link.ErrSwitching) }()
		synctest.Wait()
		r.standing.Store(&standing{Record: own.Under(own.Claimed())})
		r.changed.Fire()
		require.NoError(t, <-ended)
	})
}

func TestARegionThatWasNeverPromotedStillMarksItsCursors(t *testing.T) {
	r := new(Region)
	require.Zero(t, r.Promoted())
	r.standing.Store(&standing{Record: terms.Record{Self: "east", Term: 5, Primary: "east"}})
	require.EqualValues(t, 1, r.Promoted(), "a successor's clock may be behind that of the cursor's node")
}
