package sim

import (
	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
)

var acknowledgements, publishes = kind[*pb.Message_Done](), kind[*pb.Message_Publish]()

// read begins a read, whose position the ledger checks, and reports whether it has ended after a few moments.
func (s *scene) read(gateway *machine) (ended bool) {
	s.r.locateAndRead(gateway.process, &pb.Read{}, func() { ended = true })
	s.wait(3 * moment)
	return ended
}

// leaveUndecided has every replica record a push, and keeps that from its coordinator, which is A.
func (s *scene) leaveUndecided() {
	s.create(s.a)
	s.jam(traffic{to: s.a, kind: acknowledgements})
	s.pushX(s.g1, nil)
	require.NotNil(s.t, s.b.disk.copyOf(s.r.name).row.Recorded)
}

func (s *scene) readBesideAnUndecidedEntry() {
	s.leaveUndecided()
	require.True(s.t, s.read(s.g1))
	require.True(s.t, s.read(s.g2), "a gateway that has yet to learn who coordinates")
}

func (s *scene) readBeforeThePublish() {
	s.create(s.a)
	s.jam(traffic{kind: publishes})
	s.accepted(s.pushX(s.g1, nil))
	require.False(s.t, s.read(s.g1))
}

func (s *scene) readDuringAnAdoption() {
	s.create(s.a)
	s.jam(traffic{kind: publishes})
	s.accepted(s.pushX(s.g1, nil))
	s.elect(s.b)
	s.jam(traffic{to: s.b, kind: acknowledgements})
	s.pushX(s.g1, nil)
	require.False(s.t, s.read(s.g1))
}

func (s *scene) readBesideADeposedCoordinator(itsReplicaKnows bool) {
	s.leaveUndecided()
	s.jam(traffic{kind: publishes}, traffic{from: s.a, kind: records}, traffic{to: s.a, kind: kind[*pb.Message_Campaign]()}, traffic{from: s.c, to: s.g1})
	if !itsReplicaKnows {
		s.jam(traffic{from: s.b, to: s.a})
	}
	s.elect(s.b)
	position := s.r.head().Position + 1
	s.b.process.set.ClientLoop.Do(func() { s.b.process.set.Client.Locate(s.r.name, nil, func(router.Place, error) {}) })
	s.until(func() bool { return s.r.head().Position == position })
	require.False(s.t, s.read(s.g1))
}
