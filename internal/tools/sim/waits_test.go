package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// These are about what ends the wait of rule 20, and what does not.
func TestScenariosOfWaiting(t *testing.T) {
	playWithEither(t, []scenario{
		{"an empty folder's answer is not its member's", (*scene).holderStartsUnmounted},
		{"nor is one to a question that was on its way", (*scene).questionReachesAStandIn},
		{"nor does an empty folder make a node forget what it lacks", (*scene).holderRestartsUnmounted},
		{"a member that must answer again is named", (*scene).answerIsOvertaken},
		{"control that went back with a node shows no absence", (*scene).machineGoesBack},
		{"a restart during a refill waits for nobody", (*scene).restartDuringRefill},
		{"nor does the return of a node whose peer's disk was replaced meanwhile", (*scene).returnAfterAReplacement},
		{"nor a restart beside a disk that was found old", (*scene).restartBesideAnOldDisk},
		{"nor one beside a disk that hangs", (*scene).restartBesideAHungDisk},
		{"a node whose disk is no member does not lead", (*scene).formerMemberLeads},
		{"nor does it keep anybody loyal", (*scene).coordinatorLosesItsDisk},
	})
	playAll(t, []scenario{
		{"a machine restarts beside a dead one", (*scene).machineRestartsBesideADeadOne},
		{"an absence with keepers is not withdrawn by a bare majority of control", (*scene).keptAbsenceGoesBack},
		{"not even after a restart", func(s *scene) { s.returnWithoutTheKeeper(true) }},
		{"nor on an operator's word from before it", (*scene).earlierTrust},
		{"but by its keeper", (*scene).keeperNotesTheWithdrawal},
		{"a keeper's successor knows of no withdrawal", (*scene).keeperIsReplaced},
	})
	playWith(t, 5, 3, []scenario{
		{"of five, a member that returns beside a dead keeper counts", (*scene).returnBesideOneOfThreeKeepers},
		{"a machine restarts beside two dead ones", (*scene).machineRestartsBesideTwoDead},
		{"one keeper's answer shows no withdrawal", (*scene).onlyTheUnawareKeeperAnswers},
	})
}

// startUnmounted returns a function that restarts the node on its own disk.
func (s *scene) startUnmounted(node *machine) (mount func()) {
	own := node.disk
	node.disk = node.blankDisk()
	node.disk.hides, node.disk.passing = own, true
	s.startWithControl(node)
	return func() {
		node.process.kill()
		node.disk = own
		s.startWithControl(node)
	}
}

func (s *scene) holderStartsUnmounted() {
	s.startWithoutTheHolder()
	mount := s.startUnmounted(s.a)
	s.refusesRival()
	mount()
}

func (s *scene) questionReachesAStandIn() {
	s.create(s.a)
	s.jam(traffic{to: s.c})
	s.loseBehindAPush()
	s.jams = nil
	s.jam(traffic{from: s.a, kind: claims}, traffic{to: s.a, kind: claims}, traffic{from: s.a, to: s.c})
	s.startWithControl(s.a)
	ask := s.jam(traffic{from: s.b, to: s.a, kind: kind[*pb.Message_AskHoldings]()})
	s.startWithControl(s.b)
	s.until(func() bool { return len(s.jams[1].held) > 0 })
	s.b.process.pausedUntil = s.now + time.Second
	s.lies[s.b.index][s.a.index] = 1
	s.a.process.kill()
	mount := s.startUnmounted(s.a)
	ask()
	s.wait(2 * time.Second)
	s.jams, s.lies[s.b.index][s.a.index] = nil, 0
	s.changed()
	s.refusesRival()
	mount()
}

func (s *scene) holderRestartsUnmounted() {
	s.create(s.a)
	s.loseOnlyOnB(s.loseBehindAPush)
	s.a.process.kill()
	s.jams = nil
	mount := s.startUnmounted(s.a)
	s.refusesRival()
	mount()
}

// A answers B, and dies. A move then adds D, after which B must ask everyone again.
func (s *scene) answerIsOvertaken() {
	s.create(s.a)
	s.b.process.kill()
	s.jam(traffic{from: s.c, to: s.b, kind: kind[*pb.Message_Holdings]()})
	s.startWithControl(s.b)
	s.wait(100 * time.Millisecond)
	s.a.process.kill()
	s.move(s.b, s.c, s.d)
	s.tell(s.b)
	s.jams = nil
	s.wait(10 * time.Second)
	require.True(s.t, s.b.process.set.Recovery.Waits(0))
	awaited, _ := s.b.process.set.Recovery.Awaited()
	require.Equal(s.t, []string{s.a.name}, awaited)
	s.a.start()
}

