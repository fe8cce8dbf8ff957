package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func always() bool { return true }

// loseAAndB leaves C as the only survivor.
func (s *scene) loseAAndB() []*machine {
	lost := []*machine{s.a, s.b}
	for _, m := range lost {
		m.process.kill()
		m.gone, m.disk.doomed = true, true
	}
	s.shortest, s.longest = 30*time.Second, 31*time.Second
	return lost
}

func (s *scene) reopenOnC(lost []*machine, chosen ...*pb.Entry) {
	s.control.down = 0
	s.declareLost(lost, chosen...)
	s.until(func() bool { return s.control.config(0).Lineage > 0 })
}

func (s *scene) recordedOnC() *pb.Entry { return s.c.disk.copyOf(s.r.name).row.Recorded.GetEntry() }

// refuseBehindC leaves a push recorded on C alone. A and B put a rival in its place, and tell its pusher that it lost.
func (s *scene) refuseBehindC() (refused *commit) {
	s.create(s.c)
	s.wait(time.Second)
	s.twoRounds = true // In one round, the coordinator's replica is never the only one to record.
	s.jam(traffic{from: s.c, to: s.a, kind: records}, traffic{from: s.c, to: s.b, kind: records})
	refused = s.r.child(nil)
	answer := s.push(s.g1, pushOf(update(refX, nil, refused)), refused)
	require.NotNil(s.t, s.recordedOnC())
	s.c.process.kill()
	s.jams = nil
	resolves := s.jam(traffic{from: s.g1})
	s.elect(s.a)
	rival := s.pushX(s.g2, nil)
	s.wait(time.Second)
	s.accepted(rival)
	resolves()
	s.wait(3 * time.Second)
	require.Equal(s.t, router.Decided, answer.Status)
	require.Equal(s.t, pb.Verdict_STALE, answer.Outcome.Verdict)
	return refused
}

// crashCOften kills the survivor after each of its next few writes, and ends once it has nothing recorded.
func (s *scene) crashCOften() {
	for range 5 {
		synced := s.c.disk.synced
		s.until(func() bool { return s.c.disk.synced > synced || s.recordedOnC() == nil })
		s.c.process.kill()
		s.c.start()
		s.until(func() bool { return s.c.process.serving })
	}
	s.until(func() bool { return s.recordedOnC() == nil })
}

func (s *scene) refusedBeforeTheLoss() {
	s.refuseBehindC()
	lost := s.loseAAndB()
	s.startWithControl(s.c)
	s.reopenOnC(lost)
	s.crashCOften()
	require.Nil(s.t, s.r.head().refs[refX])
	require.NotEmpty(s.t, s.c.disk.copyOf(s.r.name).aside)
}

func (s *scene) chosenEntry() {
	refused := s.refuseBehindC()
	lost := s.loseAAndB()
	s.startWithControl(s.c)
	s.reopenOnC(lost, s.choose(lost, always)...)
	s.crashCOften()
	require.Same(s.t, refused, s.r.head().refs[refX])
}

func (s *scene) chosenEntryWithoutItsPack() {
	s.refuseBehindC()
	lost := s.loseAAndB()
	s.c.disk.alter(s.r, func(held *stored) { held.recordedPacks = nil })
	s.startWithControl(s.c)
	s.reopenOnC(lost, s.choose(lost, always)...)
	s.r.discarded[string(s.r.chosen.Id)], s.r.chosen = true, nil
	s.wait(10 * time.Second)
	require.NotEmpty(s.t, s.c.disk.copyOf(s.r.name).aside)
	s.takesPush()
}

