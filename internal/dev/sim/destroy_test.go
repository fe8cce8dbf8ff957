package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
)

// divergeAll has every replica diverge, with no check that could clear it, until the result is called.
func (s *scene) divergeAll() (allowChecks func()) {
	s.unverifiable++
	s.suspect(s.a, s.b, s.c)
	s.wait(time.Second)
	return func() { s.unverifiable-- }
}

func (s *scene) takesPurge() {
	answer := s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE})
	s.wait(3 * time.Second)
	s.accepted(answer)
	require.Zero(s.t, s.c.disk.copyOf(s.r.name).storageID())
}

func (s *scene) purgeWhileDiverged() {
	s.create(s.a)
	s.takesPush()
	defer s.divergeAll()()
	// A diverged replica's word on references still counts for nothing, even for a rejection.
	refused := s.pushX(s.g1, s.r.child(nil))
	s.wait(10 * time.Second)
	require.Nil(s.t, refused.Outcome)
	s.takesPurge()
}

func (s *scene) purgeAfterARecordedEntry() {
	s.create(s.a)
	s.jam(traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	defer s.divergeAll()()
	s.a.process.kill()
	s.jams = nil
	s.a.start()
	s.wait(5 * time.Second)
	s.takesPurge()
}
