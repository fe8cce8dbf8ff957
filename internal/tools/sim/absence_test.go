package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// These are about the notes that members keep of an absence, and about trusted disks.
func TestScenariosOfAbsences(t *testing.T) {
	playWithEither(t, []scenario{
		{"a member that is added beside a dead one gets a note", (*scene).addedBesideADeadOne},
		{"a note outlasts the stages of a replacement", (*scene).restartsWhileADeadOneIsReplaced},
		{"and any changes of the map while its declarer is down", (*scene).mapChangesWithoutAMajority},
		{"the two sides of a move do not wait for each other", (*scene).bothSidesRestart},
		{"a note is renewed in each version", (*scene).noteIsRenewed},
		{"a keeper that has lost its note gets another", (*scene).keeperLosesItsNote},
		{"a node learns of its own notes at a start", (*scene).declarerRestarts},
		{"even of one that is being dropped", (*scene).keeperDiesWhileDropping},
		{"and of one that an old state folder has brought back", (*scene).noteComesBack},
		{"a declaration that arrives after its withdrawal leaves no note", (*scene).lateDeclaration},
		{"nor does one whose declarer has restarted", (*scene).declarerRestartsMidway},
		{"one that its keeper never hears of binds nobody", (*scene).keeperDiesFirst},
		{"a node declares nothing to a member that it excludes", (*scene).twoAbsencesOfThree},
		{"a coordinator that was not told of a restart is fenced off", (*scene).untoldCoordinator},
		{"trusted disks serve after a power cut, without control", (*scene).trustedPowerCut},
		{"a note that an operator's word has waived is voided too", (*scene).waivedNote},
		{"only the state folder that took a note can drop it", (*scene).keeperOnASpareMachine},
		{"no disk is trusted that a gateway knows to be old", (*scene).gatewayRemembers},
	})
	playAll(t, []scenario{
		{"a voided note excuses nobody", func(s *scene) { s.voidedNote(func([maxMachines]record) { s.startWithControl(s.a) }) }},
		{"nor does any note until control has been read", (*scene).voidInAnUnreadControl},
		{"nor one from before control lost its data", (*scene).voidThatControlLost},
		{"a note is renewed once control has lost its data", (*scene).restartBesideARebuiltControl},
		{"and once the map shows a void from before it", (*scene).mapShowsAVoidLate},
		{"a node that returns assumes that the member which it did without keeps a note", (*scene).returnsBesideAKeeper},
		{"a note does not outlast its declarer's leaving", (*scene).declarerLeavesAndReturns},
	})
	playWith(t, 5, 3, []scenario{{"of five, a majority that has recovered is enough to ask", (*scene).twoOfFiveDieTogether}})
}

func (s *scene) killCForLong() {
	s.create(s.a)
	s.c.process.kill()
	s.withControl(3 * time.Second)
}

// restartTogether kills some nodes at once, and starts them again.
func (s *scene) restartTogether(nodes ...*machine) {
	for _, node := range nodes {
		node.process.kill()
	}
	for _, node := range nodes {
		s.startWithControl(node)
	}
}

func (s *scene) addedBesideADeadOne() {
	s.killCForLong()
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.c, s.d}))
	s.jam(traffic{to: s.c})
	s.withControl(10 * time.Second)
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
	s.restartTogether(s.a, s.d)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) restartsWhileADeadOneIsReplaced() {
	s.killCForLong()
	s.jam(traffic{kind: kind[*pb.Message_Declare]()})
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
	s.control.down = 0
	s.until(func() bool { return protocol.IsJoint(s.control.config(0)) })
	s.control.down = 1
	s.tell(s.a, s.b, s.d)
	s.wait(2 * time.Second)
	s.control.waiting = nil
	s.restartTogether(s.a, s.b, s.d)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) mapChangesWithoutAMajority() {
	s.killCForLong()
	s.a.process.kill()
	for range 4 {
		s.control.write(s.control.config(0), s.control.config(0).Members, nil)
	}
	s.withControl(time.Second)
	s.startWithControl(s.a)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) noteIsRenewed() {
	s.killCForLong()
	for range 4 {
		s.control.write(s.control.config(0), s.control.config(0).Members, nil)
		s.withControl(time.Second)
		s.elect(s.a)
	}
	s.restartTogether(s.a, s.b)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) keeperLosesItsNote() {
	s.killCForLong()
	s.b.process.kill()
	s.b.notes = nil
	s.startWithControl(s.b)
	s.withControl(3 * time.Second)
	s.restartTogether(s.a)
	s.needsNoOperator()
	s.c.start()
}

