package sim

import (
	"testing"
	"time"

	"quorate/internal/protocol/pb"
)

// In each, the coordinator is cut from one member, and so needs its own replica. The other two could serve at once.
func TestScenariosOfGivingWay(t *testing.T) {
	playAll(t, []scenario{
		{"its disk has just filled", (*scene).justFilledAndCutOff},
		{"its replica is catching up", (*scene).trailingAndCutOff},
		{"its long run has come to a halt", (*scene).haltedRunAndCutOff},
	})
}

// pushAndDelete makes twice so many entries, and leaves the references as they were.
func (s *scene) pushAndDelete(times int) (tip *commit) {
	tip = s.r.child(nil)
	for range times {
		s.accepted(s.push(s.g1, pushOf(update(refX, nil, tip)), tip))
		s.accepted(s.push(s.g1, pushOf(update(refX, tip, nil))))
	}
	return tip
}

func (s *scene) pushBesideACut(within time.Duration) {
	s.cutOff(s.a, s.c)
	answer := s.pushX(s.g1, nil)
	s.wait(within)
	s.accepted(answer)
}

func (s *scene) justFilledAndCutOff() {
	s.create(s.a)
	s.twoRounds = true
	s.during(10*time.Second, nil, &s.a.disk.full)
	s.pushAndDelete(2)
	s.pushBesideACut(2 * time.Second)
}

func (s *scene) trailingAndCutOff() {
	s.create(s.a)
	s.twoRounds = true
	s.jam(traffic{to: s.a, kind: runs}, traffic{to: s.a, kind: records}, traffic{to: s.a, kind: kind[*pb.Message_Pulled]()})
	s.pushAndDelete(50)
	s.jams = nil
	defer s.slowCatchingUp(200 * time.Millisecond)()
	s.pushBesideACut(3 * time.Second)
}

func (s *scene) haltedRunAndCutOff() {
	s.create(s.a)
	s.twoRounds, s.runsTake = true, 500*time.Millisecond
	s.jam(traffic{from: s.a, kind: kind[*pb.Message_Vote]()}) // A says twice that it is running, and then nothing.
	s.pushBesideACut(3 * time.Second)
	s.runsTake = 0
}
