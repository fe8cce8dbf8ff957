package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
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
	s.jams = nil
	s.jam(traffic{to: s.c, kind: settles}) // So whatever A has recorded is adopted.
	s.startWithControl(s.a)
	s.wait(3 * time.Second)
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

// presumeOver commits an entry on c and one other, which nobody publishes. A gateway that looked before that then pushes through a.
func (s *scene) presumeOver(missing *machine) {
	s.quick = true
	s.create(s.c)
	s.r.locateAndRead(s.g2.process, &pb.Read{}, func() {})
	s.wait(moment)
	s.jam(traffic{from: s.c, to: missing}, traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	s.jams = nil
	s.elect(s.b)
	s.elect(s.a)
	gateway := s.g2.process
	gateway.clientLoop.Do(func() { gateway.client.Inspect(s.r.name, func(router.Inspection, error) {}) }) // It learns the epoch.
	s.wait(moment)
	answer := s.pushX(s.g2, nil)
	s.wait(time.Second)
	require.Equal(s.t, pb.Verdict_STALE, answer.Outcome.GetVerdict(), answer.Err)
}

func (s *scene) presumesPastOthers() { s.presumeOver(s.a) }
func (s *scene) presumesPastItself() { s.presumeOver(s.b) }

// The own replica is still running a landing when the coordinator gives up on it, and asks about a chain that begins with the same.
func (s *scene) ballotStartsAgain() {
	s.create(s.a)
	base := s.objects.add(nil, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, base)), base))
	s.elect(s.b)
	s.wait(time.Second)
	s.b.process.sluggish = slowWork
	var answers []*router.Answer
	settled := s.jam(traffic{to: s.b, kind: kind[*pb.Message_Settled](), from: s.a}, traffic{to: s.b, kind: kind[*pb.Message_Settled](), from: s.c})
	for path := range 2 {
		c := s.objects.add(base, 2+path)
		answers = append(answers, s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, c)}}, c))
	}
	settled()
	s.wait(time.Second)
	s.b.process.sluggish = 0
	for _, answer := range answers {
		s.accepted(answer)
	}
}

// The coordinator's replica alone accepts a push. Only two rounds show who is wrong.
func (s *scene) alwaysOutvoted() {
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	s.a.disk.everDamaged[0] = true
	s.a.disk.alter(s.r, func(held *stored) { held.refs[refX], held.damaged = nil, true })
	s.quick = true
	answer := s.pushX(s.g1, nil)
	s.wait(200 * time.Millisecond)
	require.Equal(s.t, pb.Verdict_STALE, answer.Outcome.GetVerdict(), answer.Err)
}

// A push's first submission is refused by a coordinator that has been deposed.
func (s *scene) submittedAgain() {
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	s.quick = true
	s.elect(s.b)
	before := s.counts["unvoted records"]
	answer := s.pushX(s.g1, s.r.head().refs[refX])
	s.wait(time.Second)
	s.accepted(answer)
	require.Equal(s.t, before, s.counts["unvoted records"])
}

// A and D are no majority of the old members, so D must record nothing on A's vote. B could, but a push must not depend on B alone.
func (s *scene) quietPushDuringAMove() {
	s.create(s.a)
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.wait(3 * time.Second)
	s.accepted(s.pushX(s.g1, nil))
	s.quick = true
	before := s.counts["unvoted records"]
	s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	require.Equal(s.t, before, s.counts["unvoted records"])
}
