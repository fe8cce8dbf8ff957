package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// requireClaimed demands that some nodes have promised one epoch of the present configuration, though no gateway has asked for it.
func (s *scene) requireClaimed(first, second *machine) {
	s.wait(100 * time.Millisecond)
	epoch := first.process.set.Replica.Promised(0)
	require.Equal(s.t, s.control.config(0).Version, epoch.Version)
	require.Zero(s.t, protocol.CompareEpochs(epoch, second.process.set.Replica.Promised(0)))
}

// Each of two members has promised only the other's claim.
func (s *scene) crossedClaimsInAMove() {
	s.create(s.a)
	s.c.process.kill()
	s.wait(time.Second)
	s.move(s.a, s.b, s.d)
	config := s.control.config(0)
	for round, pair := range [][2]*machine{{s.b, s.a}, {s.a, s.b}} {
		pair[0].process.send(pair[1].name, &pb.Message{
			To: pb.Role_REPLICA, From: pb.Role_COORDINATOR, Epoch: &pb.Epoch{Version: config.Version, Round: uint64(round + 1), Node: pair[0].name},
			Body: &pb.Message_Claim{Claim: &pb.Claim{Config: config}},
		})
	}
	s.wait(moment)
	s.tell(s.a, s.b, s.d)
	s.requireClaimed(s.a, s.b)
	s.c.start()
}

// emptyTheFirstCandidate gives A, the home, a new disk. It stays the first candidate only while the others are recovering too.
func (s *scene) emptyTheFirstCandidate() (recovered func()) {
	s.create(s.a)
	s.a.process.kill()
	s.a.disk.erase()
	s.startWithControl(s.a)
	s.wait(10 * time.Second)
	for _, node := range []*machine{s.b, s.c} {
		node.process.hasRepairs = true
		node.process.watchTrouble()
	}
	s.wait(time.Second)
	return func() { s.b.process.hasRepairs, s.c.process.hasRepairs = false, false }
}

func (s *scene) moveFromAHomeWithANewDisk() {
	defer s.emptyTheFirstCandidate()()
	s.move(s.b, s.c, s.d)
	s.tell(s.nodes...)
	s.requireClaimed(s.b, s.c)
}

// A, the home, has found the members loyal to B, and from then on only reminds B of the move.
func (s *scene) moverLosesItsDisk() {
	s.create(s.b)
	s.jam(traffic{kind: kind[*pb.Message_List]()})
	s.move(s.a, s.c, s.d)
	s.tell(s.b)
	s.elect(s.b)
	s.tell(s.machines...)
	s.wait(2 * time.Second)
	require.Equal(s.t, s.b.name, s.c.process.set.Replica.Promised(0).Node)
	s.during(10*time.Second, nil, &s.lies[s.a.index][s.b.index], &s.lies[s.c.index][s.b.index])
	release := s.jam(traffic{to: s.b, kind: kind[*pb.Message_Campaign]()})
	s.replaceDisk(s.b)
	s.wait(8 * time.Second)
	release()
	s.wait(12 * time.Second)
	require.NotEqual(s.t, s.b.name, s.c.process.set.Replica.Promised(0).Node)
}

func (s *scene) submissionFromAnEarlierEpoch() {
	s.create(s.a)
	release := s.jam(traffic{kind: kind[*pb.Message_Submit]()})
	answer := s.pushX(s.g1, nil)
	s.wait(10 * time.Second)
	require.Equal(s.t, router.Refused, answer.Status)
	s.elect(s.b)
	s.elect(s.a)
	release()
	s.takesPush()
}
