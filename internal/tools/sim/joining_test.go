package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// These are about groups that a node is not in when it starts.
func TestScenariosOfJoining(t *testing.T) {
	playWithEither(t, []scenario{
		{"a machine that goes back to before it joined a group recovers it", func(s *scene) { s.goBackToBeforeJoining(1) }},
		{"so does one that goes back to when it was a learner", func(s *scene) { s.goBackToBeforeJoining(2) }},
		{"a member's promise tells it so, though every map is old", (*scene).onlyAPromiseShowsTheJoining},
		{"meanwhile it gives no reader its position", (*scene).readBesideALostJoining},
		{"a member that waits itself vouches for no learner", (*scene).learnerAsksAMemberThatWaits},
		{"a node that has restarted replaces a dead member", (*scene).restartedNodeReplacesADeadOne},
		{"even in a group that gets its first repository meanwhile", (*scene).emptyGroupAwaitsItsLearner},
		{"even if it restarts again as it becomes a voter", (*scene).restartAsItBecomesAVoter},
		{"one that crashes just after its move serves beside a dead member", (*scene).crashJustAfterTheMove},
		{"a move that has ended is not taken for unfinished by an old map", (*scene).endedMoveByAnOldMap},
		{"a learner that only peers have vouched for becomes no voter", (*scene).unconfirmedLearner},
	})
	t.Run("an absence holds in no group that its node did not know of", func(t *testing.T) {
		for seed := range *scenarioSeeds {
			for _, toldFirst := range []bool{false, true} {
				s := newSceneOf(t, seed+1, 3, 3, 2)
				s.absenceByAnOldMap(toldFirst)
				s.finish()
			}
		}
	})
}

// loseAJoining has D replace C while B hears nothing, and take a push with A alone. A then dies, and D goes back
// together with control, which knows only so many versions. It returns a function that gives everybody the present map.
func (s *scene) loseAJoining(versions int) (tellAll func()) {
	s.create(s.a)
	s.withControl(time.Second)
	s.d.disk.syncTo(len(s.d.disk.images) - 1)
	powerCut, before, records := s.forgetAfter(), s.d.disk.synced, s.control.records
	s.jam(traffic{to: s.b})
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
	s.withControl(5 * time.Second)
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
	s.accepted(s.pushX(s.g1, nil))
	powerCut(s.a, s.d)
	s.d.disk.putBack(s.d.disk.synced - before)
	s.control.putBack(records)
	all := s.control.versions[0]
	s.jams, s.control.oldMap = nil, s.control.configs()
	s.control.oldMap[0], s.d.saved[0] = all[versions-1], all[0]
	s.jam(traffic{kind: kind[*pb.Message_Recall]()}, traffic{kind: kind[*pb.Message_Recalled]()})
	s.jam(traffic{to: s.d, kind: claims}, traffic{to: s.d, kind: kind[*pb.Message_Holdings]()})
	s.startWithControl(s.d)
	s.wait(time.Second)
	return func() {
		s.control.oldMap, s.jams = nil, s.jams[:1]
		s.tell(s.machines...)
	}
}

func (s *scene) goBackToBeforeJoining(versions int) {
	s.loseAJoining(versions)()
	s.refusesRival()
	s.a.start()
}

func (s *scene) readBesideALostJoining() {
	s.loseAJoining(1)()
	s.r.locateAndRead(s.g2.process, &pb.Read{}, func() {})
	s.wait(5 * time.Second)
	s.a.start()
}

// A record of a later configuration brings its promise, and not its map.
func (s *scene) onlyAPromiseShowsTheJoining() {
	s.create(s.a)
	s.d.process.kill()
	s.startWithControl(s.d)
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
	later := &pb.Epoch{Version: s.control.config(0).Version + 1}
	for _, node := range []*machine{s.a, s.b} {
		set := node.process.set
		set.ReplicaLoop.Do(func() { set.Replica.Promise(0, later) })
	}
	s.tell(s.machines...)
	s.wait(3 * time.Second)
	require.True(s.t, s.d.process.set.Recovery.Waits(0))
	s.setRight()
}

// D shares another group with A, and so reports it absent before it has heard of the first.
func (s *scene) absenceByAnOldMap(toldFirst bool) {
	s.control.write(s.control.config(1), s.control.config(1).Members, membersOf([]*machine{s.a, s.c, s.d}))
	s.withControl(3 * time.Second)
	tellAll := s.loseAJoining(1)
	s.jams, s.d.process.trusted = s.jams[:1], s.now // That is true of the other group.
	s.jam(traffic{from: s.b, to: s.d})              // B would tell it of the first.
	s.withControl(5 * time.Second)
	require.False(s.t, s.d.process.set.Recovery.Waits(1))
	s.jams = s.jams[:1]
	if s.d.process.trusted = 0; toldFirst {
		tellAll()
		s.withControl(5 * time.Second)
	}
	s.d.process.kill()
	s.startWithControl(s.d)
	tellAll()
	s.refusesRival()
	s.a.start()
}

func (s *scene) restartDAndReplaceDeadC() {
	s.d.process.kill()
	s.startWithControl(s.d)
	s.c.process.kill()
	s.withControl(time.Second)
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
}

func (s *scene) requireMoved() {
	s.withControl(10 * time.Second)
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
	require.Zero(s.t, s.counts["nodes trusted"])
	s.c.start()
}

