package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// All but one of these end within 15 s of the start, which is before any routine comparison.
func TestScenariosOfComparisons(t *testing.T) {
	playAll(t, []scenario{
		{"only the member that was away compares, and with one other", (*scene).returnAfterACut},
		{"it has a group listed only if its peer's recent changes do not explain the difference", (*scene).peerHasForgotten},
		{"it declares none of the members whose links come back a moment later", (*scene).linksReturnInTurn},
		{"one that was cut off from the coordinator alone compares too", (*scene).cutFromTheCoordinator},
		{"and one that was cut off from a coordinator of which it never heard", (*scene).cutFromANewCoordinator},
		{"so does a coordinator that sees its links break one after the other", (*scene).linksBreakInTurn},
	})
	playWith(t, 5, 3, []scenario{
		{"a member that was away too is not enough", (*scene).twoReturn},
		{"a restarted member catches up with what only another has", (*scene).restartBesideALaggingMember},
	})
}

var compares = kind[*pb.Message_Compare]()

// breakLinks cuts a node off from others until mend is called.
func (s *scene) breakLinks(node *machine, from ...*machine) (mend func()) {
	add := func(n int) {
		for _, other := range from {
			s.cuts[node.index][other.index] += n
			s.cuts[other.index][node.index] += n
		}
		s.changed()
	}
	add(1)
	return func() { add(-1) }
}

// withoutNotes keeps the keepers of rule 20 from catching up, so that only a comparison can.
func (s *scene) withoutNotes() { s.jam(traffic{kind: kind[*pb.Message_Declare]()}) }

func (s *scene) returnAfterACut() {
	s.create(s.a)
	mend := s.breakLinks(s.c, s.a, s.b, s.g1, s.g2)
	s.takesPush()
	s.counts["comparisons"], s.counts["comparisons in full"] = 0, 0
	mend()
	s.wait(3 * time.Second)
	s.requireCurrent(s.c)
	require.Equal(s.t, 1, s.counts["comparisons"])
	require.Zero(s.t, s.counts["comparisons in full"])
}

// The push is no longer recent when the member returns.
func (s *scene) peerHasForgotten() {
	s.create(s.a)
	mend := s.breakLinks(s.c, s.a, s.b, s.g1, s.g2)
	s.takesPush()
	s.wait(70 * time.Second)
	s.withoutNotes()
	s.counts["comparisons in full"] = 0
	mend()
	s.wait(2 * time.Second)
	s.requireCurrent(s.c)
	require.NotZero(s.t, s.counts["comparisons in full"])
}

func (s *scene) linksReturnInTurn() {
	s.create(s.a)
	mendA, mendB := s.breakLinks(s.c, s.a), s.breakLinks(s.c, s.b)
	s.wait(3 * time.Second)
	s.counts["declarations"] = 0
	mendA()
	s.until(func() bool { return s.c.process.upFor(s.a.name) > 300*time.Millisecond })
	require.Zero(s.t, s.counts["declarations"])
	s.wait(time.Second)
	require.NotZero(s.t, s.counts["declarations"], "a member that stays down is declared all the same")
	mendB()
}

func (s *scene) requireCurrent(node *machine) {
	require.Equal(s.t, s.r.head().Position, node.disk.copyOf(s.r.name).position())
}

func (s *scene) cutFromTheCoordinator() {
	s.create(s.a)
	s.withoutNotes()
	mend := s.breakLinks(s.c, s.a)
	s.takesPush()
	mend()
	s.wait(2 * time.Second)
	s.requireCurrent(s.c)
}

func (s *scene) cutFromANewCoordinator() {
	s.create(s.a)
	s.withoutNotes()
	mend := s.breakLinks(s.c, s.b)
	s.wait(time.Second)
	s.elect(s.b)
	s.jam(traffic{to: s.c, kind: kind[*pb.Message_Probe]()}, traffic{to: s.a, kind: kind[*pb.Message_Campaign]()})
	s.takesPush()
	require.Less(s.t, s.c.disk.copyOf(s.r.name).position(), s.r.head().Position)
	mend()
	s.wait(2 * time.Second)
	s.requireCurrent(s.c)
}

// A is paused while B takes over. It then finds each of its connections reset, and never sees both peers down.
func (s *scene) linksBreakInTurn() {
	s.create(s.a)
	s.jam(traffic{to: s.a})
	s.elect(s.b)
	s.takesPush()
	s.a.process.send(s.b.name, &pb.Message{ // A claim of A's that gets no further, so that B has none of its own to show.
		To: pb.Role_REPLICA, From: pb.Role_COORDINATOR, Epoch: &pb.Epoch{Version: s.control.config(0).Version, Round: 100, Node: s.a.name},
		Body: &pb.Message_Claim{Claim: &pb.Claim{Config: s.control.config(0)}},
	})
	s.wait(moment)
	s.jams = nil
	s.withoutNotes()
	for _, peer := range []*machine{s.b, s.c} {
		s.a.process.announce(peer, false)
		s.a.process.announce(peer, true)
		s.wait(time.Second)
	}
	s.requireCurrent(s.a)
}

// byName returns the members in the order in which a node asks those that are equally healthy.
func (s *scene) byName() (members []*machine) {
	for _, name := range slices.Sorted(slices.Values(protocol.NodesOf(s.control.config(0)))) {
		members = append(members, s.named[name])
	}
	return members
}

// Two miss a push and return together, and each asks the other first.
func (s *scene) twoReturn() {
	members := s.byName()
	s.create(members[4])
	s.withoutNotes()
	mends := []func(){s.breakLinks(members[0], members[1:]...), s.breakLinks(members[1], members[2:]...)}
	s.takesPush()
	release := s.jam(traffic{kind: compares})
	for _, mend := range mends {
		mend()
	}
	s.wait(time.Second)
	release()
	s.wait(2 * time.Second)
	s.requireCurrent(members[0])
	s.requireCurrent(members[1])
}

// The member with which the restarted one compares has missed the push too, and does not know it.
func (s *scene) restartBesideALaggingMember() {
	members := s.byName()
	lagging, restarted := members[0], members[1]
	s.create(members[4])
	s.withoutNotes()
	restarted.process.kill()
	s.jam(traffic{to: lagging, kind: runs}, traffic{to: lagging, kind: records}, traffic{to: lagging, kind: kind[*pb.Message_Publish]()})
	s.takesPush()
	s.startWithControl(restarted)
	s.wait(8 * time.Second)
	s.requireCurrent(restarted)
}
