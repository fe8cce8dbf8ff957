package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

// Deciding a landing again would cost what it did live, and a snapshot more, so in a storm the replica would never gain.
func TestAReturningReplicaOnlyRedoesTheLandingsThatItMissed(t *testing.T) {
	const landings = 20
	s := newScene(t)
	s.create(s.a)
	tip := s.objects.add(nil, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, tip)), tip))
	s.c.process.kill()
	s.wait(time.Second)
	for range landings {
		tip = s.objects.add(tip, 2)
		s.accepted(s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, tip)}}, tip))
	}
	decided := s.counts["landings decided"]
	require.GreaterOrEqual(t, decided, 2*landings)
	s.startWithControl(s.c)
	s.withControl(landings * time.Second)
	require.Equal(t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
	require.Equal(t, decided, s.counts["landings decided"])
	require.Zero(t, s.counts["snapshots"])
}

func TestAReplicaThatIsSlowAtOneLandingStillMakesAQuorum(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	tip := s.objects.add(nil, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, tip)), tip))
	s.wait(time.Second)
	s.c.process.sluggish, tip = time.Minute, s.objects.add(tip, 2)
	s.accepted(s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, tip)}}, tip))
	s.wait(100 * time.Millisecond)
	s.c.process.sluggish = 0
	s.wait(10 * time.Second)
	s.b.process.kill()
	answer := s.pushX(s.g1, nil)
	s.wait(15 * time.Second)
	var broken error
	if answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED {
		broken = errors.New("the push waits for the slow landing")
	}
	knownissue.Expect(t, "cold-replica-replays-far-landing", "waits for the slow landing", broken)
}

func TestAnEmptyReplicaTakesASnapshotUnlessOnePageOfEntriesIsAll(t *testing.T) {
	for pushes, snapshots := range map[int]int{6: 0, 600: 1} {
		s := newScene(t)
		s.wait(time.Second)
		s.c.process.kill()
		s.wait(time.Second)
		s.create(s.a)
		tip := s.r.child(nil)
		for range pushes / 2 {
			s.accepted(s.push(s.g1, pushOf(update(refX, nil, tip)), tip))
			s.accepted(s.push(s.g1, pushOf(update(refX, tip, nil))))
		}
		s.startWithControl(s.c)
		s.withControl(20 * time.Second)
		require.Equal(t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
		require.Equal(t, snapshots, s.counts["snapshots"])
	}
}
