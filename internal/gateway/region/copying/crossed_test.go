package copying

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestAPushThatASnapshotLacksIsKeptAfterASwitch(t *testing.T) {
	snapshot := pushed(created(nil, 2), "one")
	north := copyAt("north", "east", pushed(snapshot, "lost"), 1)
	keepsAfter := func(s *pb.State) bool {
		return attemptAt("north", north, "west", adoptedIn(copyAt("west", "east", s, 1), 2), 2).hasUnsent()
	}
	past := pushed(snapshot, "in its place", "past it")
	require.True(t, keepsAfter(snapshot))
	require.True(t, keepsAfter(pushed(snapshot, "in its place")))
	require.True(t, keepsAfter(past))
	require.True(t, keepsAfter(created(past, 4)))
	require.True(t, keepsAfter(applied(past, &pb.Push{Meta: &pb.Meta{Generation: 4}})), "another repository of that name was purged")
	require.False(t, keepsAfter(applied(past, &pb.Push{Meta: &pb.Meta{Generation: 2}})))
}

// The follower's references may be just where lag would have left them, so nothing but a mark spares the fork.
func TestALostPushOfOnlyReferencesIsKeptWhicheverReleaseMadeTheCopies(t *testing.T) {
	snapshot := pushed(created(nil, 2), "main", "release")
	for _, byEarlierRelease := range []bool{false, true} {
		north, west := copyAt("north", "east", deleted(snapshot, "release"), 1), copyAt("west", "east", pushed(snapshot, "x", "y"), 1)
		if byEarlierRelease {
			north.Meta.Origin.Past, west.Meta.Origin.Past = nil, nil
		}
		c := attemptAt("north", north, "west", adoptedIn(west, 2), 2)
		require.True(t, c.seemsBehind())
		require.True(t, c.hasUnsent())
	}
}
