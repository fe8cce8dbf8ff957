package copying

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestADeltaFromTheCreationShowsNothingAboutACopy(t *testing.T) {
	young := created(nil, 2)
	c := attemptAt("east", deleted(pushed(young, "lost"), "lost"), "west", pushed(young, "instead"), 2)
	c.source.Delta = true
	c.inherit()
	require.False(t, c.past.Includes(&pb.Ancestor{Position: 3}))
	require.Equal(t, c.local.Position, c.voidThrough)

	c.local, c.askedAsGoal = copyAt("north", "east", c.local, 1), true
	require.False(t, c.isFound())
}

func TestADeltaStartsAtNoEntryFromBeforeAFailback(t *testing.T) {
	lost := pushed(created(nil, 2), "lost")
	undone := applied(lost, &pb.Push{Meta: copyAt("east", "west", adoptedIn(created(nil, 2), 2), 2).Meta})
	north, east := copyAt("north", "east", lost, 1), pushed(adoptedIn(undone, 3), "after")
	_, _, found := startOf(summarize("app", north), east, 0)
	require.False(t, found)
	c := attemptAt("north", north, "east", east, 3)
	c.source.Delta = true // As 0.7.0 answers.
	require.False(t, c.isFound())
}

func TestACopyRemembersEntriesThatAreAheadUntilItReachesThem(t *testing.T) {
	one := pushed(created(nil, 2), "one")
	two := pushed(one, "two")
	three := pushed(two, "three")
	local, ahead := copyAt("west", "east", one, 1), markOf(summarize("app", three))
	local.Meta.Origin.CarriedTo = ahead
	copyOf := func(source *pb.State, foundCarried bool) *pb.Origin {
		c := attemptAt("west", local, "east", source, 1)
		c.source.Delta, c.source.FoundCarried = true, foundCarried
		c.inherit()
		return c.meta().Origin
	}
	require.True(t, ahead.EqualVT(copyOf(two, true).CarriedTo))
	require.Nil(t, copyOf(three, true).CarriedTo)
	require.Zero(t, copyOf(three, true).VoidThrough, "a copy that is only interrupted takes no key again")
	require.Equal(t, local.Position, copyOf(pushed(one, "other", "writes"), false).VoidThrough)
}

func TestADeltasRowsThatTheTallyDoesNotVouchForAreDropped(t *testing.T) {
	one, id := pushed(created(nil, 2), "one"), bytes.Repeat([]byte{1}, 20)
	c := attemptAt("north", copyAt("north", "east", one, 1), "east", pushed(one, "two"), 1)
	c.source.Delta, c.source.Rows = true, []*pb.Consumed{{Ref: protocol.Branches + "main", Commit: id, Old: id, New: id}}
	require.NoError(t, c.copyRows())
	require.Empty(t, c.source.Rows)
}

func TestEveryPageOfCarriedEntriesIsOfOneHistory(t *testing.T) {
	h := withDeletedBranch(&pb.Ref{Name: "refs/heads/topic", Id: bytes.Repeat([]byte{1}, 20)})
	ask := func(id []byte) error {
		last := h.state.Position
		_, err := h.attemptAt(t).answerEntries(t.Context(), &regionpb.Entries{Repo: "app", After: last, Through: last, ThroughId: id})
		return err
	}
	require.NoError(t, ask(h.state.Id))
	require.True(t, wasOvertaken(ask(h.entries[0].Id)))
}

func TestAYoungRepositoryWhosePastIsInDoubtIsCopiedWhole(t *testing.T) {
	young := pushed(created(nil, uint64(time.Now().UnixMilli())), "main")
	for watchedFrom, isDelta := range map[int64]bool{0: true, time.Now().Unix(): false} {
		_, _, found := startOf(new(regionpb.Summary), young, watchedFrom)
		require.Equal(t, isDelta, found)
	}
}
