package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol/pb"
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
	deleted := s.push(s.g1, &pb.Push{Op: pb.Op_OP_DELETE})
	s.wait(3 * time.Second)
	s.accepted(deleted)
	s.takesPurge()
}

// loseTheLastPack leaves an acknowledged push recorded on A and B alone, neither of which can read its pack.
func (s *scene) loseTheLastPack() {
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.c}, traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.pushX(s.g1, nil))
	s.jams = nil
	nodes := []*machine{s.a, s.b}
	for _, node := range nodes {
		node.process.kill()
		node.process.muted, node.disk.everDamaged[0] = true, true
		node.disk.alter(s.r, func(held *stored) { held.recordedPacks = nil })
	}
	for _, node := range nodes {
		s.startWithControl(node)
	}
}

func (s *scene) takesPurgeInTheEnd() {
	answer := s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE})
	s.wait(12 * time.Second)
	s.accepted(answer)
}

func (s *scene) purgeBehindALostPack() {
	s.loseTheLastPack()
	s.wait(20 * time.Second)
	require.NotNil(s.t, s.a.disk.copyOf(s.r.name).row.Recorded, "without a purge, nothing is given up")
	s.takesPurgeInTheEnd()
}

// Only A has published the entry, and has lost its objects since. B has never seen it, and C is down.
func (s *scene) purgeBehindALostEntry() {
	s.create(s.a)
	s.wait(time.Second)
	s.jam(traffic{to: s.b})
	s.accepted(s.pushX(s.g1, nil))
	s.wait(moment)
	s.c.process.kill()
	s.a.disk.everDamaged[0] = true
	s.a.disk.alter(s.r, func(held *stored) { held.packs, held.storageIDs, held.damaged = nil, nil, true })
	s.jams = nil
	s.wait(10 * time.Second)
	s.takesPurgeInTheEnd()
	s.c.start()
}

// Only A has recorded a push, and has lost its pack. C is down, so the entry cannot be left out. The purge clears its way, and then fails.
func (s *scene) purgeFailsHalfway() {
	s.twoRounds = true // In one round, the coordinator's replica is never the only one to record.
	s.create(s.a)
	s.c.process.kill()
	s.withControl(3 * time.Second)
	s.jam(traffic{to: s.b, kind: records})
	s.pushX(s.g2, nil)
	for _, m := range []*machine{s.g2, s.a, s.b} {
		m.process.kill()
	}
	s.jams, s.a.disk.everDamaged[0] = nil, true
	s.a.disk.alter(s.r, func(held *stored) { held.recordedPacks = nil })
	s.startWithControl(s.a)
	s.startWithControl(s.b)
	s.withControl(3 * time.Second)

	s.jam(traffic{from: s.g1, kind: kind[*pb.Message_Submit]()})
	answer := s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE})
	s.withControl(time.Minute)
	require.NotZero(s.t, s.counts["entries taken without their objects"])
	require.Equal(s.t, router.Unknown, answer.Status)
	s.jams = nil
	s.takesPurgeInTheEnd()
	s.g2.start()
	s.c.start()
}

func purgeBy(token string) *pb.Push {
	return &pb.Push{Op: pb.Op_OP_PURGE, Credentials: []*pb.Credential{{Names: []string{token}}}}
}

// revokeEverywhere ends the token of the last op.
func (s *scene) revokeEverywhere(token string) {
	s.knowsRevoked[token], s.open[len(s.open)-1].revoked = []string{s.a.name, s.b.name, s.c.name}, true
}

// A refusal would say that nothing has happened, while the replicas have given up an acknowledged push's objects.
func (s *scene) purgeIsRevokedHalfway() {
	s.loseTheLastPack()
	answer := s.push(s.g1, purgeBy("token"))
	s.until(func() bool { return s.counts["entries taken without their objects"] > 0 })
	s.revokeEverywhere("token")
	s.wait(15 * time.Second)
	require.Equal(s.t, router.Unknown, answer.Status)
	require.ErrorIs(s.t, answer.Err, router.ErrRevoked)
	s.takesPurgeInTheEnd()
}

func (s *scene) revokedPurgeBehindALostPack() {
	s.loseTheLastPack()
	s.push(s.g1, purgeBy("token"))
	s.revokeEverywhere("token")
	s.keepsTheEntry()
}

// A purge that names another generation is a late retry, or was meant for another repository.
func (s *scene) forbiddenPurgeBehindALostPack() {
	s.loseTheLastPack()
	s.push(s.g1, &pb.Push{Op: pb.Op_OP_PURGE, Generation: s.r.head().Meta.Generation + 1})
	s.keepsTheEntry()
}

func (s *scene) keepsTheEntry() {
	s.wait(30 * time.Second)
	for _, node := range []*machine{s.a, s.b, s.c} {
		require.False(s.t, node.disk.copyOf(s.r.name).row.Diverged, "%s has given up the entry's objects", node.name)
	}
	s.takesPurgeInTheEnd()
}

func (s *scene) expiryBehindAPush() {
	expire := func(last []byte) *router.Answer {
		return s.push(s.g2, &pb.Push{Op: pb.Op_OP_DELETE, IfLastEntry: last})
	}
	lastOn := func(node *machine) []byte {
		s.wait(time.Second)
		return node.disk.copyOf(s.r.name).row.State.Id
	}
	s.create(s.a)
	idleAt, release := lastOn(s.b), s.jam(traffic{kind: records})
	pushed, behind := s.pushX(s.g1, nil), expire(idleAt)
	release()
	s.wait(moment)
	s.accepted(pushed)
	require.Equal(s.t, pb.Verdict_STALE, behind.Outcome.GetVerdict())

	idleAt = lastOn(s.b)
	s.jam(traffic{to: s.b}, traffic{kind: kind[*pb.Message_Publish]()})
	c := s.r.child(nil)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, c)), c))
	s.a.process.kill()
	s.jams = nil
	s.elect(s.b)
	unheard := expire(idleAt)
	s.wait(5 * time.Second)
	require.Equal(s.t, pb.Verdict_STALE, unheard.Outcome.GetVerdict(), unheard.Err)

	expired := expire(lastOn(s.b))
	s.wait(time.Second)
	s.accepted(expired)
	s.a.start()
}