func (s *scene) restartedNodeReplacesADeadOne() {
	s.create(s.a)
	s.restartDAndReplaceDeadC()
	s.requireMoved()
}

func (s *scene) emptyGroupAwaitsItsLearner() {
	s.restartDAndReplaceDeadC()
	answers := s.jam(traffic{to: s.d, kind: kind[*pb.Message_Holdings]()})
	s.stillLearning(5 * time.Second)
	s.accepted(s.push(s.g1, creation()))
	answers()
	s.requireMoved()
}

func (s *scene) learnerAsksAMemberThatWaits() {
	s.create(s.a)
	for _, node := range []*machine{s.b, s.c, s.d} {
		node.process.kill()
	}
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.c, s.d}))
	s.startWithControl(s.b)
	s.startWithControl(s.d)
	s.wait(3 * time.Second)
	require.True(s.t, s.b.process.set.Recovery.Waits(0))
	require.True(s.t, s.d.process.set.Recovery.Waits(0))
	s.c.start()
}

func (s *scene) restartAsItBecomesAVoter() {
	s.create(s.a)
	s.restartDAndReplaceDeadC()
	s.control.down = 0
	s.until(func() bool { return protocol.IsJoint(s.control.config(0)) })
	s.d.process.kill()
	s.startWithControl(s.d)
	s.requireMoved()
}

// B and C have not heard that the move has ended. With them as the old members' majority, the push would be lost.
func (s *scene) endedMoveByAnOldMap() {
	s.create(s.a)
	s.withControl(time.Second)
	s.jam(traffic{to: s.b})
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
	s.control.down = 0
	s.until(func() bool { return !protocol.IsMoving(s.control.config(0)) })
	s.control.down = 1
	s.tell(s.a, s.d, s.g1)
	s.jam(traffic{to: s.c})
	s.accepted(s.pushX(s.g1, nil))
	s.a.process.kill()
	s.d.process.kill()
	joint := s.control.versions[0][2]
	s.jams, s.control.oldMap, s.d.saved[0] = nil, []*pb.Config{joint}, joint
	s.jam(traffic{from: s.g1})
	s.startWithControl(s.d)
	s.wait(5 * time.Second)
	require.Equal(s.t, joint, s.d.process.cluster.Config(0))
	require.True(s.t, s.d.process.set.Recovery.Waits(0))
	s.jams, s.control.oldMap = nil, nil
	s.a.start()
}

// Only control knows that D's disk is old, and D will ask it just after the move could have ended. A and D would then have no majority.
func (s *scene) unconfirmedLearner() {
	s.create(s.a)
	s.jam(traffic{kind: kind[*pb.Message_List]()})
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.d}))
	s.tell(s.machines...)
	s.d.process.kill()
	s.startWithControl(s.d) // Every peer has now heard from it, and can vouch for it.
	s.wait(2 * time.Second)
	s.jam(traffic{from: s.d})
	before, id := s.d.disk.synced, s.d.watermark().Disk
	set := s.d.process.set
	set.ReplicaLoop.Do(func() { set.Replica.Promise(0, &pb.Epoch{Version: s.control.config(0).Version, Round: 100}) }) // A durable write.
	s.wait(moment)
	s.control.down = 0
	s.d.process.reportToControl()
	s.control.down = 1
	s.d.process.kill()
	s.jams = nil
	s.d.disk.putBack(s.d.disk.synced - before)
	s.d.start()
	s.wait(5*retryReportGap + retryReportGap/10)
	require.True(s.t, s.d.disk.disproved)
	s.shortest, s.longest = moment, 2*moment // For its restart.
	s.control.down = 0
	s.control.resume()
	s.stillLearning(retryReportGap / 2)
	s.until(func() bool { return s.d.watermark().Disk != id })
}

func (s *scene) restartDuringTwoRefills() {
	s.create(s.a)
	s.jam(traffic{kind: kind[*pb.Message_List]()})
	s.replaceDisk(s.b)
	s.replaceDisk(s.c)
	s.withControl(3 * time.Second)
	require.Len(s.t, protocol.Additions(s.control.config(0)), 2)
	s.b.process.kill()
	s.c.process.kill()
	s.startWithControl(s.b)
	s.startWithControl(s.c)
	s.jams = nil
	s.withControl(30 * time.Second)
	require.Zero(s.t, s.counts["nodes trusted"])
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
}

func TestAMachineRestartsWhileTwoDisksOfFiveAreRefilled(t *testing.T) {
	s := newSceneOf(t, 1, 5, 3, 1)
	s.restartDuringTwoRefills()
	s.finish()
}

func (s *scene) crashJustAfterTheMove() {
	s.create(s.a)
	s.c.process.kill()
	s.withControl(3 * time.Second)
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.c, s.d}))
	s.control.down = 0
	s.until(func() bool { return !protocol.IsMoving(s.control.config(0)) })
	s.d.process.kill()
	s.startWithControl(s.d)
	s.withControl(30 * time.Second)
	awaited, _ := s.d.process.set.Recovery.Awaited()
	require.NoError(s.t, s.failure)
	require.Empty(s.t, awaited)
	require.False(s.t, s.d.process.set.Recovery.Waits(0))
	s.startWithControl(s.c)
}
