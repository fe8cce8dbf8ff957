package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

// The cluster is stopped when an acknowledged landing is only recorded, so no disk has its commits, and c has missed
// the pushes before it too. It starts on a release whose rules would refuse them all.
func (s *scene) upgradeInMidLanding() {
	s.earlierRelease = true
	s.create(s.a)
	s.c.process.kill()
	s.wait(time.Second)
	base := s.objects.add(nil, 1)
	tip := s.objects.add(base, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, tip)), base, tip))
	s.wait(time.Second)
	s.jam(traffic{kind: kind[*pb.Message_Publish]()})
	landing := s.land(s.objects.add(base, 2))
	s.accepted(landing)
	nodes := []*machine{s.a, s.b, s.c}
	for _, node := range nodes[:2] {
		node.process.kill()
		require.NotNil(s.t, node.disk.copyOf(s.r.name).row.Recorded)
	}

	s.jams, s.earlierRelease, s.misjudging = nil, false, 1
	for _, node := range nodes {
		node.start()
	}
	s.withControl(20 * time.Second)
	for _, node := range nodes {
		require.GreaterOrEqual(s.t, node.disk.copyOf(s.r.name).position(), landing.Position)
	}
	require.Zero(s.t, s.counts["snapshots"])
	s.misjudging = 0
}
