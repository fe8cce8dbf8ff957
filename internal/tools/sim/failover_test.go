package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

func TestScenariosOfAFailover(t *testing.T) {
	playAll(t, []scenario{
		{"a push says what a failover cost it", (*scene).costOfAFailover},
		{"one gateway's late read spares another's push the failover", (*scene).pushAfterAnothersDoubt},
		{"so does a read that passes over a coordinator which the gateway knows to be silent", (*scene).pushAfterAPassingRead},
		{"a member that has led before takes over too", (*scene).takeOverAgain},
		{"a push is not submitted to a coordinator that left its advertisement unanswered", (*scene).pushInDoubt},
		{"a search does not wait for a silent node though another is late too", (*scene).secondIsLateForAMoment},
		{"a gateway's doubts depose nobody", (*scene).groundlessDoubt},
		{"a short silence moves no group", (*scene).shortSilence},
		{"a push that nothing but the fence has followed is not looked for", (*scene).nothingBeforeTheFence},
		{"one that was adopted before the fence is found", (*scene).adoptedBeforeTheFence},
	})
}

// measureAll pings as idle pairs would have.
func (s *scene) measureAll() {
	for _, m := range s.machines {
		for _, node := range s.nodes {
			m.process.ping(node)
		}
	}
	s.wait(moment)
}

// pauseUnnoticed pauses a, and no failure detector finds it down. Only pings show it.
func (s *scene) pauseUnnoticed() {
	s.measureAll()
	for _, m := range s.machines {
		s.during(2*time.Second, nil, &s.lies[m.index][s.a.index])
	}
	s.a.process.pausedUntil = s.now + 2*time.Second
}

func (s *scene) costOfAFailover() {
	s.create(s.a)
	calm := s.pushX(s.g1, nil)
	require.Equal(s.t, router.Failover{}, calm.Failover)

	s.pauseUnnoticed()
	began := s.now
	answer := s.pushX(s.g1, s.r.head().refs[refX])
	s.until(func() bool { return answer.Status == router.Decided })
	f := answer.Failover
	require.Positive(s.t, min(f.Detect, f.Elect, f.Resolve))
	require.InDelta(s.t, s.now-began, f.Detect+f.Elect+f.Resolve, float64(moment), "the rest is one commit")
	s.wait(2 * time.Second)
}

// advertise reads as the first request of a push does, and returns how long that took.
func (s *scene) advertise(gateway *machine) time.Duration {
	began, done := s.now, false
	s.r.locateAndRead(gateway.process, &pb.Read{}, func() { done = true })
	s.until(func() bool { return done })
	return s.now - began
}

func (s *scene) pushAfterAnothersDoubt() {
	s.create(s.a)
	s.quick = true
	s.advertise(s.g2)
	s.pauseUnnoticed()
	s.advertise(s.g2)
	s.wait(60 * time.Millisecond)
	require.Less(s.t, s.advertise(s.g1), 2*health.Tick, "it does not wait for A")
	answer := s.pushX(s.g1, nil)
	s.accepted(answer)
	require.Equal(s.t, router.Failover{}, answer.Failover)
	s.wait(2 * time.Second)
}

func (s *scene) pushAfterAPassingRead() {
	s.create(s.a)
	s.quick = true
	s.pauseUnnoticed()
	s.g1.process.ping(s.a) // As for another group.
	s.wait(moment)
	s.advertise(s.g1)
	s.wait(60 * time.Millisecond)
	s.advertise(s.g1)
	answer := s.pushX(s.g1, nil)
	s.accepted(answer)
	require.Equal(s.t, router.Failover{}, answer.Failover)
	s.wait(2 * time.Second)
}

// B's coordinator has had no push since A replaced it, so no refusal has told it.
func (s *scene) takeOverAgain() {
	s.create(s.b)
	s.quick = true
	s.elect(s.a)
	s.pauseUnnoticed()
	s.b.process.ping(s.a)
	s.c.process.ping(s.a)
	s.wait(100 * time.Millisecond)
	require.Equal(s.t, s.b.name, s.c.process.set.Replica.Promised(0).Node)
	s.wait(2 * time.Second)
}

func (s *scene) pushInDoubt() {
	s.create(s.a)
	s.quick = true
	s.pauseUnnoticed()
	s.advertise(s.g1)
	require.Equal(s.t, protocol.Steady, s.g1.process.clientLoop.Health(s.a.name), "its ping is not late yet")
	answer := s.pushX(s.g1, nil)
	s.wait(moment)
	s.accepted(answer)
	require.Zero(s.t, answer.Failover.Detect+answer.Failover.Resolve)
	s.wait(2 * time.Second)
}

// Nothing tells the gateway when B answers again, and it has been told of A already.
func (s *scene) secondIsLateForAMoment() {
	s.create(s.a)
	s.quick = true
	s.pauseUnnoticed()
	gateway := s.g2.process
	s.slowLinks(s.g2, []*machine{s.b}, 60*time.Millisecond)
	gateway.ping(s.a)
	gateway.ping(s.b)
	s.wait(moment)
	s.slowLinks(s.g2, []*machine{s.b}, -60*time.Millisecond)
	require.Equal(s.t, protocol.Overdue, gateway.clientLoop.Health(s.b.name))
	done := false
	gateway.clientLoop.Do(func() { gateway.client.Advance(s.r.name, 1, func() { done = true }) })
	s.wait(100 * time.Millisecond)
	require.True(s.t, done)
	s.wait(2 * time.Second)
}

func (s *scene) groundlessDoubt() {
	s.create(s.a)
	s.quick = true
	s.measureAll()
	epoch := s.b.process.set.Replica.Promised(0)
	release := s.jam(traffic{from: s.a, kind: kind[*pb.Message_ProbeReply]()})
	s.advertise(s.g1)
	s.accepted(s.pushX(s.g1, nil))
	s.wait(time.Second)
	require.Equal(s.t, epoch, s.b.process.set.Replica.Promised(0))

	s.advertise(s.g1)
	release()
	s.wait(moment)
	answer := s.pushX(s.g1, s.r.head().refs[refX])
	s.accepted(answer)
	require.Equal(s.t, router.Failover{}, answer.Failover, "a late answer ends the doubt")
}

func (s *scene) shortSilence() {
	s.create(s.a)
	s.quick = true
	s.measureAll()
	s.a.process.pausedUntil = s.now + 25*time.Millisecond
	s.advertise(s.g1)
	s.wait(10 * time.Millisecond)
	require.Equal(s.t, protocol.Overdue, s.b.process.clientLoop.Health(s.a.name))
	s.wait(time.Second)
	require.Equal(s.t, s.a.name, s.b.process.set.Replica.Promised(0).Node)
}

func (s *scene) nothingBeforeTheFence() {
	s.create(s.a)
	s.advertise(s.g1)
	s.pauseUnnoticed()
	s.jam(traffic{kind: kind[*pb.Message_Read]()})
	answer := s.pushX(s.g1, nil)
	s.wait(200 * time.Millisecond)
	s.accepted(answer)
	require.Positive(s.t, answer.Failover.Resolve)
	s.wait(2 * time.Second)
}

func (s *scene) adoptedBeforeTheFence() {
	s.create(s.a)
	s.advertise(s.g1)
	s.jam(traffic{to: s.a, from: s.b, kind: kind[*pb.Message_Done]()}, traffic{to: s.a, from: s.c, kind: kind[*pb.Message_Done]()})
	answer := s.pushX(s.g1, nil)
	s.a.process.kill()
	s.wait(time.Second)
	s.accepted(answer)
	require.Equal(s.t, s.r.head().Position-1, answer.Position)
	s.a.start()
}
