package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// fillStage gives the scene's repository a stage, and has fill push to that.
func (s *scene) fillStage(fill func()) {
	target := s.r
	s.r = newRepo(s.world, 1, 1)
	s.r.becomeStageOf(target)
	s.repos = append(s.repos, s.r)
	s.accepted(s.push(s.g1, creation()))
	s.wait(time.Second)
	fill()
	s.r = target
}

func (s *scene) replace(push *pb.Push) pb.Verdict {
	answer := s.push(s.g1, push)
	s.wait(time.Second)
	return answer.Outcome.GetVerdict()
}

// C has missed the stage's last push, and is needed for the replacement.
func (s *scene) replacementFromAStaleStage() {
	s.create(s.a)
	s.fillStage(func() {
		s.jam(traffic{to: s.c})
		s.accepted(s.pushX(s.g1, nil))
		s.jams = nil
	})
	s.b.process.kill()
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.replace(s.r.replacement(s.r.head())))
	require.Zero(s.t, s.counts["objects copied"], "each node links what it has")
	s.b.start()
}

func (s *scene) replacementAfterTheStage() {
	s.create(s.a)
	s.c.process.kill()
	s.wait(time.Second)
	s.fillStage(func() { s.accepted(s.pushX(s.g1, nil)) })
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.replace(s.r.replacement(s.r.head())))
	target := s.r
	s.r = target.aside
	s.accepted(s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE}))
	s.r = target
	s.c.start()
}

// The new repository has the same references as the one that the client saw.
func (s *scene) madeAnewBeforeAReplacement() {
	s.create(s.a)
	s.fillStage(func() { s.accepted(s.pushX(s.g1, nil)) })
	late := s.r.replacement(s.r.head())
	s.accepted(s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE}))
	s.accepted(s.push(s.g1, creation()))
	require.Equal(s.t, pb.Verdict_STALE, s.replace(late))
}

// copyX moves x by a verbatim write of a term, which brings its commit in a pack.
func (s *scene) copyX(origin *pb.Origin) pb.Verdict {
	seen := s.r.head()
	old := seen.refs[refX]
	c, digest := s.r.child(old), protocol.ParseDigest(seen.Digest)
	digest.Change(refNames[refX], old.ID(), c.ID())
	push := pushOf(update(refX, old, c))
	push.Op, push.Meta = pb.Op_OP_CONFIGURE, seen.Meta.CloneVT()
	push.Meta.Head = refNames[refMain] // It finishes a copy that was emptied.
	push.Meta.Origin, push.Replace = origin, &pb.Replace{At: protocol.ContentsID(seen.State), Digest: digest.Bytes(), Verbatim: true}
	answer := s.push(s.g1, push, c)
	s.wait(time.Second)
	return answer.Outcome.GetVerdict()
}

// C misses the emptying of a copy, and its return to the same storage id.
func (s *scene) copyIsEmptied() {
	s.create(s.a)
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.copyX(&pb.Origin{Follows: true, Term: 1, Shown: s.r.head().Position + 1}))
	s.c.process.kill()
	own := s.r.head().Meta.StorageId
	for _, storageID := range []uint64{own + 2, own} {
		seen := s.r.head()
		push := &pb.Push{Op: pb.Op_OP_CREATE, Meta: seen.Meta.CloneVT()}
		push.Replace = &pb.Replace{At: protocol.ContentsID(seen.State), Digest: seen.Digest, Verbatim: true}
		push.Meta.StorageId, push.Meta.Head, push.Meta.Origin.Shown = storageID, protocol.RestoringHead, seen.Position+1
		require.Equal(s.t, pb.Verdict_ACCEPTED, s.replace(push))
		require.Nil(s.t, s.r.head().refs[refX])
	}
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.copyX(&pb.Origin{Term: 2}))
	s.c.start()
}

// C misses all of it, and must run the same entries later.
func (s *scene) copyAcrossAPromotion() {
	s.create(s.a)
	s.c.process.kill()
	s.wait(time.Second)
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.copyX(&pb.Origin{Follows: true, Term: 1, Shown: s.r.head().Position + 1}))
	require.Equal(s.t, pb.Verdict_FOLLOWS, s.pushX(s.g1, s.r.head().refs[refX]).Outcome.GetVerdict())
	require.Equal(s.t, pb.Verdict_ACCEPTED, s.copyX(&pb.Origin{Term: 2}))
	s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
	require.Equal(s.t, pb.Verdict_DENIED, s.copyX(&pb.Origin{Follows: true, Term: 1}))
	s.c.start()
}

// The gateway read the stage at a position that only A and B had.
func (s *scene) replacementFromALostStage() {
	s.create(s.a)
	s.fillStage(func() {
		s.jam(traffic{to: s.c})
		for range 3 {
			s.accepted(s.pushX(s.g1, s.r.head().refs[refX]))
		}
	})
	replacement := s.r.replacement(s.r.head())
	s.reopenOnC(s.loseAAndB())
	s.control.down, s.jams = 1, nil
	s.tell(s.g1)
	s.wait(time.Second)
	s.restartTogether(s.c) // The next term has yet to settle the stage.
	s.wait(2 * time.Second)
	replaced, behind := s.push(s.g1, replacement), s.pushX(s.g1, nil)
	s.wait(time.Second)
	require.Equal(s.t, pb.Verdict_MISSING_OBJECT, replaced.Outcome.GetVerdict(), replaced.Err)
	s.accepted(behind)
}
