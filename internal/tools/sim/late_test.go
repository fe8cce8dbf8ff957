package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestScenariosOfLateWrites(t *testing.T) {
	playAll(t, []scenario{
		{"an update that was sent again and undone", (*scene).lateUpdate},
		{"a creation that lost to a branch which was then deleted", (*scene).lateCreationOfABranch},
		{"a push whose second send a webhook refused", (*scene).lateFencedPush},
		{"a push whose second send clashed", (*scene).lateClash},
		{"a push whose second send a setting refused", (*scene).lateUnderSettings},
		{"a push from before a delete", (*scene).lateAcrossGenerations},
		{"each change to a repository as a whole", (*scene).lateAdministration},
		{"a landing is overtaken by its own commit, and by no other", (*scene).lateLandings},
		{"a replica whose history is too short gives no vote", (*scene).lateBeyondHistory},
		{"a push that no replica can judge holds up no other", (*scene).unjudgedAheadOfOthers},
		{"nor does one that only a silent replica could", (*scene).unjudgedBesideASilentReplica},
		{"it is judged if a replica with the history returns in time", (*scene).unjudgedUntilAReplicaReturns},
		{"a push does not bring back what was erased", (*scene).pushOfTheErased},
		{"a revoked token's write, which only the coordinator would take", (*scene).lateByARevokedToken},
		{"one that waits for a majority which is down, and never hears of the revocation", (*scene).revokedDuringAnOutage},
		{"a revoked token's landing takes no other with it", (*scene).revokedInAChain},
	})
}

// late has g1 send a push that names the present position, and that arrives only once meanwhile has run.
func (s *scene) late(push *pb.Push, meanwhile func(), commits ...*commit) *router.Answer {
	release := s.jam(traffic{from: s.g1, kind: kind[*pb.Message_Submit]()}, traffic{from: s.g1, kind: kind[*pb.Message_Resolve]()})
	s.namesPositions, push.Seen = true, new(s.r.head().GetPosition())
	answer := s.push(s.g1, push, commits...)
	meanwhile()
	release()
	s.wait(time.Second)
	return answer
}

// again has g2 send a push for the pusher of another.
func (s *scene) again(first, push *pb.Push, commits ...*commit) pb.Verdict {
	push.Pusher, push.Seen = first.Pusher, new(s.r.head().GetPosition())
	return s.push(s.g2, push, commits...).Outcome.GetVerdict()
}

func (s *scene) overtaken(answer *router.Answer) {
	require.Equal(s.t, pb.Verdict_OVERTAKEN, answer.Outcome.GetVerdict(), answer.Err)
}

func (s *scene) do(push *pb.Push, commits ...*commit) { s.accepted(s.push(s.g2, push, commits...)) }

func (s *scene) branch(ref int) *commit {
	c := s.r.child(nil)
	s.do(pushOf(update(ref, nil, c)), c)
	return c
}

func (s *scene) readOnly(is bool) *pb.Push {
	return &pb.Push{Op: pb.Op_OP_CONFIGURE, OldSettings: s.r.head().Meta.Settings, Meta: &pb.Meta{Settings: &pb.Settings{Landing: true, ReadOnly: is}}}
}

func landingOf(c *commit) *pb.Push {
	return &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, c)}}
}

func (s *scene) lateUpdate() {
	s.create(s.a)
	old := s.branch(refX)
	c := s.r.child(old)
	s.overtaken(s.late(pushOf(update(refX, old, c)), func() {
		s.do(pushOf(update(refX, old, c)), c)
		s.do(pushOf(update(refX, c, old)))
	}, c))
	s.accepted(s.late(pushOf(update(refX, old, c)), func() { s.branch(refY) }, c))
}

func (s *scene) lateCreationOfABranch() {
	s.create(s.a)
	winner, c := s.branch(refX), s.r.child(nil)
	s.overtaken(s.late(pushOf(update(refX, nil, c)), func() { s.do(pushOf(update(refX, winner, nil))) }, c))
}

func (s *scene) lateFencedPush() {
	s.create(s.a)
	c := s.r.child(nil)
	first := pushOf(update(refX, nil, c))
	s.overtaken(s.late(first, func() { require.Equal(s.t, pb.Verdict_DENIED, s.again(first, policy.FenceFor(first, "no"))) }, c))
	// Nobody can fence another's push.
	s.accepted(s.late(pushOf(update(refX, nil, c)), func() { s.again(first, policy.FenceFor(first, "no")) }, c))
}

func (s *scene) lateClash() {
	s.create(s.a)
	below, c := s.branch(refAB), s.r.child(nil)
	first := pushOf(update(refA, nil, c))
	s.overtaken(s.late(first, func() {
		require.Equal(s.t, pb.Verdict_NAME_CLASH, s.again(first, pushOf(update(refA, nil, c)), c))
		s.do(pushOf(update(refAB, below, nil)))
	}, c))
}

