package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
)

func TestANodeRemembersTheGroupsThatItCouldNotJoin(t *testing.T) {
	var p pace
	now, joined := time.Unix(1e9, 0), uint32(99)
	hasJoined := func(group uint32) bool { return group == joined }
	lags, outpaced, added := p.report([]replica.Lag{
		{Group: 1, Entries: 9000, Lasting: true}, {Group: 2, Entries: 10, Joining: true},
		{Group: 3, Entries: 20, Joining: true, Lasting: true}, {Group: 4, Entries: 30, Joining: true, Lasting: true},
	}, hasJoined, now)
	require.Len(t, lags, 4)
	require.EqualValues(t, 1, lags[3].Group, "those that hold up a move come first")
	require.Equal(t, []uint32{3, 4}, outpaced)
	require.Len(t, added, 2)

	joined = 3
	_, outpaced, _ = p.report(nil, hasJoined, now.Add(outpacedFor))
	require.Equal(t, []uint32{4}, outpaced)
	_, outpaced, _ = p.report(nil, hasJoined, now.Add(outpacedFor+time.Second))
	require.Empty(t, outpaced)
}