// requireNoPushWithoutB demands that A and C make no majority, as B keeps a note that would excuse either.
func (s *scene) requireNoPushWithoutB() {
	s.jam(traffic{to: s.b})
	answer := s.pushX(s.g1, nil)
	s.wait(10 * time.Second)
	require.NotEqual(s.t, pb.Verdict_ACCEPTED, answer.Outcome.GetVerdict())
}

func (s *scene) declarerRestarts() {
	s.killCForLong()
	s.jam(traffic{kind: kind[*pb.Message_Declare]()}, traffic{to: s.b, kind: kind[*pb.Message_Withdraw]()})
	s.a.process.kill()
	s.startWithControl(s.a)
	s.startWithControl(s.c)
	s.wait(3 * time.Second)
	s.requireNoPushWithoutB()
}

func (s *scene) keeperDiesWhileDropping() {
	s.create(s.a)
	withdraw := s.jam(traffic{kind: kind[*pb.Message_Withdraw]()})
	s.hideCFromA()
	s.wait(300 * time.Millisecond)
	s.during(20*time.Second, nil, &s.b.stateHangs)
	withdraw()
	s.wait(moment)
	s.a.process.kill()
	s.a.start()
	s.wait(3 * time.Second)
	require.NotEmpty(s.t, s.b.notes)
	s.requireNoPushWithoutB()
}

func (s *scene) noteComesBack() {
	s.create(s.a)
	s.hideCFromA()
	withdrawn := s.b.notes
	require.NotEmpty(s.t, withdrawn)
	s.wait(2 * time.Second)
	s.b.process.kill()
	s.b.notes = withdrawn
	s.startWithControl(s.b)
	s.wait(3 * time.Second)
	require.Empty(s.t, s.b.notes)
}

// hideCFromA has A alone find C down for a second.
func (s *scene) hideCFromA() {
	s.lies[s.a.index][s.c.index] = -1
	s.changed()
	s.wait(time.Second)
	s.lies[s.a.index][s.c.index] = 0
	s.changed()
}

func (s *scene) lateDeclaration() {
	s.create(s.a)
	declare := s.jam(traffic{kind: kind[*pb.Message_Declare]()})
	s.hideCFromA()
	s.wait(2 * time.Second)
	declare()
	s.wait(2 * time.Second)
	require.Empty(s.t, s.b.notes)
}

func (s *scene) declarerRestartsMidway() {
	s.create(s.a)
	s.wait(time.Second)
	holdings := s.jam(traffic{from: s.a, to: s.b, kind: kind[*pb.Message_Holdings]()})
	s.hideCFromA()
	s.a.process.kill()
	s.a.process.muted = false
	s.overlook(s.b, 4*time.Second)
	s.b.process.beliefs[s.a.index].checking = true
	s.during(4*time.Second, func() { s.b.process.notice(s.a) })
	s.slowly(s.b, holdings)
	s.startWithControl(s.a)
	s.wait(5 * time.Second)
	require.Empty(s.t, s.b.notes)
}

func (s *scene) keeperDiesFirst() {
	s.create(s.a)
	s.jam(traffic{to: s.b, kind: kind[*pb.Message_Declare]()})
	s.hideCFromA()
	s.b.process.kill()
	s.takesPush()
	s.b.start()
}

// C has returned, and B has died with A's note about C. If C took a note about B, it would not show that A excludes C.
func (s *scene) twoAbsencesOfThree() {
	s.create(s.a)
	s.jam(traffic{kind: kind[*pb.Message_Withdraw]()})
	s.hideCFromA()
	s.b.process.kill()
	s.wait(3 * time.Second)
	for _, n := range s.c.notes {
		require.NotEqual(s.t, s.a.name, n.By.Node)
	}
	s.b.start()
}

// The coordinator A cannot be reached by B, which restarts on an old disk and does without A on an operator's word.
func (s *scene) untoldCoordinator() {
	s.create(s.a)
	s.twoRounds = true
	s.wait(time.Second)
	s.jam(traffic{from: s.a, to: s.a, kind: records}, traffic{kind: kind[*pb.Message_Compare]()}, traffic{kind: kind[*pb.Message_Advance]()})
	toC := s.jam(traffic{from: s.a, to: s.c, kind: records})
	before := s.b.disk.synced
	answer := s.pushX(s.g1, nil)
	s.jam(traffic{from: s.a, to: s.b}, traffic{from: s.b, to: s.a}, traffic{kind: kind[*pb.Message_Recalled]()})
	s.b.process.kill()
	s.b.disk.putBack(s.b.disk.synced - before)
	s.lies[s.b.index][s.a.index] = -1
	s.startWithControl(s.b)
	s.b.process.trusted = s.now
	s.until(func() bool { return !s.b.process.set.Recovery.Waits(0) })
	toC()
	s.wait(moment)
	require.NotEqual(s.t, router.Decided, answer.Status)
	s.lies[s.b.index][s.a.index] = 0
	s.changed()
}

