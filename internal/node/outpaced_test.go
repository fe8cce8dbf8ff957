package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
)

func always(uint32) bool { return true }
func never(uint32) bool  { return false }

func TestANodeRemembersTheGroupsThatItCouldNotJoin(t *testing.T) {
	var p pace
	now, joined := time.Unix(1e9, 0), uint32(99)
	hasJoined := func(group uint32) bool { return group == joined }
	lags, outpaced, added := p.report([]replica.Lag{
		{Group: 1, Entries: 9000, Lasting: true}, {Group: 2, Entries: 10, Joining: true},
		{Group: 3, Entries: 20, Joining: true, Lasting: true}, {Group: 4, Entries: 30, Joining: true, Lasting: true},
	}, hasJoined, always, now)
	require.Len(t, lags, 4)
	require.EqualValues(t, 1, lags[3].Group, "those that hold up a move come first")
	require.Equal(t, []uint32{3, 4}, outpaced)
	require.Len(t, added, 2)

	joined = 3
	_, outpaced, _ = p.report(nil, hasJoined, always, now.Add(outpacedFor))
	require.Equal(t, []uint32{4}, outpaced)
	_, outpaced, _ = p.report(nil, hasJoined, always, now.Add(outpacedFor+time.Second))
	require.Empty(t, outpaced)
}

func TestANodeForgetsAGroupOnceTheFaultThatKeptItOutHasEnded(t *testing.T) {
	var p pace
	now := time.Unix(1e9, 0)
	cutOff, tooSlow := replica.Lag{Group: 1, Joining: true, Lasting: true, Barred: true}, replica.Lag{Group: 2, Joining: true, Lasting: true}
	p.report([]replica.Lag{cutOff, tooSlow}, never, always, now)
	_, outpaced, _ := p.report(nil, never, always, now.Add(time.Hour))
	require.Equal(t, []uint32{1, 2}, outpaced, "control must not bring a group back while the fault lasts")

	_, outpaced, _ = p.report(nil, never, never, now.Add(time.Hour))
	require.Equal(t, []uint32{2}, outpaced)
	_, outpaced, added := p.report([]replica.Lag{cutOff}, never, never, now.Add(time.Hour))
	require.Equal(t, []uint32{2}, outpaced, "a lag that was found before the fault ended counts for nothing")
	require.Empty(t, added)
}
