package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

// B and C restart, and hear of an entry that only A has. Then A shows an empty folder. They see the same in both scenarios.
func TestScenariosOfAnEmptiedHolder(t *testing.T) {
	playAll(t, []scenario{
		{"trusted disks wait, as its volume may be late", (*scene).holderIsUnmountedAfterAnswering},
		{"but only for ten seconds", (*scene).holderIsEmptiedAfterAnswering},
	})
}

func (s *scene) hearOfTheEntryAndLoseItsHolder() (mount func()) {
	s.jams = nil
	s.jam(traffic{from: s.g1}, traffic{kind: claims}, traffic{kind: kind[*pb.Message_Pulled]()})
	s.restartTogether(s.a, s.b, s.c)
	s.withControl(time.Second)
	s.a.process.kill()
	s.jams = nil
	s.jam(traffic{from: s.g1}) // Or the gateway could submit its push again.
	mount = s.startUnmounted(s.a)
	s.withControl(time.Second)
	for _, node := range []*machine{s.b, s.c} {
		require.False(s.t, node.process.set.Recovery.Waits(0))
		require.False(s.t, node.countsIn(s.r, s.control.config(0)), "the model takes %s for part of a quorum", node.name)
	}
	return mount
}

func (s *scene) holderIsUnmountedAfterAnswering() {
	s.trustDisks = true
	s.create(s.a)
	s.jam(traffic{to: s.c})
	s.loseBehindAPush()
	mount := s.hearOfTheEntryAndLoseItsHolder()
	rival := s.pushX(s.g2, nil)
	s.withControl(3 * time.Second)
	mount()
	s.withControl(10 * time.Second)
	require.NotEqual(s.t, pb.Verdict_ACCEPTED, rival.Outcome.GetVerdict())
}

func (s *scene) holderIsEmptiedAfterAnswering() {
	s.trustDisks = true
	s.create(s.a)
	s.twoRounds = true
	s.jam(traffic{to: s.b, kind: records}, traffic{to: s.c, kind: records})
	s.pushX(s.g1, nil)
	mount := s.hearOfTheEntryAndLoseItsHolder()
	s.withControl(9 * time.Second)
	answer := s.pushX(s.g2, nil)
	s.wait(time.Second)
	s.accepted(answer)
	mount()
}
