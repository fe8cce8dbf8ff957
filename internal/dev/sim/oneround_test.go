package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
)

// The coordinator's replica has lost a reference, and so alone accepts a push that creates it.
func (s *scene) damagedProposer() {
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	s.a.disk.everDamaged[0] = true
	s.a.disk.alter(s.r, func(held *stored) { held.refs[refX], held.damaged = nil, true })
	s.jam(traffic{to: s.a, kind: kind[*pb.Message_Refusal]()})
	answer := s.pushX(s.g1, nil)
	s.a.process.kill()
	s.c.process.kill()
	s.jams = nil
	s.a.start()
	s.wait(3 * time.Second)
	require.Equal(s.t, pb.Verdict_STALE, answer.Outcome.GetVerdict(), answer.Err)
	s.c.start()
}

// An entry commits on b and c, and nobody publishes it. A gateway that looked before that pushes through a.
func (s *scene) presumesTooMuch() {
	s.create(s.b)
	s.r.locateAndRead(s.g2.process, &pb.Read{}, func() {})
	s.wait(moment)
	s.jam(traffic{from: s.b, to: s.a}, traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	s.jams = nil
	s.elect(s.c)
	s.elect(s.a)
	answer := s.pushX(s.g2, nil)
	s.wait(time.Second)
	require.Equal(s.t, pb.Verdict_STALE, answer.Outcome.GetVerdict(), answer.Err)
}

func (s *scene) quietPush() {
	s.create(s.a)
	s.wait(time.Second)
	for _, node := range []*machine{s.a, s.b, s.c} {
		node.disk.syncTo(len(node.disk.images) - 1)
		node.process.kill()
		node.start()
	}
	s.wait(3 * time.Second)
	s.twoRounds, s.quick = false, true
	for _, other := range []*machine{s.b, s.c} {
		s.jam(traffic{to: other, kind: claims}, traffic{to: other, kind: settles}, traffic{to: other, kind: runs})
	}
	s.accepted(s.pushX(s.g2, nil))
}
