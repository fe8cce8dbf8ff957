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
	forwards, possible := fastForwardsTo(source, []*pb.Ref{refAt("heads/feature", 2), refAt("heads/gone", 3), refAt("heads/main", 2)}, nil)
	require.True(t, possible)
	require.Equal(t, []*pb.Update{
		{Ref: "refs/heads/gone", Old: []byte{3}, New: []byte{1}}, {Ref: "refs/heads/main", Old: []byte{2}, New: []byte{1}},
	}, forwards)
	_, possible = fastForwardsTo(source, []*pb.Ref{refAt("tags/v1", 1)}, nil)
	require.False(t, possible, "the primary lacks a tag")
	_, possible = fastForwardsTo(primaryWith(), []*pb.Ref{refAt("heads/main", 1)}, nil)
	require.False(t, possible, "the primary lacks HEAD's branch")
}

// copiedAs returns what a follower makes of one entry that has an update of a branch, and a pack of some size.
func copiedAs(branch string, from, to []byte, forced pb.Forced, packBytes uint64) unshownWrites {
	push := &pb.Push{Updates: []*pb.Update{{Ref: "refs/heads/" + branch, Old: from, New: to}}, Pack: &pb.Pack{Size: packBytes}}
	unshown := unshownWrites{}
	unshown.add(&pb.Entry{Pushes: []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}, Forced: []pb.Forced{forced}}}})
	return unshown
}

func TestALostPushOfOnlyReferencesIsKeptUnderAnEarlierRelease(t *testing.T) {
	trunk, old, later := refAt("heads/main", 2), refAt("heads/release", 1), refAt("heads/release", 2)
	for name, c := range map[string]struct {
		local, primary []*pb.Ref
		history        unshownWrites
		mayLag         bool
	}{
		"a lost deletion":       {[]*pb.Ref{trunk}, []*pb.Ref{trunk, old}, copiedAs("release", old.Id, nil, pb.Forced_FORCED_NO, 0), false},
		"a lost rewind":         {[]*pb.Ref{trunk, old}, []*pb.Ref{trunk, later}, copiedAs("release", later.Id, old.Id, pb.Forced_FORCED_YES, 0), false},
		"a lost branch":         {[]*pb.Ref{trunk, old}, []*pb.Ref{trunk}, copiedAs("release", nil, old.Id, pb.Forced_FORCED_NO, 32), false},
		"a missed branch":       {[]*pb.Ref{trunk}, []*pb.Ref{trunk, old}, copiedAs("other", old.Id, nil, pb.Forced_FORCED_NO, 0), true},
		"a missed fast-forward": {[]*pb.Ref{trunk, old}, []*pb.Ref{trunk, later}, copiedAs("release", nil, old.Id, pb.Forced_FORCED_NO, 0), true},
		"a missed merge":        {[]*pb.Ref{trunk, old}, []*pb.Ref{trunk}, copiedAs("release", nil, old.Id, pb.Forced_FORCED_NO, 300), true},
	} {
		_, possible := fastForwardsTo(primaryWith(c.primary...), c.local, c.history)
		require.Equal(t, c.mayLag, possible, name)
	}
}

func TestALostBranchThatCrossedWithOtherObjectsIsKeptUnderAnEarlierRelease(t *testing.T) {
	trunk, release := refAt("heads/main", 1), refAt("heads/release", 1)
	var broken error
	if _, possible := fastForwardsTo(primaryWith(trunk), []*pb.Ref{trunk, release}, copiedAs("release", nil, release.Id, pb.Forced_FORCED_NO, 300)); possible {
		broken = errors.New("a lost branch passes for lag")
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
