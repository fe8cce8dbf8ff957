package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A refill or a move must not make a push dearer, as it comes when the members have least to spare.
func TestScenariosOfTheShortPath(t *testing.T) {
	playAll(t, []scenario{
		{"a push takes one round while a learner copies", (*scene).quietPushBesideALearner},
		{"and while a new disk is filled", (*scene).quietPushDuringARefill},
		{"a new disk is sent nothing before its group's turn", (*scene).quietPushBeforeARefill},
		{"a disk that is no member confirms no entry", (*scene).strangerIsAskedToConfirm},
		{"the first claim in a new configuration needs no pre-vote", (*scene).firstClaimAfterAChange},
		{"but a later one does", (*scene).laterClaimAfterAChange},
	})
}

func unvoted(m *pb.Message) bool { return m.GetRecord().GetUnvoted() }

// requireShortPath has A commit a push in one round, and a gateway find it by asking two nodes. The newcomer has no part in either.
func (s *scene) requireShortPath(newcomer *machine) {
	s.wait(time.Second)
	s.accepted(s.pushX(s.g1, nil))
	s.twoRounds, s.quick = false, true
	s.jam(traffic{to: newcomer, only: unvoted}, traffic{to: newcomer, kind: kind[*pb.Message_Probe]()}, traffic{to: s.b, kind: runs})
	jams := s.jams[len(s.jams)-1]
	for range 8 { // The gateway picks the nodes that it asks at random.
		s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {})
		s.wait(moment)
		s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	}
	require.Empty(s.t, jams.held)
}

// inspect has a gateway ask every node about the repository.
func (s *scene) inspect(gateway *machine) {
	p := gateway.process
	p.clientLoop.Do(func() { p.client.Inspect(s.r.name, func(router.Inspection, error) {}) })
	s.wait(moment)
}

// emptyC restarts C on a new disk, which control has yet to give C's place.
func (s *scene) emptyC() {
	s.c.process.kill()
	s.c.disk.erase()
	s.startWithControl(s.c)
}

func (s *scene) quietPushBesideALearner() {
	s.addLearner()
	s.requireShortPath(s.d)
}

func (s *scene) quietPushDuringARefill() {
	s.create(s.a)
	s.emptyC()
	s.move(s.a, s.b, s.c)
	s.tell(s.machines...)
	s.requireShortPath(s.c)
	require.True(s.t, protocol.IsJoint(s.control.config(0)))
	s.jam(traffic{from: s.c, kind: kind[*pb.Message_Pull]()})
	s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	require.Equal(s.t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position(), "the new disk is sent each entry once that is confirmed")
}

func (s *scene) quietPushBeforeARefill() {
	s.create(s.a)
	s.emptyC()
	s.wait(time.Minute) // It is no longer avoided for having just returned.
	s.inspect(s.g1)     // The gateway hears from the new disk, as a real one does when it connects.
	s.jam(traffic{from: s.a, to: s.c, only: func(m *pb.Message) bool { return m.From == pb.Role_COORDINATOR }})
	fromCoordinator := s.jams[0]
	s.requireShortPath(s.c)
	require.Empty(s.t, fromCoordinator.held)
	require.False(s.t, s.isMoving())
}

// An entry has committed on B and on C's former disk. A has not seen it, nor heard of C's new disk, and proposes a rival in one round.
// Had the new disk recorded the rival, that would have the highest epoch once the disk is a member, and would be adopted.
func (s *scene) strangerIsAskedToConfirm() {
	s.quick = true
	s.create(s.c)
	s.wait(time.Second)
	s.r.locateAndRead(s.g2.process, &pb.Read{}, func() {})
	s.wait(moment)
	s.jam(traffic{from: s.c, to: s.a}, traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	s.c.process.kill()
	s.jams = nil
	s.jam(traffic{from: s.c, to: s.a}, traffic{kind: kind[*pb.Message_Advance]()}, traffic{kind: kind[*pb.Message_Resolve]()})
	s.emptyC()
	s.c.process.set.ReplicaLoop.Do(func() { // It has the head start of an old disk.
		s.c.process.set.Replica.Learn(&pb.Summary{Repo: s.r.name, Position: 1}, s.b.name)
	})
	s.elect(s.a)
	s.inspect(s.g2) // It learns the epoch.
	rival := s.pushX(s.g2, nil)
	s.wait(moment)
	s.jams = nil
	s.jam(traffic{from: s.b, to: s.a, kind: kind[*pb.Message_Settled]()})
	s.move(s.a, s.b, s.c)
	s.tell(s.machines...)
	s.wait(200 * time.Millisecond)
	s.jams = nil
	s.wait(3 * time.Second)
	require.NotEqual(s.t, pb.Verdict_ACCEPTED, rival.Outcome.GetVerdict())
}

func (s *scene) firstClaimAfterAChange() {
	s.create(s.a)
	s.jam(traffic{to: s.b, kind: kind[*pb.Message_PreVote]()}, traffic{to: s.c, kind: kind[*pb.Message_PreVote]()})
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.requireClaimed(s.a, s.b)
}

// The home hears of a new configuration only after its replica has promised B, and it alone finds B down.
func (s *scene) laterClaimAfterAChange() {
	s.create(s.a)
	s.wait(time.Second)
	s.control.write(s.control.config(0), s.control.config(0).Members, nil)
	s.tell(s.b)
	s.elect(s.b)
	s.lies[s.a.index][s.b.index] = -1
	s.changed()
	s.tell(s.machines...)
	s.wait(time.Second)
	require.Equal(s.t, s.b.name, s.c.process.set.Replica.Promised(0).Node)
	s.lies[s.a.index][s.b.index] = 0
	s.changed()
}
