package region

import (
	"errors"
	"testing"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
)

func TestTheLaterOfTwoPromotionsWinsWhateverTheClocks(t *testing.T) {
	earlier := claim{term: uint64(time.Now().Add(10 * time.Minute).UnixMilli()), primary: types.Member{Name: "west"}}
	north := record{Self: "north", Term: 1, Primary: "east"}.under("north", nextTerm(1))
	var broken error
	if north.after(earlier).Primary != "north" {
		broken = errors.New("the earlier promotion wins")
	}
	knownissue.Expect(t, "geo10-fast-clock-lets-old-primary-win", "earlier promotion wins", broken)
}
