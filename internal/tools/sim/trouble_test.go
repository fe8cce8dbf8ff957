package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

func TestScenariosOfGreyFailures(t *testing.T) {
	playAll(t, []scenario{
		{"a coordinator that reaches only the gateways gives way before anybody is found down", (*scene).cutFromItsPeers},
		{"one that still reaches some node is not cut off", (*scene).cutFromTwoPeers},
		{"relapses put off only the return of a node's groups", (*scene).relapses},
	})
}

// cutUnnoticed loses all between a and some nodes, and no failure detector finds anybody down.
func (s *scene) cutUnnoticed(nodes ...*machine) {
	s.create(s.a)
	for _, m := range s.machines { // As the pings of idle pairs would have.
		for _, node := range s.nodes {
			m.process.ping(node)
		}
	}
	s.wait(time.Second)
	for _, node := range nodes {
		s.during(10*time.Second, nil, &s.lies[s.a.index][node.index], &s.lies[node.index][s.a.index])
	}
	s.cutOff(s.a, nodes...)
}

// A has no reason of its own to ask D anything.
func (s *scene) cutFromItsPeers() {
	s.cutUnnoticed(s.b, s.c, s.d)
	answer := s.pushX(s.g1, nil)
	s.wait(120*time.Millisecond - moment)
	s.accepted(answer)
	s.wait(11 * time.Second)
	s.a.process.ping(s.b)
	s.wait(moment)
	require.False(s.t, s.a.process.report().CutOff)
}

// So it is for each node when another zone is lost.
func (s *scene) cutFromTwoPeers() {
	s.cutUnnoticed(s.b, s.c)
	s.a.process.ping(s.b)
	s.a.process.ping(s.c)
	s.wait(200 * time.Millisecond)
	require.Equal(s.t, protocol.Steady, s.g1.process.clientLoop.Health(s.a.name))
}

func (s *scene) relapses() {
	s.create(s.a)
	stopPings := s.every(100*time.Millisecond, func() { // As other groups' traffic would.
		for _, m := range s.machines {
			for _, node := range s.nodes {
				m.process.ping(node)
			}
		}
	})
	for range 3 {
		s.wait(15 * time.Second)
		s.slowLinks(s.a, s.machines, 100*time.Millisecond)
		s.wait(2 * time.Second)
		s.slowLinks(s.a, s.machines, -100*time.Millisecond)
	}
	s.elect(s.b)
	s.wait(15 * time.Second)
	for range 12 {
		s.pushAndDelete(1)
		s.wait(time.Second)
	}
	gateway := s.g1.process
	require.Equal(s.t, protocol.Steady, protocol.HealthIn(s.control.config(0), gateway.clientLoop, s.a.name), "it serves reads")
	require.Zero(s.t, gateway.measuring.peers[s.a.index].verdict.PingGap)
	require.NotEqual(s.t, s.a.name, s.c.disk.current().promises[0].Node)
	stopPings()
}
