package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// copies is a cluster that has only the entries of one copy.
type copies struct {
	router.Cluster
	state   *pb.State
	entries []*pb.Entry
}

func (c *copies) Read(_ context.Context, _ router.Place, read *pb.Read) (*pb.Reading, error) {
	return &pb.Reading{Entries: c.entries[read.GetEntries().After:][:1]}, nil
}

// reach copies the primary's state at a position, at a time by the follower's clock.
func (c *copies) reach(position uint64, timeMs int64, carried ...*pb.Entry) {
	origin := &pb.Origin{Follows: true, Shown: position, Digest: []byte{1}, Past: []*pb.Ancestor{{Position: position, Region: "east"}}}
	push := &pb.Push{Replace: &pb.Replace{Verbatim: true, Carried: carried}}
	entry, next := protocol.NextEntry(c.state, []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Meta: &pb.Meta{Origin: origin}}}}, timeMs)
	c.state, c.entries = next, append(c.entries, entry)
}

func TestABacklogByTimeGoesByThePrimarysClock(t *testing.T) {
	minute := func(n int64) int64 { return 1_700_000_000_000 + n*time.Minute.Milliseconds() }
	for _, behind := range []int64{0, 15, 600} {
		c := new(copies)
		c.reach(1, minute(10-behind))
		for position := range int64(3) {
			written := 20 + 10*position
			c.reach(uint64(2+position), minute(written-behind), &pb.Entry{Position: uint64(2 + position), TimeMs: minute(written)})
		}
		c.reach(4, minute(41-behind)) // A copy's last entry may carry nothing.
		for since, want := range map[int64]protocol.Position{15: 1, 25: 2, 35: 3, 45: 4} {
			d := debt{lag: lag{Through: 4, SinceMs: minute(since)}, state: c.state, place: router.Place{Position: c.state.Position}}
			after, err := d.positionSince(t.Context(), c)
			require.NoError(t, err)
			require.Equal(t, want, after, "since minute %d, with a clock that is %d behind", since, behind)
		}
	}
}

func TestABacklogByTimeHidesNoWriteOfASuccessorWhoseClockIsBehind(t *testing.T) {
	c := newStubControl(t)
	c.on()
	ahead := checkpoint{lags: map[string]lag{everyRepo: {SinceMs: time.Now().Add(time.Hour).UnixMilli()}}, off: true}
	backlog, err := ahead.format()
	require.NoError(t, err)
	require.NoError(t, c.hooks.TakeOver(t.Context(), 1, backlog, func() error { return nil }))
	require.Less(t, parseCheckpoint(*c.checkpoint.Load()).lags[everyRepo].SinceMs, time.Now().UnixMilli())
}
