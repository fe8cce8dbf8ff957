package region

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/knownissue"
)

func TestAPlannedSwitchToAnEarlierReleaseMakesNoUnsentFork(t *testing.T) {
	one := pushed(created(nil, 2), "one")
	west := copyAt("west", "east", pushed(one, "two"), 1)
	west.Meta.Origin.Past = nil
	var broken error
	if attempt("north", copyAt("north", "east", one, 1), "west", west, 2).hasUnsent() {
		broken = errors.New("a follower that only lags makes a fork")
	}
	knownissue.Expect(t, "regions5-planned-switch-in-upgrade-makes-unsent-fork", "only lags", broken)
}

func TestAPushThatASnapshotLacksIsKeptAfterASwitch(t *testing.T) {
	snapshot := pushed(created(nil, 2), "one")
	north := copyAt("north", "east", pushed(snapshot, "lost"), 1)
	keepsAfter := func(branches ...string) bool {
		return attempt("north", north, "west", adoptedIn(copyAt("west", "east", pushed(snapshot, branches...), 1), 2), 2).hasUnsent()
	}
	require.True(t, keepsAfter())
	require.True(t, keepsAfter("in its place"))
	var broken error
	if !keepsAfter("in its place", "past it") {
		broken = errors.New("the last copy of a push is overwritten")
	}
	knownissue.Expect(t, "unsent-put-back-before-switch-makes-no-fork", "overwritten", broken)
}