func (s *scene) trustedPowerCut() {
	s.trustDisks = true
	s.create(s.a)
	s.wait(time.Second)
	for _, node := range []*machine{s.a, s.b, s.c} {
		node.process.kill()
	}
	s.a.start()
	s.b.start()
	s.wait(12 * time.Second)
	s.takesPush()
	s.c.start()
}

// B is not the coordinator, and says nothing to the gateway after it has recorded the push.
func (s *scene) gatewayRemembers() {
	s.trustDisks = true
	s.create(s.a)
	s.jam(traffic{from: s.a, to: s.c}, traffic{from: s.b, to: s.c}, traffic{from: s.b, to: s.g1}, traffic{from: s.b, to: s.g2})
	s.loseBehindAPush()
	s.jams = nil
	s.startWithControl(s.b)
	s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {}) // A real gateway dials a node that has returned.
	s.withControl(12 * time.Second)
	s.refusesRival()

	s.jam(traffic{kind: kind[*pb.Message_Recalled]()}) // Its later writes would hide the proof.
	s.restartTogether(s.b)
	require.Equal(s.t, 1, s.counts["old disks noticed"])
	s.a.start()
}

func (s *scene) waivedNote() {
	s.killCForLong()
	s.b.process.kill()
	s.control.short = 1
	s.wait(time.Second)
	s.a.process.trusted = s.now
	s.startWithControl(s.c)
	s.withControl(3 * time.Second)
	require.Positive(s.t, s.control.records[s.a.index].voids[s.c.watermark().Disk])
	s.control.short = 0
	s.b.start()
}

func (s *scene) keeperOnASpareMachine() {
	s.killCForLong()
	s.b.process.kill()
	notes, ranOn := s.b.notes, s.b.ranOn
	s.b.ranOn, s.control.short = nil, 1
	mount := s.startUnmounted(s.b)
	s.startWithControl(s.c)
	s.withControl(3 * time.Second)
	s.requireNoPushWithoutB()
	s.b.notes, s.b.ranOn, s.control.short = notes, ranOn, 0
	mount()
}

// A and C take a push after voiding B's notes. Then A goes back in time, and B returns in C's place.
func (s *scene) voidedNote(startA func(saved [maxMachines]record)) {
	s.killCForLong()
	s.b.process.kill()
	s.a.disk.syncTo(len(s.a.disk.images) - 1)
	powerCut, before, records, saved := s.forgetAfter(), s.a.disk.synced, s.control.records, s.a.savedRecords
	s.startWithControl(s.c)
	s.withControl(3 * time.Second)
	s.takesPush()
	powerCut(s.a, s.c)
	s.a.disk.putBack(s.a.disk.synced - before)
	s.control.records[s.a.index].watermark = records[s.a.index].watermark // The last report was before the push.
	s.jam(traffic{kind: kind[*pb.Message_Recall]()})
	s.startWithControl(s.b)
	startA(saved)
	s.withControl(3 * time.Second)
	require.True(s.t, s.a.process.set.Recovery.Waits(0))
	s.refusesRival()
	s.c.start()
}

func (s *scene) voidInAnUnreadControl() {
	s.voidedNote(func(saved [maxMachines]record) { // As if every peer had vouched for the disk.
		s.startWithControl(s.a)
		s.a.savedRecords, s.a.process.mapIsCurrent = saved, false
		s.wait(3 * time.Second)
		require.True(s.t, s.a.process.set.Recovery.Waits(0))
	})
}

func (s *scene) voidThatControlLost() {
	var lost record
	s.voidedNote(func(saved [maxMachines]record) {
		lost = s.control.records[s.a.index]
		s.a.savedRecords, s.control.records[s.a.index].voids, s.control.loss = saved, nil, 1
		s.startWithControl(s.a)
	})
	// A loss ends only once control has every node's rows, and so C's. A node reads that end and those rows in one map.
	s.control.records[s.a.index].voids, s.control.loss = lost.voids, 0
	s.a.savedRecords = s.control.records
}