func (s *scene) lateUnderSettings() {
	s.create(s.a)
	c := s.r.child(nil)
	s.overtaken(s.late(pushOf(update(refX, nil, c)), func() {
		s.do(s.readOnly(true))
		s.do(s.readOnly(false))
	}, c))
	s.accepted(s.late(pushOf(update(refX, nil, c)), func() {
		s.do(s.readOnly(false))
		s.do(&pb.Push{Op: pb.Op_OP_PRUNE})
	}, c))
}

func (s *scene) lateAcrossGenerations() {
	s.create(s.a)
	c := s.r.child(nil)
	s.overtaken(s.late(pushOf(update(refX, nil, c)), func() {
		s.do(&pb.Push{Op: pb.Op_OP_DELETE})
		s.do(&pb.Push{Op: pb.Op_OP_UNDELETE})
	}, c))
}

func (s *scene) lateAdministration() {
	s.create(s.a)
	only := func(op pb.Op) *pb.Push { return &pb.Push{Op: op} }
	s.overtaken(s.late(s.readOnly(true), func() {
		s.do(s.readOnly(true))
		s.do(s.readOnly(false))
	}))
	s.overtaken(s.late(only(pb.Op_OP_PRUNE), func() { s.do(only(pb.Op_OP_PRUNE)) }))
	s.accepted(s.late(only(pb.Op_OP_PRUNE), func() { s.branch(refX) }))
	s.overtaken(s.late(only(pb.Op_OP_PURGE), func() {
		s.do(only(pb.Op_OP_PURGE))
		s.do(creation())
	}))
	s.do(only(pb.Op_OP_DELETE))
	first := only(pb.Op_OP_UNDELETE)
	s.overtaken(s.late(first, func() { s.again(first, policy.FenceFor(first, "over the tenant's limit")) }))
	s.do(only(pb.Op_OP_UNDELETE))
}

func (s *scene) lateLandings() {
	s.create(s.a)
	base := s.branch(refMain)
	own := func() *commit { return s.objects.add(base, 1+len(s.objects.all)) }
	ours, theirs := own(), own()
	s.accepted(s.late(landingOf(ours), func() { s.do(landingOf(theirs), theirs) }, ours))
	refused := own()
	first := landingOf(refused)
	s.overtaken(s.late(first, func() { s.again(first, policy.FenceFor(first, "no")) }, refused))
}

func (s *scene) lateBeyondHistory() {
	s.create(s.a)
	c := s.r.child(nil)
	answer := s.late(pushOf(update(refX, nil, c)), func() {
		s.do(pushOf(update(refX, nil, c)), c)
		s.do(pushOf(update(refX, c, nil)))
		s.trimAll(s.a, s.b, s.c)
	}, c)
	s.wait(10 * time.Second)
	require.NotEqual(s.t, router.Decided, answer.Status)
}

func (s *scene) trimAll(nodes ...*machine) {
	for _, node := range nodes {
		node.disk.alter(s.r, func(stored *stored) { stored.entries, s.r.trimmed = nil, true })
	}
}

// landingFromBefore returns a landing that names a position which some nodes no longer have, and the branch's tip.
func (s *scene) landingFromBefore(forgetful ...*machine) (old *pb.Push, its, tip *commit) {
	s.create(s.a)
	s.namesPositions, tip = true, s.branch(refMain)
	its = s.objects.add(tip, 1+len(s.objects.all))
	old = landingOf(its)
	old.Seen = new(s.r.head().Position)
	s.branch(refY)
	s.wait(time.Second)
	s.trimAll(forgetful...)
	return old, its, tip
}

func (s *scene) landOn(tip *commit) *router.Answer {
	c := s.objects.add(tip, 1+len(s.objects.all))
	return s.push(s.g2, landingOf(c), c)
}

func (s *scene) unjudgedAheadOfOthers() {
	old, its, tip := s.landingFromBefore(s.a, s.b, s.c)
	release := s.jam(traffic{kind: runs}) // The first holds the others up, so they form a chain.
	first, ahead, late, behind := s.landOn(tip), s.landOn(tip), s.push(s.g1, old, its), s.landOn(tip)
	release()
	s.wait(100 * time.Millisecond)
	for _, answer := range []*router.Answer{first, ahead, behind} {
		s.accepted(answer)
	}
	s.wait(5 * time.Second)
	require.ErrorContains(s.t, late.Err, "too few have the history")
}

