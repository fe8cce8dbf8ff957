package coordinator

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The lagging node answers nothing, and asks for fewer pushes as one of release 0.8.0 does. Pushes come two at a time.
// The clock stands still between a submission and its answer, so any wait fails the test.
func TestAReplicaThatLagsDelaysNoPush(t *testing.T) {
	learning := &pb.Config{Version: 1, Members: members("a", "b", "c"), Planned: members("a", "b", "d")}
	for lagging, config := range map[string]*pb.Config{"a": {Version: 1, Members: members("a", "b", "c")}, "d": learning} {
		b := newBenchIn(config)
		plea := &pb.Message{Repo: "demo", Body: &pb.Message_Lagging{Lagging: &pb.Lagging{}}}
		for i := range 200 {
			if i >= 100 {
				b.term.coordinator.Receive(protocol.Peer{Node: lagging}, plea)
			}
			b.sent = nil
			b.submit(pushTo(strconv.Itoa(i), "main"))
			require.NotNil(t, b.latest(isRun), "push %d is held for %s", i, lagging)
			b.vote(pb.Verdict_ACCEPTED)
			b.record()
			require.Equal(t, pb.Verdict_ACCEPTED, b.latest(isResult).GetResult().GetOutcome().GetVerdict())
			if i%2 == 1 {
				b.pass(50 * time.Millisecond)
			}
		}
		require.True(t, b.term.coordinator.Idle(), "nothing is kept for %s", lagging)
	}
}