func (s *scene) restartBesideARebuiltControl() {
	s.killCForLong()
	s.control.loss = 1
	s.a.process.withRecovery((*recovery.Recovery).Review)
	s.wait(time.Second)
	s.a.process.kill()
	s.startWithControl(s.a)
	s.withControl(3 * time.Second)
	s.takesPush()
	s.control.loss = 0
	s.c.start()
}

// A voids its note about C, which then dies. A declares that with the count that its map still has.
func (s *scene) mapShowsAVoidLate() {
	s.create(s.a)
	lies := &s.lies[s.a.index]
	lies[s.c.index] = -1
	s.changed()
	s.wait(2 * time.Second)
	lies[s.b.index], lies[s.c.index], s.control.down = -1, 0, 0
	s.a.process.notice(s.b)
	s.a.process.notice(s.c)
	s.until(func() bool { return s.counts["notes voided"] > 0 })
	lies[s.b.index], s.control.down = 0, 1
	s.a.process.notice(s.b)
	s.wait(moment)
	s.c.process.kill()
	s.wait(5 * time.Second)
	require.Zero(s.t, cluster{s.a.process}.Voids(s.a.name, s.c.watermark().Disk))
	s.control.resume()
	s.withControl(3 * time.Second)
	s.restartTogether(s.a)
	s.needsNoOperator()
	s.c.start()
}

// B keeps C's note about A. C restarts, and is excused from asking B by B's note at A.
func (s *scene) returnsBesideAKeeper() {
	s.create(s.a)
	s.lies[s.c.index][s.a.index] = -1
	s.changed()
	s.wait(2 * time.Second)
	s.lies[s.a.index][s.c.index] = 1 // A declares nothing.
	s.c.process.kill()
	s.wait(2 * time.Second)
	s.lies[s.c.index][s.a.index], s.lies[s.a.index][s.c.index] = 0, 0
	s.b.process.kill()
	s.jam(traffic{kind: kind[*pb.Message_Declare]()})
	s.control.short = 1
	s.startWithControl(s.c)
	s.withControl(3 * time.Second)
	require.False(s.t, s.c.process.set.Recovery.Waits(0))
	s.requireNoPushWithoutB()
	s.control.short = 0
	s.b.start()
}

// B is down while A, whose note about C it keeps, is replaced and added again.
func (s *scene) declarerLeavesAndReturns() {
	s.killCForLong()
	s.jam(traffic{kind: kind[*pb.Message_Declare]()}, traffic{from: s.a, to: s.b, kind: kind[*pb.Message_Withdraw]()})
	s.move(s.d, s.b, s.c)
	s.withControl(5 * time.Second)
	s.startWithControl(s.c)
	s.withControl(5 * time.Second)
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.c}))
	s.withControl(10 * time.Second)
	require.False(s.t, protocol.IsMoving(s.control.config(0)))
	s.c.process.kill()
	s.restartTogether(s.a)
	s.withControl(3 * time.Second)
	require.True(s.t, s.a.process.set.Recovery.Waits(0))
	s.c.start()
}

func (s *scene) twoOfFiveDieTogether() {
	fourth, fifth := s.fourthAndFifth()
	s.create(s.a)
	fourth.process.kill()
	fifth.process.kill()
	s.startWithControl(fourth)
	s.withControl(3 * time.Second)
	require.False(s.t, fourth.process.set.Recovery.Waits(0))
	fifth.start()
}

// The old members are A, B and the dead C. The new ones are A, D and C, so each side needs a member that is only on it.
func (s *scene) bothSidesRestart() {
	s.killCForLong()
	s.jam(traffic{kind: kind[*pb.Message_List]()})
	s.move(s.a, s.d, s.c)
	s.withControl(5 * time.Second)
	s.restartTogether(s.a, s.b, s.d)
	s.needsNoOperator()
	s.c.start()
}

// D shares another group with A and B. It is dead when A declares B absent, so only C can take the note.
func TestALongDeadNodeMakesOnlyItsOwnGroupsWait(t *testing.T) {
	s := newSceneOf(t, 1, 3, 3, 2)
	s.control.write(s.control.config(1), s.control.config(1).Members, membersOf([]*machine{s.a, s.b, s.d}))
	for _, node := range []*machine{s.d, s.b, s.a} {
		s.withControl(3 * time.Second)
		node.process.kill()
	}
	s.startWithControl(s.b)
	s.withControl(3 * time.Second)
	require.False(t, s.b.process.set.Recovery.Waits(0))
	require.True(t, s.b.process.set.Recovery.Waits(1))
	s.a.start()
	s.d.start()
	s.finish()
}