// B stops cleanly, and so reports A absent. Control goes back to that report, as it shares B's machine.
func (s *scene) machineGoesBack() {
	s.create(s.a)
	s.control.short = 1
	s.c.process.kill()
	s.withControl(5 * time.Second)
	s.control.down = 0
	s.b.process.stop(s.b.process.kill)
	s.withControl(2 * time.Second)
	powerCut, before, records := s.forgetAfter(), s.b.disk.synced, s.control.records
	s.startWithControl(s.b)
	s.withControl(2 * time.Second)
	s.takesPush()
	powerCut(s.a, s.b)
	s.b.disk.putBack(s.b.disk.synced - before)
	s.control.putBack(records)
	s.startWithControl(s.b)
	s.startWithControl(s.c)
	s.refusesRival()
	s.a.start()
	s.control.short = 0
}

// reportAAbsent has A silent for some seconds more, and one member of control down. B and C have reported A absent.
func (s *scene) reportAAbsent() {
	s.create(s.b)
	s.control.short = 1
	s.a.process.pausedUntil = s.now + 8*time.Second
	s.changed()
	s.withControl(5 * time.Second)
}

func (s *scene) awaitA() {
	s.withControl(s.a.process.pausedUntil - s.now)
	s.changed()
	s.withControl(3 * time.Second)
}

func (s *scene) machineRestartsBesideADeadOne() {
	s.reportAAbsent()
	s.a.process.kill()
	s.b.process.kill()
	s.startWithControl(s.b)
	s.needsNoOperator()
	s.a.start()
	s.control.short = 0
}

func (s *scene) keptAbsenceGoesBack() { s.returnWithoutTheKeeper(false) }

// A returns while C is away. If B counts with it, B's machine goes back to before that, and C knows of nothing.
func (s *scene) returnWithoutTheKeeper(restart bool) {
	s.reportAAbsent()
	powerCut, before, records := s.forgetAfter(), s.b.disk.synced, s.control.records
	s.c.process.kill()
	s.awaitA()
	if restart {
		s.b.process.kill()
		s.startWithControl(s.b)
		s.withControl(3 * time.Second)
	}
	awaited, _ := s.b.process.set.Recovery.Awaited()
	require.Equal(s.t, []string{s.c.name}, awaited)
	answer := s.pushX(s.g1, nil)
	s.withControl(15 * time.Second)
	require.NotEqual(s.t, pb.Verdict_ACCEPTED, answer.Outcome.GetVerdict())
	s.goBack(powerCut, before, records)
}

func (s *scene) earlierTrust() {
	s.b.process.trusted = s.now
	s.returnWithoutTheKeeper(false)
}

func (s *scene) goBack(powerCut func(...*machine), before int, records [maxMachines]record) {
	powerCut(s.a, s.b)
	s.b.disk.putBack(s.b.disk.synced - before)
	s.control.putBack(records)
	s.jams = nil
	s.jam(traffic{kind: kind[*pb.Message_Recall]()})
	s.startWithControl(s.b)
	s.startWithControl(s.c)
	s.pushX(s.g2, nil) // The ledger checks what is committed.
	s.withControl(15 * time.Second)
	s.a.start()
	s.control.short = 0
}

func (s *scene) keeperNotesTheWithdrawal() {
	s.reportAAbsent()
	powerCut, before, records := s.forgetAfter(), s.b.disk.synced, s.control.records
	s.awaitA()
	powerCut(s.c)
	s.takesPush()
	s.goBack(powerCut, before, records)
}

func (s *scene) keeperIsReplaced() {
	s.reportAAbsent()
	powerCut, before, records := s.forgetAfter(), s.b.disk.synced, s.control.records
	s.awaitA()
	s.move(s.b, s.a, s.d)
	s.withControl(5 * time.Second)
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
	s.jam(traffic{to: s.d})
	s.takesPush()
	s.c = s.d
	s.goBack(powerCut, before, records)
}

func (s *scene) fourthAndFifth() (*machine, *machine) {
	nodes := protocol.NodesOf(s.control.config(0))
	return s.named[nodes[3]], s.named[nodes[4]]
}

func (s *scene) returnBesideOneOfThreeKeepers() {
	fourth, fifth := s.fourthAndFifth()
	s.reportAAbsent()
	fifth.process.kill()
	s.awaitA()
	awaited, _ := s.b.process.set.Recovery.Awaited()
	require.Empty(s.t, awaited)
	fourth.process.kill()
	s.needsNoOperator()
	fourth.start()
	fifth.start()
	s.control.short = 0
}

func (s *scene) machineRestartsBesideTwoDead() {
	fourth, fifth := s.fourthAndFifth()
	s.create(s.a)
	for _, node := range []*machine{fourth, fifth} {
		node.process.kill()
		s.withControl(8 * time.Second)
	}
	s.a.process.kill()
	s.startWithControl(s.a)
	s.needsNoOperator()
	fourth.start()
	fifth.start()
}

