package coordinator

import (
	"slices"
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

func TestALearnerThatIsFarBehindIsSentNoBallots(t *testing.T) {
	learning := &pb.Config{Version: 1, Members: members("a", "b", "c"), Planned: members("a", "b", "d")}
	joint := &pb.Config{Version: 1, Members: members("a", "b", "c"), Next: members("a", "b", "d")}
	for name, c := range map[string]struct {
		config   *pb.Config
		position uint64
		ballots  int
	}{
		"it has nothing": {learning, 0, 3}, "it is far behind": {learning, 500, 3}, "it is near": {learning, 990, 4}, "its vote counts": {joint, 0, 4},
	} {
		b := newBenchIn(c.config)
		listed := func(position uint64) protocol.Body {
			held := &pb.Listed{}
			if position > 0 {
				held.Repos = []*pb.Summary{{Repo: "demo", Position: position}}
			}
			return &pb.Message_Listed{Listed: held}
		}
		b.term.move.begun = true
		b.term.listRepos()
		list := b.latest(func(m *pb.Message) bool { return m.GetList() != nil })
		b.answer(list, listed(1000), "a", "b")
		b.answer(list, listed(c.position), "d")
		b.sent = nil
		b.submit(pushTo("push", "main"))
		require.Len(t, slices.DeleteFunc(b.sent, func(m *pb.Message) bool { return !isRun(m) }), c.ballots, name)
	}
}