// The operator asks for all that is listed, and the listing is empty.
func (s *scene) recordedAfterTheListing() {
	s.create(s.a)
	s.wait(time.Second)
	toC := s.jam(traffic{to: s.c, kind: records})
	s.jam(traffic{to: s.c, kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	chosen := s.choose([]*machine{s.a, s.b}, always)
	toC()
	s.until(func() bool { return s.recordedOnC() != nil })
	lost := s.loseAAndB()
	s.jams = nil
	s.reopenOnC(lost, chosen...)
	s.until(func() bool { return s.recordedOnC() == nil })
	require.Nil(s.t, s.r.head().refs[refX])
}

// commitOnC has C commit an entry as coordinator. Its own replica has recorded that, and hears no more until word is called.
func (s *scene) commitOnC() (word func()) {
	s.create(s.c)
	s.wait(time.Second)
	s.twoRounds = true
	word = s.jam(traffic{to: s.c, kind: kind[*pb.Message_Publish]()})
	s.jam(traffic{from: s.c, kind: kind[*pb.Message_Advance]()}, traffic{to: s.c, kind: kind[*pb.Message_Pull]()})
	s.accepted(s.pushX(s.g1, nil))
	require.NotNil(s.t, s.recordedOnC())
	return word
}

// The word comes only when the group has new members.
func (s *scene) lateWordOfADiscardedEntry() {
	word := s.commitOnC()
	s.reopenOnC(s.loseAAndB())
	s.until(func() bool { return protocol.IsJoint(s.control.config(0)) || s.r.head().Position > s.r.reopenedAt })
	word()
	s.wait(time.Second)
	require.Nil(s.t, s.r.head().refs[refX])
}

func (s *scene) ownWordOfADiscardedEntry() {
	word, settle := s.commitOnC(), s.jam(traffic{kind: settles})
	s.reopenOnC(s.loseAAndB())
	word()
	s.wait(moment)
	settle()
	s.until(func() bool { return s.counts["resets"] > 0 })
	require.Nil(s.t, s.r.head().refs[refX])
}

// The word has come just before the reopening, and the write that it began is slow.
func (s *scene) publishAcrossTheReopening() {
	word := s.commitOnC()
	s.c.process.sluggish = 300 * time.Millisecond
	word()
	s.wait(moment)
	s.c.process.sluggish = 0
	began := s.now
	s.declareLostNow(s.loseAAndB())
	s.elect(s.c)
	s.until(func() bool { return s.counts["resets"] > 0 })
	require.NotNil(s.t, s.r.head().refs[refX])
	require.Less(s.t, s.now-began, 600*time.Millisecond, "a reset was first proposed for the entry's position")
}

// The survivor acknowledges a push, and crashes before it publishes that.
// The gateway has located the repository before the loss, at a position that the survivor never had. Control does not tell it of the reopening.
func (s *scene) pushAcrossTheReopening() {
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.c})
	for range 4 {
		s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	}
	s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {})
	s.wait(moment)
	lost := s.loseAAndB()
	s.jams = nil
	s.lies[s.g1.index][s.a.index], s.lies[s.g1.index][s.b.index] = -1, -1
	s.changed()
	s.wait(260 * time.Millisecond)
	pushed := s.r.child(nil)
	answer := s.push(s.g1, pushOf(update(refY, nil, pushed)), pushed)
	s.reopenOnC(lost)
	s.control.down = 1
	s.wait(10 * time.Second)
	s.accepted(answer)
	require.NotZero(s.t, s.g1.process.cluster.Config(0).Lineage, "it would look for a lost answer by the old positions")
	s.lies = [maxMachines][maxMachines]int{}
	s.changed()
}

func (s *scene) recordedAfterTheReopening() {
	s.create(s.a)
	s.wait(time.Second)
	s.reopenOnC(s.loseAAndB())
	s.control.down = 1
	s.tell(s.g1)
	s.until(func() bool { return s.c.disk.copyOf(s.r.name).row.State.Reopening != 0 })
	s.jam(traffic{kind: kind[*pb.Message_Publish]()}, traffic{kind: kind[*pb.Message_Advance]()})
	s.takesPush()
	s.c.process.kill()
	s.jams = nil
	s.c.start()
}

func (s *scene) scrubAfterTheReopening() {
	s.create(s.a)
	s.wait(time.Second)
	s.reopenOnC(s.loseAAndB())
	s.wait(time.Second)
	s.during(time.Second, nil, &s.unverifiable)
	before := s.counts["replicas marked diverged"]
	s.suspect(s.c)
	s.wait(10 * moment)
	require.Greater(s.t, s.counts["replicas marked diverged"], before)
}

// loseTwoPushes reopens the group on C, which has missed them.
func (s *scene) loseTwoPushes() {
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.c})
	for range 2 {
		s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	}
	s.reopenOnC(s.loseAAndB())
	s.control.down = 1
	s.jams = nil
	s.tell(s.g1)
}

func (s *scene) readBeforeTheReset() {
	s.loseTwoPushes()
	records := s.jam(traffic{kind: records})
	s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {})
	s.wait(time.Second)
	records()
	s.wait(time.Second)
	require.Equal(s.t, 1, s.counts["reads"])
}

func (s *scene) idleAfterAHandover() {
	s.create(s.a)
	s.wait(time.Second)
	s.control.down = 0
	s.handOver(s.control.config(0))
	s.wait(10 * time.Second)
	require.Equal(s.t, 1, s.counts["resets"])
}

func (s *scene) createdAtAHandover() {
	s.twoRounds = true
	publish := s.jam(traffic{kind: kind[*pb.Message_Publish]()})
	s.create(s.a)
	s.control.down = 0
	s.handOver(s.control.config(0))
	s.tell(s.nodes...)
	s.elect(s.b)
	publish()
	s.wait(10 * time.Second)
	require.Equal(s.t, 1, s.counts["resets"])
}

// C misses the handover's reset, and the clocks of both that and the reopening are far behind.
func (s *scene) reopeningAfterAMissedHandover() {
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.c})
	s.control.down, s.clockless = 0, true
	s.handOver(s.control.config(0))
	s.until(func() bool { return s.r.head().Reopening != 0 })
	s.accepted(s.pushX(s.g1, nil))
	s.reopenOnC(s.loseAAndB())
	s.jams = nil
	s.until(func() bool { return s.counts["resets"] == 2 })
}

// C stands for holders that are no majority of the group's last members.
func (s *scene) rivalAtAHandover() {
	s.refuseBehindC()
	lost := s.loseAAndB()
	s.startWithControl(s.c)
	old := s.control.config(0)
	holders := s.survivors(old, lost)
	s.r.cutBackTo(holders, s.choose(lost, always))
	s.control.down = 0
	s.control.publish(&pb.Config{Version: old.Version + 1, Members: holders, Reopening: protocol.HandedOver(old, true, 1, origin.Add(s.now))})
	s.c.process.learn(s.control.configs())
	s.until(func() bool { return s.counts["resets"] > 0 })
	require.NotZero(s.t, s.r.repeated, "the recorded push has its rival's position")
	s.declareLost(lost)
}
