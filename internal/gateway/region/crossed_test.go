package region

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestAPlannedSwitchToAnEarlierReleaseMakesNoUnsentFork(t *testing.T) {
	one := pushed(created(nil, 2), "one")
	west := copyAt("west", "east", pushed(one, "two"), 1)
	west.Meta.Origin.Past = nil
	c := attempt("north", copyAt("north", "east", one, 1), "west", west, 2)
	require.True(t, c.hasUnsent(), "east may have used the position again")
	c.valuesCrossed = true
	require.False(t, c.hasUnsent())
}

func TestAPushThatASnapshotLacksIsKeptAfterASwitch(t *testing.T) {
	snapshot := pushed(created(nil, 2), "one")
	north := copyAt("north", "east", pushed(snapshot, "lost"), 1)
	keepsAfter := func(s *pb.State) bool {
		return attempt("north", north, "west", adoptedIn(copyAt("west", "east", s, 1), 2), 2).hasUnsent()
	}
	past := pushed(snapshot, "in its place", "past it")
	require.True(t, keepsAfter(snapshot))
	require.True(t, keepsAfter(pushed(snapshot, "in its place")))
	require.True(t, keepsAfter(past))
	require.True(t, keepsAfter(created(past, 4)))
	require.True(t, keepsAfter(applied(past, &pb.Push{Meta: &pb.Meta{Generation: 4}})), "another repository of that name was purged")
	require.False(t, keepsAfter(applied(past, &pb.Push{Meta: &pb.Meta{Generation: 2}})))
}