func (s *scene) unjudgedBesideASilentReplica() {
	old, its, tip := s.landingFromBefore(s.a)
	s.jam(traffic{to: s.c, kind: runs})
	s.push(s.g1, old, its)
	behind := s.landOn(tip)
	s.wait(time.Second)
	s.accepted(behind)
}

func (s *scene) unjudgedUntilAReplicaReturns() {
	old, its, _ := s.landingFromBefore(s.a)
	release := s.jam(traffic{to: s.c, kind: runs})
	late := s.push(s.g1, old, its)
	s.wait(2 * time.Second)
	release()
	s.wait(time.Second)
	s.accepted(late)
}

func (s *scene) pushOfTheErased() {
	s.create(s.a)
	c := s.r.child(nil)
	s.do(&pb.Push{Op: pb.Op_OP_PRUNE, Meta: &pb.Meta{Erased: [][]byte{c.id}}})
	require.Equal(s.t, pb.Verdict_INVALID, s.push(s.g1, pushOf(update(refX, nil, c)), c).Outcome.GetVerdict())
	s.do(&pb.Push{Op: pb.Op_OP_PURGE})
	s.do(creation())
	require.Equal(s.t, pb.Verdict_INVALID, s.push(s.g1, pushOf(update(refX, nil, c)), c).Outcome.GetVerdict())
}

func (s *scene) lateByARevokedToken() {
	s.create(s.a)
	c := s.r.child(nil)
	push := pushOf(update(refX, nil, c))
	push.Credentials = []*pb.Credential{{Names: []string{"token"}}}
	answer := s.late(push, func() { s.knowsRevoked["token"] = []string{s.b.name, s.c.name} }, c)
	require.ErrorIs(s.t, answer.Err, router.ErrRevoked)
}

func (s *scene) revokedInAChain() {
	s.create(s.a)
	base := s.branch(refMain)
	s.knowsRevoked["token"] = []string{s.a.name, s.b.name, s.c.name}
	release := s.jam(traffic{kind: kind[*pb.Message_Vote]()})
	var answers []*router.Answer
	for _, token := range []string{"sound", "sound", "token", "sound"} { // The first holds the others up, so they form a chain.
		c := s.objects.add(base, 1+len(s.objects.all))
		push := landingOf(c)
		push.Credentials = []*pb.Credential{{Names: []string{token}}}
		answers = append(answers, s.push(s.g1, push, c))
	}
	release()
	s.wait(time.Second)
	require.ErrorIs(s.t, answers[2].Err, router.ErrRevoked)
	s.accepted(answers[1])
	s.accepted(answers[3])
}

func (s *scene) pushXBy(token string) *router.Answer {
	c := s.r.child(nil)
	push := pushOf(update(refX, nil, c))
	push.Credentials = []*pb.Credential{{Names: []string{token}}}
	return s.push(s.g1, push, c)
}

func (s *scene) revokedDuringAnOutage() {
	s.create(s.a)
	for _, node := range []*machine{s.a, s.b, s.c} {
		node.process.kill()
	}
	answer := s.pushXBy("token")
	s.knowsRevoked["token"] = []string{s.g1.name}
	for _, node := range []*machine{s.a, s.b, s.c} {
		s.startWithControl(node)
	}
	s.wait(5 * time.Second)
	require.ErrorIs(s.t, answer.Err, router.ErrRevoked)
}

// The name must not have "Scenarios" in it, or a mutant could be caught by a failure that is expected.
func TestWritesThatOutlastTheirRevocation(t *testing.T) {
	outlasts := func(t *testing.T, holdUp func(*scene) (release func()), told func(*scene) []string) {
		s := newScene(t)
		s.twoRounds = true
		s.create(s.a)
		release := holdUp(s)
		s.pushXBy("token")
		s.knowsRevoked["token"] = told(s)
		require.Nil(t, s.r.head().refs[refX])
		release()
		s.wait(5 * time.Second)
		var broken error
		if s.r.head().refs[refX] != nil {
			broken = errors.New("the write applied after its token's revocation had returned")
		}
		knownissue.Expect(t, "late-writes-that-still-apply", "applied after", broken)
	}
	t.Run("one that has its votes", func(t *testing.T) {
		outlasts(t, func(s *scene) func() { return s.jam(traffic{kind: records}) },
			func(s *scene) []string { return []string{s.a.name, s.b.name, s.c.name, s.g1.name} })
	})
	t.Run("one that has reached a majority which is paused", func(t *testing.T) {
		outlasts(t, func(s *scene) func() {
			s.a.process.pausedUntil, s.b.process.pausedUntil = s.now+2*time.Second, s.now+2*time.Second
			s.jam(traffic{to: s.c}) // Or C could refuse it first.
			return func() {}
		}, func(s *scene) []string { return []string{s.c.name, s.g1.name} })
	})
}
