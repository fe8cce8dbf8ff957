package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// addLearner starts to replace C by D, which can copy nothing until release is called.
func (s *scene) addLearner() (release func()) {
	s.create(s.a)
	s.r.large = true // No batch brings it.
	release = s.jam(traffic{to: s.d, kind: kind[*pb.Message_Pulled]()})
	s.control.beginMove(s.control.config(0), membersOf([]*machine{s.a, s.b, s.d}))
	s.tell(s.machines...)
	return release
}

// stillLearning lets control run for a time, in which it must not be told that the learner is ready.
func (s *scene) stillLearning(d time.Duration) {
	s.control.down = 0
	s.wait(d)
	require.NotEmpty(s.t, s.control.config(0).Planned)
}

func (s *scene) learnerIsDamagedAlike() {
	s.addLearner()()
	s.wait(time.Second)
	wrong := s.r.child(nil)
	for _, node := range []*machine{s.c, s.d} {
		node.disk.everDamaged[0] = true
		node.disk.alter(s.r, func(held *stored) { held.refs[refX], held.damaged = wrong, true })
	}
	s.jam(traffic{from: s.a, to: s.g1}, traffic{from: s.b, to: s.g1})
	var result error
	gateway := s.g1.process
	gateway.clientLoop.Do(func() {
		gateway.client.ReadSpans(s.r.name, &pb.ReadRefs{Have: 1, Spans: []*pb.Span{{Start: []byte("refs/")}}}, func(_ router.Confirmed, err error) { result = err })
	})
	s.wait(2 * time.Second)
	require.ErrorIs(s.t, result, router.ErrUnconfirmed)
}

func (s *scene) slowLearner() {
	s.addLearner()
	s.stillLearning(2 * time.Minute)
	s.b.process.kill()
	s.takesPush()
	s.b.start()
}

// D is slow to say that it holds the first entry, and by then it lacks the second.
func (s *scene) pushDuringTheCopy() {
	copied := s.addLearner()
	answered := s.jam(traffic{from: s.d, kind: kind[*pb.Message_Done]()})
	copied()
	s.until(func() bool { return s.d.disk.copyOf(s.r.name).position() == 1 })
	s.jam(traffic{to: s.d, kind: kind[*pb.Message_Pulled]()}, traffic{to: s.d, kind: records})
	s.takesPush()
	answered()
	s.stillLearning(10 * time.Second)
}

// learnerCatchesUp ends with the coordinator's word to control lost.
func (s *scene) learnerCatchesUp() {
	s.addLearner()()
	s.until(func() bool { return len(s.control.waiting) > 0 })
	s.control.waiting = nil
}

func (s *scene) absentLearner() {
	s.learnerCatchesUp()
	s.d.process.kill()
	s.takesPush()
	s.jam(traffic{to: s.d, kind: kind[*pb.Message_Pulled]()})
	s.control.waiting = nil
	s.startWithControl(s.d)
	s.stillLearning(10 * time.Second)
}

// Of the new members, only A has the push when control hears that D has caught up.
func (s *scene) pushAfterTheCopy() {
	s.learnerCatchesUp()
	s.jam(traffic{to: s.b}, traffic{to: s.d})
	s.accepted(s.pushX(s.g1, nil))
	s.control.down = 0
	s.control.moved(s.a.process, s.control.config(0))
	require.True(s.t, protocol.IsJoint(s.control.config(0)))
}

// A group of one, as after a reopening, has nobody but its learners to witness a write.
func (s *scene) loneMemberWithLearners() {
	s.create(s.a)
	s.move(s.a)
	s.tell(s.machines...)
	s.jam(traffic{kind: kind[*pb.Message_Pulled]()})
	s.control.down = 0
	s.until(func() bool { return len(s.control.config(0).Planned) > 0 })
	s.tell(s.machines...)
	s.takesPush()
}

func (s *scene) readByAnOldMap() {
	s.create(s.a)
	s.move(s.d)
	s.tell(s.a, s.b, s.c, s.d, s.g1)
	s.until(func() bool { return len(s.control.waiting) > 0 })
	s.control.waiting = nil
	s.control.write(s.control.config(0), s.control.config(0).Next, nil)
	s.jam(traffic{from: s.d, to: s.a}, traffic{from: s.d, to: s.b}, traffic{from: s.d, to: s.c})
	s.tell(s.d, s.g1)
	s.takesPush()
	s.r.locateAndRead(s.g2.process, &pb.Read{}, func() {})
	s.wait(5 * time.Second)
}
