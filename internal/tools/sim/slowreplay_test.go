package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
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
		s.accepted(s.land(tip))
	}
	decided := s.counts["landings decided"]
	require.GreaterOrEqual(t, decided, 2*landings)
	s.startWithControl(s.c)
	s.withControl(landings * time.Second)
	require.Equal(t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
	require.Equal(t, decided, s.counts["landings decided"])
	require.Zero(t, s.counts["snapshots"])
}

func (s *scene) land(head *commit) *router.Answer {
	return s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, head)}}, head)
}

// unindexedScene returns main's tip, and a commit whose base that has left. The cold nodes need a minute to land it.
func unindexedScene(t *testing.T, cold string) (s *scene, tip, far *commit) {
	s = newScene(t)
	s.create(s.a)
	base := s.objects.add(nil, 1)
	tip = s.objects.add(base, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, tip)), base, tip))
	s.wait(time.Second)
	for _, name := range cold {
		map[rune]*machine{'a': s.a, 'b': s.b, 'c': s.c}[name].disk.unindexedUntil = s.now + time.Minute
	}
	return s, tip, s.objects.add(base, 2)
}

func TestScenariosOfFarLandings(t *testing.T) {
	t.Run("a replica that is slow at one still makes a quorum", slowAtOneLanding)
	t.Run("one that waits for an index holds up no other", landingWaitsForAnIndex)
}

func slowAtOneLanding(t *testing.T) {
	s, _, far := unindexedScene(t, "c")
	s.accepted(s.land(far))
	s.wait(10 * time.Second)
	s.b.process.kill()
	answer := s.pushX(s.g1, nil)
	s.wait(15 * time.Second)
	require.Less(t, s.now, s.c.disk.unindexedUntil)
	require.Equal(t, pb.Verdict_ACCEPTED, answer.Outcome.GetVerdict())
}

func landingWaitsForAnIndex(t *testing.T) {
	for _, cold := range []string{"abc", "ab", "bc", "c"} {
		s, tip, far := unindexedScene(t, cold)
		if cold == "c" {
			s.b.process.kill()
		}
		waiting := s.land(far)
		for range 10 {
			s.wait(time.Second)
			tip = s.objects.add(tip, 1)
			near := s.land(tip)
			s.wait(100 * time.Millisecond)
			require.Equal(t, pb.Verdict_ACCEPTED, near.Outcome.GetVerdict(), cold)
		}
		require.Nil(t, waiting.Outcome, cold)
		s.wait(time.Minute)
		s.accepted(waiting)
	}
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

// slowCatchingUp has each missed entry take so long, until end is called. They are too large to share a span.
func (s *scene) slowCatchingUp(each time.Duration) (end func()) {
	s.runsTake, s.checksHoldBytes = each, 16<<20
	return func() { s.runsTake, s.checksHoldBytes = 0, 0 }
}

func TestAPushWaitsForAReplicaThatHasTrailedForLong(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	s.jam(traffic{to: s.c, kind: runs}, traffic{to: s.c, kind: records}, traffic{to: s.c, kind: kind[*pb.Message_Pulled]()})
	tip := s.r.child(nil)
	for range 200 {
		s.accepted(s.push(s.g1, pushOf(update(refX, nil, tip)), tip))
		s.accepted(s.push(s.g1, pushOf(update(refX, tip, nil))))
	}
	s.jams = nil
	s.slowCatchingUp(50 * time.Millisecond)
	s.b.process.kill()
	answer := s.pushX(s.g1, nil)
	s.wait(time.Minute)
	require.Equal(t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
	s.accepted(answer)
}

// C needs 20 s to catch up when another member dies, with an entry in flight.
func (s *scene) deathBesideATrailingReplica(dying, staying *machine) {
	s.create(s.a)
	s.jam(traffic{to: s.c, kind: runs}, traffic{to: s.c, kind: records}, traffic{to: s.c, kind: kind[*pb.Message_Pulled]()})
	tip := s.pushAndDelete(50)
	s.wait(time.Second)
	s.twoRounds = true
	s.jam(traffic{to: s.a, kind: kind[*pb.Message_Done]()})
	inFlight := s.push(s.g1, pushOf(update(refX, nil, tip)), tip)
	s.until(func() bool { return staying.disk.copyOf(s.r.name).row.Recorded != nil })
	dying.process.kill()
	s.jams = nil
	defer s.slowCatchingUp(200 * time.Millisecond)()
	queued, read := s.push(s.g1, pushOf(update(refX, tip, nil))), errors.New("no answer")
	s.wait(time.Second)
	gateway := s.g1.process
	gateway.clientLoop.Do(func() { gateway.client.Locate(s.r.name, nil, func(_ router.Place, err error) { read = err }) })
	s.wait(time.Minute)
	s.accepted(inFlight)
	require.NoError(s.t, queued.Err)
	require.NoError(s.t, read)
	dying.start()
}
