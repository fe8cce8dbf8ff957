package region

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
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

func TestAPrimaryWithMarksIsAskedForNoWeakerProof(t *testing.T) {
	snapshot := pushed(created(nil, 2), "one")
	west := adoptedIn(copyAt("west", "east", pushed(snapshot, "in its place", "past it"), 1), 2)
	c := attempt("north", copyAt("north", "east", pushed(snapshot, "lost"), 1), "west", west, 2)
	require.NoError(t, new(Region).findCopy(t.Context(), c.source, contents{state: west}, new(regionpb.ChangesRequest)))
	require.NotPanics(t, func() { require.NoError(t, c.seekProof()) }, "the attempt has no cluster to ask")
	require.True(t, c.hasUnsent())
}

func refAt(name string, id byte) *pb.Ref { return &pb.Ref{Name: "refs/" + name, Id: []byte{id}} }

func primaryWith(refs ...*pb.Ref) *regionpb.Changes {
	return &regionpb.Changes{State: &pb.State{Meta: &pb.Meta{Head: "refs/heads/main"}}, Refs: refs}
}

func TestAnEarlierReleaseMustDescendFromEachReference(t *testing.T) {
	source := primaryWith(refAt("heads/feature", 2), refAt("heads/main", 1))
	forwards, possible := fastForwardsTo(source, []*pb.Ref{refAt("heads/feature", 2), refAt("heads/gone", 3), refAt("heads/main", 2)})
	require.True(t, possible)
	require.Equal(t, []*pb.Update{
		{Ref: "refs/heads/gone", Old: []byte{3}, New: []byte{1}}, {Ref: "refs/heads/main", Old: []byte{2}, New: []byte{1}},
	}, forwards)
	_, possible = fastForwardsTo(source, []*pb.Ref{refAt("tags/v1", 1)})
	require.False(t, possible, "the primary lacks a tag")
	_, possible = fastForwardsTo(primaryWith(), []*pb.Ref{refAt("heads/main", 1)})
	require.False(t, possible, "the primary lacks HEAD's branch")
}

func TestALostDeletionIsKeptUnderAnEarlierRelease(t *testing.T) {
	trunk, release := refAt("heads/main", 1), refAt("heads/release", 1)
	var broken error
	if forwards, possible := fastForwardsTo(primaryWith(trunk, release), []*pb.Ref{trunk}); possible && len(forwards) == 0 {
		broken = errors.New("a lost deletion passes for lag")
	}
	knownissue.Expect(t, "regions8-put-back-ref-only-push-no-fork", "passes for lag", broken)
}

func TestAPurgeUnderAnEarlierReleaseMakesNoUnsentFork(t *testing.T) {
	one := pushed(created(nil, 2), "one")
	west := created(adoptedIn(copyAt("west", "east", pushed(one, "two"), 1), 2), 4)
	c := attempt("north", copyAt("north", "east", one, 1), "west", west, 2)
	require.NoError(t, c.seekProof())
	var broken error
	if c.hasUnsent() {
		broken = errors.New("the purged contents are kept")
	}
	knownissue.Expect(t, "regions8-old-primary-purge-makes-unsent-fork", "are kept", broken)
}
