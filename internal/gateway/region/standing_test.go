package region

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
)

func TestAnOpeningThatAnotherHasJustEndedSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, own := new(Region), record{Self: "west", Term: 1, Primary: "east", Phase: opening, Next: 2}
		r.standing.Store(&standing{record: own})
		ended := make(chan error, 1)
		go func() { ended <- r.endOpening(t.Context(), own.Term, errSwitching) }()
		synctest.Wait()
		r.standing.Store(&standing{record: own.under(own.Self, own.Next)})
		r.changed.Fire()
		require.NoError(t, <-ended)
	})
}

func TestARegionThatWasNeverPromotedStillMarksItsCursors(t *testing.T) {
	r := new(Region)
	require.Zero(t, r.Promoted())
	r.standing.Store(&standing{record: record{Self: "east", Term: 5, Primary: "east"}})
	require.EqualValues(t, 1, r.Promoted(), "a successor's clock may be behind that of the cursor's node")
}

func TestTheLaterOfTwoPromotionsWinsWhateverTheClocks(t *testing.T) {
	earlier := claim{term: uint64(time.Now().Add(10 * time.Minute).UnixMilli()), primary: types.Member{Name: "west"}}
	north := record{Self: "north", Term: 1, Primary: "east"}.under("north", nextTerm(1))
	var broken error
	if north.after(earlier).Primary != "north" {
		broken = errors.New("the earlier promotion wins")
	}
	knownissue.Expect(t, "geo10-fast-clock-lets-old-primary-win", "earlier promotion wins", broken)
}