// A's machine goes back to when all had reported it absent. The fifth has missed its return, and the fourth its last push.
func (s *scene) onlyTheUnawareKeeperAnswers() {
	fourth, fifth := s.fourthAndFifth()
	s.reportAAbsent()
	powerCut, before, records := s.forgetAfter(), s.a.disk.synced, s.control.records
	fifth.process.pausedUntil = s.now + 12*time.Second
	s.changed()
	s.awaitA()
	s.jam(traffic{to: fourth}, traffic{to: fifth})
	s.takesPush()
	powerCut(s.a, s.b, s.c)
	s.a.disk.putBack(s.a.disk.synced - before)
	s.control.putBack(records)
	s.jams = nil
	s.jam(traffic{kind: kind[*pb.Message_Recall]()}, traffic{kind: kind[*pb.Message_Withdraw]()})
	answer := s.jam(traffic{from: fourth, to: s.a, kind: kind[*pb.Message_Holdings]()})
	s.startWithControl(s.a)
	s.wait(fifth.process.pausedUntil - s.now)
	s.changed()
	s.wait(10 * time.Second)
	require.True(s.t, s.a.process.set.Recovery.Waits(0))
	answer()
	s.refusesRival()
	s.b.start()
	s.c.start()
	s.control.short = 0
}

// needsNoOperator demands that two sound members go on by themselves.
func (s *scene) needsNoOperator() {
	s.withControl(3 * time.Second)
	s.takesPush()
	require.Zero(s.t, s.counts["nodes trusted"])
}

func (s *scene) replaceDisk(node *machine) {
	node.process.kill()
	node.disk.erase()
	s.startWithControl(node)
}

// A's new disk leads during its refill, which is then abandoned.
func (s *scene) formerMemberLeads() {
	s.create(s.b)
	s.replaceDisk(s.a)
	s.jam(traffic{from: s.a, kind: kind[*pb.Message_List]()})
	s.move(s.a, s.b, s.c)
	s.tell(s.machines...)
	s.elect(s.a)
	s.wait(time.Second)
	s.control.write(s.control.config(0), s.control.config(0).Members, nil)
	s.tell(s.machines...)
	s.elect(s.a)
	promised := s.b.disk.current().promises[0]
	require.False(s.t, promised.Node == s.a.name && promised.Version == s.control.config(0).Version)
	s.takesPush()
}

func (s *scene) coordinatorLosesItsDisk() {
	s.create(s.a)
	s.lies[s.b.index][s.a.index], s.lies[s.c.index][s.a.index] = 1, 1 // They never see it down.
	s.replaceDisk(s.a)
	s.wait(15 * time.Second)
	s.takesPush()
	s.lies = [maxMachines][maxMachines]int{}
	s.changed()
}

func (s *scene) restartDuringRefill() {
	s.create(s.a)
	s.jam(traffic{to: s.c, kind: records}, traffic{to: s.c, kind: kind[*pb.Message_Secure]()}, traffic{to: s.c, kind: kind[*pb.Message_SecureAll]()})
	s.replaceDisk(s.c)
	s.withControl(3 * time.Second)
	require.True(s.t, protocol.IsJoint(s.control.config(0)))
	s.b.process.kill()
	s.startWithControl(s.b)
	s.needsNoOperator()
}

func (s *scene) returnAfterAReplacement() {
	s.create(s.a)
	s.b.process.kill()
	s.withControl(4 * time.Second)
	s.replaceDisk(s.c)
	s.withControl(time.Second)
	s.startWithControl(s.b)
	s.needsNoOperator()
}

func (s *scene) restartBesideAnOldDisk() {
	s.create(s.a)
	s.wait(time.Second)
	before := s.c.disk.synced
	s.c.process.kill()
	s.startWithControl(s.c)
	s.withControl(4 * time.Second)
	for _, node := range []*machine{s.a, s.b, s.c} {
		node.process.kill()
	}
	s.c.disk.putBack(s.c.disk.synced - before)
	for _, node := range []*machine{s.c, s.a, s.b} {
		s.startWithControl(node)
	}
	s.needsNoOperator()
}

func (s *scene) restartBesideAHungDisk() {
	s.create(s.a)
	s.c.disk.stalledUntil = s.now + 30*time.Second
	s.during(30*time.Second, nil, &s.c.troubles)
	s.jam(traffic{from: s.c, kind: kind[*pb.Message_Holdings]()})
	s.jam(traffic{to: s.c, kind: publishes}) // An entry that is known to be committed needs no sync, and the disk would not show its hang.
	s.takesPush()
	s.withControl(8 * time.Second)
	s.b.process.kill()
	s.startWithControl(s.b)
	s.withControl(time.Second)
	require.False(s.t, s.b.process.set.Recovery.Waits(0))
}
