package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var (
	traceScenarios = flag.Bool("trace-scenarios", false, "print each scenario's trace")
	scenarioSeeds  = flag.Uint64("scenario-seeds", 3, "with how many seeds for its delays each scenario is played")
)

// Scenarios script what seeds meet too rarely to rely on. A seed's run changes with every change of the code, and these do not.
func TestScenarios(t *testing.T) {
	playAll(t, []scenario{
		{"of two recorded entries the later epoch's is adopted", (*scene).rivalEntries},
		{"a new coordinator waits for a record in progress", (*scene).slowRecord},
		{"a deposed coordinator rejects nobody on old votes", (*scene).oldVotes},
		{"former members serve no gateway whose map is old", (*scene).readByAnOldMap},
		{"a repository created during a move is moved too", (*scene).createDuringMove},
		{"a learner confirms no references", (*scene).learnerIsDamagedAlike},
		{"no push waits for a learner's copy", (*scene).slowLearner},
		{"nor does a push to a group of one", (*scene).loneMemberWithLearners},
		{"a learner counts only once it has what came during its copy", (*scene).pushDuringTheCopy},
		{"a learner that has been away copies again before it counts", (*scene).absentLearner},
		{"what commits without the learners is moved too", (*scene).pushAfterTheCopy},
		{"a disk put back before an unwitnessed write loses nothing", (*scene).unwitnessedWrite},
		{"a disk put back after it finished its own move is noticed", (*scene).unwitnessedMove},
		{"failover needs no control, though only the dead node had the new map", (*scene).mapDiesWithCoordinator},
		{"a node that has left does not vote on its empty disk", (*scene).voteAfterLeaving},
		{"a node that leaves with a full disk deletes its data later", (*scene).leaveWhileFull},
		{"an entry that holds a keyed rejection can be adopted", (*scene).keyedRejection},
		{"failed claims do not block each other", (*scene).failedClaims},
		{"nor do crossed ones stop a move", (*scene).crossedClaimsInAMove},
		{"a home that has lost its disk passes a move on", (*scene).moveFromAHomeWithANewDisk},
		{"so does another coordinator", (*scene).moverLosesItsDisk},
		{"a refused push does not apply in a later epoch", (*scene).submissionFromAnEarlierEpoch},
		{"an entry is adopted with objects that only its last source has", (*scene).lastObjectSource},
		{"a coordinator with a stalled disk and a cut link steps aside", (*scene).halfBroken},
		{"so does one whose replica is wrong and cannot be repaired", (*scene).wrongAndFull},
		{"a coordinator without a majority keeps nobody loyal", (*scene).cutOffInMove},
		{"nor does one that would need its own lost disk for a majority", (*scene).newDiskCutOff},
		{"nor one that waits for the member that it cannot reach", (*scene).restartedAndCutOff},
		{"a wrong coordinator checks itself though its one peer lacks an object", (*scene).wrongBesideAMissingObject},
		{"two stale replicas do not keep taking snapshots of each other", (*scene).staleTogether},
		{"a push is not refused on the word of a lagging failure detector", (*scene).laggingDetector},
		{"a member that seems down can still be the witness", (*scene).doubtedWitness},
		{"a push is not refused for an earlier one's wait", (*scene).latecomer},
		{"an entry whose only pack is lost does not block its repository", (*scene).lostOrphan},
		{"an old disk waits for the one peer that saw its last write", (*scene).absentWitness},
		{"a restarted witness remembers", (*scene).restartedWitness},
		{"a witness that remembers nothing vouches for nothing", (*scene).forgetfulWitness},
		{"control's proof of an old disk counts though it comes late", (*scene).lateProof},
		{"a disk from before a reopening does not return in another's place", (*scene).returnAfterReopening},
		{"a node joins a reopened group only once it has dropped the old lineage", (*scene).aheadOfTheSurvivor},
		{"a reopening does not apply a refused push unasked", (*scene).refusedBeforeTheLoss},
		{"it applies the entry that the operator chose, through crashes", (*scene).chosenEntry},
		{"unless no survivor can read its pack", (*scene).chosenEntryWithoutItsPack},
		{"it discards an entry that was recorded after the listing", (*scene).recordedAfterTheListing},
		{"a late word from the lost lineage does not bring a discarded entry back", (*scene).lateWordOfADiscardedEntry},
		{"nor does the survivor's own word, which comes before the reset", (*scene).ownWordOfADiscardedEntry},
		{"an entry that is being published at a reopening keeps its position", (*scene).publishAcrossTheReopening},
		{"a gateway learns of it before it submits a push", (*scene).pushAcrossTheReopening},
		{"the survivor still heeds its scrub", (*scene).scrubAfterTheReopening},
		{"it discards nothing of the new lineage", (*scene).recordedAfterTheReopening},
		{"a read waits for the reset", (*scene).readBeforeTheReset},
		{"an idle repository is reset after a handover", (*scene).idleAfterAHandover},
		{"so is one whose creation is published only after the listing", (*scene).createdAtAHandover},
		{"a position that a handover may have repeated is no cursor", (*scene).rivalAtAHandover},
		{"positions rise past a reset that the survivor missed, with no clock", (*scene).reopeningAfterAMissedHandover},
		{"a replica catches up with a parent before it votes on a fork", (*scene).forkOfAStaleParent},
		{"a push that has won is not confined again", (*scene).forkWithAShortHistory},
		{"a fork is created though only one replica has linked its parent before a purge", (*scene).forkDuringAPurge},
		{"a push behind the creation of a fork is no loser", (*scene).pushBehindAFork},
		{"a replica catches up with a stage before it votes on a replacement", (*scene).replacementFromAStaleStage},
		{"a replica that missed a replacement follows though the stage is gone", (*scene).replacementAfterTheStage},
		{"one whose stage a reopening has lost holds up no push", (*scene).replacementFromALostStage},
		{"a replacement overwrites nothing that its client has not seen", (*scene).madeAnewBeforeAReplacement},
		{"a copy takes no push, and after a promotion no late copying", (*scene).copyAcrossAPromotion},
		{"a copy is emptied by one write", (*scene).copyIsEmptied},
		{"a pull does not wait for a stalled source", (*scene).stalledSource},
		{"a new disk is not blamed for the old one's vote", (*scene).lateWordOfALostVote},
		{"replicas that are all suspected clear themselves", (*scene).allSuspected},
		{"replicas that have all diverged take a purge", (*scene).purgeWhileDiverged},
		{"they commit first the entry that they had recorded", (*scene).purgeAfterARecordedEntry},
		{"an expiry loses to a push that is ahead of it, even one that only the last coordinator answered", (*scene).expiryBehindAPush},
		{"a purge gets past a recorded entry whose packs are all lost", (*scene).purgeBehindALostPack},
		{"and past a published one that a replica cannot catch up with", (*scene).purgeBehindALostEntry},
		{"one that has given up objects is never refused", (*scene).purgeFailsHalfway},
		{"even if its token is then revoked", (*scene).purgeIsRevokedHalfway},
		{"nothing is given up for one whose token was revoked before", (*scene).revokedPurgeBehindALostPack},
		{"nothing is given up for one that names another generation", (*scene).forbiddenPurgeBehindALostPack},
		{"an entry that every replica's later run rejects is applied by its outcome", (*scene).rejectedOnReplay},
		{"entries of an earlier release are applied by their outcomes", (*scene).upgradeInMidLanding},
		{"a replica with a longer history of its own overwrites nobody", (*scene).longerFork},
		{"nor does one that suspected replicas must take a snapshot from", (*scene).forkAmongSuspects},
		{"a damaged coordinator that crashes after its proposal commits nothing", (*scene).damagedProposer},
		{"a coordinator that missed a commit does not overwrite it", (*scene).presumesPastOthers},
		{"nor does one whose own replica has only recorded it", (*scene).presumesPastItself},
		{"a ballot that starts again gets no vote of its first start", (*scene).ballotStartsAgain},
		{"a push that nobody confirms is decided in two rounds", (*scene).alwaysOutvoted},
		{"a push that is submitted again takes two rounds", (*scene).submittedAgain},
		{"a push takes two rounds while a member that is up is switched for another", (*scene).quietPushDuringAMove},
		{"a read is not refused while its first probe is on its way", (*scene).quorumReturns},
		{"a read does not wait for an undecided entry", (*scene).readBesideAnUndecidedEntry},
		{"it waits for one that has been acknowledged", (*scene).readBeforeThePublish},
		{"and for one that a new coordinator has yet to adopt", (*scene).readDuringAnAdoption},
		{"and for one that another has committed behind its coordinator's back", func(s *scene) { s.readBesideADeposedCoordinator(false) }},
		{"even if that one's own replica knows better", func(s *scene) { s.readBesideADeposedCoordinator(true) }},
		{"a quiet push takes one round, even the first after a restart", (*scene).quietPush},
	})
}

type scenario struct {
	name string
	play func(*scene)
}

func playAll(t *testing.T, scenarios []scenario) { playWith(t, 3, 3, scenarios) }

// playWithEither plays with one member of control too, when no absence has keepers.
func playWithEither(t *testing.T, scenarios []scenario) {
	playAll(t, scenarios)
	t.Run("with one control", func(t *testing.T) { playWith(t, 3, 1, scenarios) })
}

func playWith(t *testing.T, replicas, controls int, scenarios []scenario) {
	for _, scenario := range scenarios {
		for _, rounds := range []string{"two rounds", "one round"} {
			t.Run(scenario.name+", "+rounds, func(t *testing.T) {
				for seed := range *scenarioSeeds {
					t.Log("with the delays of", seed+1)
					s := newSceneOf(t, seed+1, replicas, controls, 1)
					s.twoRounds = rounds == "two rounds"
					scenario.play(s)
					s.finish()
				}
			})
		}
	}
}

// The quorum is back, but the gateway learns of only one node before its probe is answered.
func (s *scene) quorumReturns() {
	s.create(s.a)
	gateway, lies := s.g1.process, &s.lies[s.g1.index]
	locate := func() *error {
		result := new(errNoPeer)
		gateway.clientLoop.Do(func() { gateway.client.Locate(s.r.name, nil, func(_ router.Place, err error) { *result = err }) })
		return result
	}
	lies[s.a.index], lies[s.b.index], lies[s.c.index] = -1, -1, -1
	s.changed()
	s.jam(traffic{to: s.g1})
	refused := locate()
	s.wait(10 * time.Second)
	require.Error(s.t, *refused)

	s.jams = nil
	release := s.jam(traffic{to: s.g1})
	served := locate()
	gateway.clientLoop.Do(func() { gateway.client.Changed(s.a.name, true) })
	release()
	s.wait(moment)
	require.NoError(s.t, *served)
	*lies = [maxMachines]int{}
	s.changed()
}

func (s *scene) rivalEntries() {
	s.create(s.a)
	s.jam(traffic{from: s.a, to: s.b, kind: records}, traffic{from: s.a, to: s.c, kind: records})
	s.pushX(s.g1, nil)
	s.jam(traffic{from: s.b, to: s.a})
	s.jam(traffic{kind: kind[*pb.Message_Publish]()})
	s.elect(s.b)
	s.accepted(s.pushX(s.g2, nil))

	s.jams = nil // What they held is lost.
	s.jam(traffic{from: s.b, to: s.a})
	s.elect(s.c)
	s.elect(s.a)
	s.pushX(s.g1, nil)
}

func (s *scene) slowRecord() {
	s.create(s.a)
	toB := s.jam(traffic{from: s.a, to: s.b, kind: records})
	s.jam(traffic{from: s.a, to: s.c, kind: records}, traffic{from: s.c, to: s.a})
	s.pushX(s.g1, nil)
	s.slowly(s.b, toB)
	s.elect(s.c)
	s.pushX(s.g2, nil)
	s.wait(slowWork)
}

func (s *scene) oldVotes() {
	s.create(s.a)
	votes := s.jam(traffic{to: s.a, kind: kind[*pb.Message_Vote]()})
	s.pushX(s.g1, nil)
	s.jam(traffic{from: s.b, to: s.a, kind: claims}, traffic{from: s.b, to: s.a, kind: records}, traffic{from: s.b, to: s.a, kind: settles},
		traffic{from: s.b, to: s.a, kind: runs})
	s.elect(s.b)
	s.accepted(s.pushX(s.g2, nil))
	s.pushX(s.g1, s.r.head().refs[refX])
	votes()
	s.wait(moment)
}

func (s *scene) createDuringMove() {
	s.elect(s.b)
	toA := s.jam(traffic{from: s.b, to: s.a, kind: records})
	s.jam(traffic{from: s.b, to: s.c, kind: records})
	s.push(s.g1, creation())

	// B's record is unknown to those who list, and A has not heard the claim.
	s.jam(traffic{from: s.c, to: s.a, kind: claims}, traffic{from: s.c, to: s.b, kind: kind[*pb.Message_List]()})
	s.move(s.a, s.c, s.d)
	s.tell(s.c)
	s.elect(s.c)
	toA()
	s.wait(moment)
}

func (s *scene) unwitnessedWrite() {
	s.create(s.a)
	s.jam(traffic{from: s.a, to: s.c})
	own := s.jam(traffic{from: s.a, to: s.a, kind: records})
	s.pushX(s.g1, nil)
	s.jam(traffic{from: s.a, to: s.b})
	own()
	s.wait(moment)

	s.a.process.kill()
	s.jams = nil
	s.a.disk.putBack(1)
	s.a.start()
}

func (s *scene) unwitnessedMove() {
	s.jam(traffic{to: s.c})
	s.create(s.a)
	s.move(s.d, s.b, s.c)
	s.tell(s.d)
	s.control.down = 0
	s.elect(s.d)
	s.until(func() bool { return !protocol.IsJoint(s.control.config(0)) })

	s.d.process.kill()
	s.d.disk.putBack(2)
	s.d.start()
	s.wait(time.Second)
}

func (s *scene) mapDiesWithCoordinator() {
	s.create(s.a)
	s.move(s.b, s.c, s.d)
	s.tell(s.a)
	s.a.process.kill()
	s.takesPush()
	s.a.start()
}

func (s *scene) voteAfterLeaving() {
	s.create(s.a)
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.until(func() bool { return len(s.control.waiting) > 0 }) // D has its copy, so its run starts at once.
	toD := s.jam(traffic{to: s.d, kind: runs})
	s.push(s.g1, creation())
	s.slowly(s.d, toD)
	s.control.write(s.control.config(0), s.control.config(0).Members, nil)
	s.tell(s.d)
	s.jam(traffic{from: s.d, kind: kind[*pb.Message_Vote]()})
	s.wait(slowWork)
	require.Empty(s.t, s.jams[0].held)
}

func (s *scene) leaveWhileFull() {
	s.create(s.a)
	s.during(time.Second, nil, &s.c.disk.full)
	s.move(s.a, s.b, s.d)
}

func (s *scene) keyedRejection() {
	s.create(s.a)
	first, rival := s.objects.add(nil, 0), s.objects.add(nil, 0)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, first)), first))
	s.jam(traffic{kind: kind[*pb.Message_Done]()})
	s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Key: "k", Updates: []*pb.Update{update(refMain, nil, rival)}}, rival)
	s.jams = nil
	for _, node := range s.nodes {
		node.process.kill()
		node.start()
	}
}

func (s *scene) failedClaims() {
	for _, node := range []*machine{s.a, s.b, s.c} {
		s.jam(slices.DeleteFunc([]traffic{{from: node, to: s.a}, {from: node, to: s.b}, {from: node, to: s.c}}, func(t traffic) bool { return t.to == node })...)
	}
	for _, node := range []*machine{s.a, s.b, s.c, s.c} {
		s.elect(node)
		s.wait(4 * time.Second)
	}
	s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {}) // The gateway hears of the highest epoch.
	s.wait(moment)
	s.c.process.kill()
	s.wait(time.Second)
	s.jams = nil
	answer := s.push(s.g1, creation())
	s.wait(time.Second)
	s.accepted(answer)
	s.c.start()
}

func (s *scene) lastObjectSource() {
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	old := s.r.head().refs[refX]
	s.accepted(s.pushX(s.g1, old))
	s.accepted(s.push(s.g1, pushOf(update(refX, s.r.head().refs[refX], nil))))
	s.jam(traffic{to: s.a, kind: records}, traffic{to: s.b, kind: records})
	answer := s.push(s.g1, pushOf(update(refY, nil, old)))
	for _, node := range []*machine{s.a, s.b} {
		node.disk.alter(s.r, func(held *stored) { held.prune(&s.objects) })
	}
	s.jams = nil
	s.jam(traffic{to: s.b, kind: settles})
	s.wait(2 * time.Second)
	s.accepted(answer)
}

func (s *scene) halfBroken() {
	s.create(s.a)
	s.a.disk.stalledUntil = s.now + 10*time.Second
	s.cutOff(s.a, s.c)
	s.takesPush()
}

func (s *scene) wrongAndFull() {
	s.create(s.a)
	s.a.disk.everDamaged[0] = true
	s.a.disk.alter(s.r, func(held *stored) { held.refs[refX], held.damaged = s.r.child(nil), true })
	s.during(10*time.Second, nil, &s.a.disk.full)
	s.cutOff(s.a, s.c)
	s.takesPush()
}

func (s *scene) cutOffInMove() {
	s.create(s.a)
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.cutOff(s.a, s.b, s.c)
	s.takesPush()
}

func (s *scene) newDiskCutOff() {
	s.create(s.a)
	s.a.process.kill()
	s.a.disk.erase()
	s.startWithControl(s.a)
	s.wait(time.Second)
	s.move(s.a, s.b, s.c)
	s.jam(traffic{from: s.a, kind: kind[*pb.Message_List]()})
	s.tell(s.machines...)
	s.elect(s.a)
	s.cutOff(s.a, s.b)
	s.takesPush()
}

func (s *scene) restartedAndCutOff() {
	s.create(s.a)
	s.wait(time.Second)
	s.a.process.kill()
	s.jam(traffic{from: s.c, kind: kind[*pb.Message_Holdings]()})
	s.startWithControl(s.a)
	s.cutOff(s.a, s.c)
	s.wait(time.Second)
	s.takesPush()
}

func (s *scene) wrongBesideAMissingObject() {
	s.create(s.a)
	s.twoRounds = true
	s.cutOff(s.a, s.b)
	s.wait(time.Second)
	s.a.disk.everDamaged[0] = true
	s.a.disk.alter(s.r, func(held *stored) { held.damaged, held.refs[refX] = true, s.r.child(nil) })
	c := s.r.child(s.r.child(nil))
	answer := s.push(s.g1, pushOf(update(refX, nil, c)), c)
	s.wait(5 * time.Second)
	require.Equal(s.t, pb.Verdict_MISSING_OBJECT, answer.Outcome.GetVerdict(), answer.Err)
}

func (s *scene) staleTogether() {
	s.jam(traffic{to: s.c})
	s.create(s.a)
	s.a.disk.alter(s.r, func(held *stored) { held.entries = nil })
	s.b.process.kill()
	s.b.disk.erase()
	s.b.start()
	s.wait(time.Second)
	s.jams = nil
	s.jam(traffic{from: s.a, kind: kind[*pb.Message_Refusal]()})
	s.wait(time.Minute) // Both have tried in vain.
}

func (s *scene) stalledSource() {
	s.create(s.a)
	s.jam(traffic{to: s.c})
	s.accepted(s.pushX(s.g1, nil))
	s.jams = nil
	s.jam(traffic{from: s.a, kind: kind[*pb.Message_Pulled]()})
	answer := s.pushX(s.g1, s.r.head().refs[refX])
	s.wait(time.Second)
	s.c.disk.alter(s.r, func(held *stored) { require.Equal(s.t, answer.Position, held.row.State.Position) })
}

func (s *scene) lostOrphan() {
	s.create(s.a)
	s.twoRounds = true // In one round, the coordinator's replica is never the only one to record.
	s.jam(traffic{from: s.a, to: s.b, kind: records}, traffic{from: s.a, to: s.c, kind: records})
	s.pushX(s.g1, nil)
	s.wait(moment)
	s.a.disk.alter(s.r, func(held *stored) { held.recordedPacks = nil })
	s.jams = nil
	s.jam(traffic{from: s.g1}) // Or the gateway could submit the push again.
	for _, node := range []*machine{s.a, s.b, s.c} {
		node.process.kill()
		node.start()
	}
	s.c.process.sluggish = slowWork // So the first majority to answer has the entry, once A counts.
	s.wait(10 * time.Second)
	s.jams = nil
	s.takesPush()
	s.c.process.sluggish = 0
}

func (s *scene) doubtedWitness() {
	s.create(s.a)
	s.jam(traffic{from: s.a, to: s.c})
	lie := &s.lies[s.a.index][s.b.index]
	*lie = -1
	s.a.process.notice(s.b)
	s.wait(moment)
	s.accepted(s.pushX(s.g1, nil))
	*lie = 0
	s.a.process.notice(s.b)
}

func (s *scene) laggingDetector() {
	probes := s.jam(traffic{kind: kind[*pb.Message_Probe]()})
	for _, node := range s.nodes {
		lie := &s.lies[s.g1.index][node.index]
		*lie = -1
		s.during(4*time.Second+2*moment, func() { *lie = 0 })
	}
	s.push(s.g1, creation())
	s.wait(4*time.Second - moment)
	answer := s.push(s.g1, creation())
	s.g1.process.announce(s.d, true)
	s.wait(moment)
	probes()
	s.wait(time.Second)
	s.accepted(answer)
}

func (s *scene) latecomer() {
	probes := s.jam(traffic{kind: kind[*pb.Message_Probe]()})
	early := s.push(s.g1, creation())
	s.wait(2900 * time.Millisecond)
	late := s.push(s.g1, creation())
	s.wait(300 * time.Millisecond)
	probes()
	s.wait(time.Second)
	require.NotEmpty(s.t, early.Err)
	s.accepted(late)
}

const (
	// moment is long enough for a push, and too short for any timeout but a first retry.
	moment   = 15 * time.Millisecond
	slowWork = 60 * time.Millisecond
)

var claims, settles, runs, records = kind[*pb.Message_Claim](), kind[*pb.Message_Settle](),
	kind[*pb.Message_Run](), kind[*pb.Message_Record]()

// scene is a world with one repository on a, b and c, a spare node d, and no
// fault but what the script does. Control is down, so the script hands out the maps.
type scene struct {
	*world
	t                  *testing.T
	r                  *repo
	a, b, c, d, g1, g2 *machine
}

func newScene(t *testing.T) *scene { return newSceneOf(t, 1, 3, 3, 1) }

func newSceneOf(t *testing.T, seed uint64, replicas, controls, groups int) *scene {
	w := newWorld(seed, nil)
	if *traceScenarios {
		w.trace = os.Stdout
	}
	t.Cleanup(w.endTasks)
	w.control.lone = controls == 1
	w.build(replicas, 1, groups, 1)
	w.control.down, w.turmoil = 1, 1
	nodes := protocol.NodesOf(w.control.config(0))
	s := &scene{world: w, t: t, r: w.repos[0], a: w.named[nodes[0]], b: w.named[nodes[1]], c: w.named[nodes[2]], g1: w.gateways[0], g2: w.gateways[1]}
	for _, node := range w.nodes {
		if node.disk.fsync = 200 * time.Microsecond; !slices.Contains(nodes, node.name) {
			s.d = node
		}
	}
	s.wait(time.Second)
	return s
}

func (s *scene) until(done func() bool) {
	for s.failure == nil && !done() {
		s.step()
		if s.steps > maxEvents {
			s.failf("livelock: %d events and no end", maxEvents)
		}
	}
	require.NoError(s.t, s.failure)
}

func (s *scene) wait(d time.Duration) {
	over := false
	s.after(d, func() { over = true })
	s.until(func() bool { return over })
}

// finish loses whatever is still jammed, and heals.
func (s *scene) finish() {
	s.jams, s.control.down = nil, 0
	s.control.resume()
	s.heal()
	s.until(func() bool { return s.healed })
}

func (s *scene) elect(node *machine) {
	node.usurp(0)
	s.wait(moment)
}

func (s *scene) create(coordinator *machine) {
	s.elect(coordinator)
	s.accepted(s.push(s.g1, creation()))
}

// push returns where the answer will be.
func (s *scene) push(gateway *machine, push *pb.Push, commits ...*commit) *router.Answer {
	answer, pack := &router.Answer{}, packOf(commits)
	if commits != nil {
		push.Pack = protocol.InlinePack(pack)
	}
	s.r.push(gateway.process, push, pack, func(a router.Answer) { *answer = a })
	s.wait(moment)
	return answer
}

func (s *scene) pushX(gateway *machine, old *commit) *router.Answer {
	c := s.r.child(old)
	return s.push(gateway, pushOf(update(refX, old, c)), c)
}

func (s *scene) accepted(answer *router.Answer) {
	require.Equal(s.t, pb.Verdict_ACCEPTED, answer.Outcome.GetVerdict(), answer.Err)
}

// takesPush demands that a push succeeds, once failure detectors have caught up.
func (s *scene) takesPush() {
	s.wait(time.Second)
	answer := s.pushX(s.g1, nil)
	s.wait(2 * time.Second)
	s.accepted(answer)
}

func (s *scene) cutOff(node *machine, from ...*machine) {
	for _, other := range from {
		s.during(10*time.Second, nil, &s.cuts[node.index][other.index], &s.cuts[other.index][node.index])
	}
}

// slowly delays the work that a node starts on what release lets through.
func (s *scene) slowly(node *machine, release func()) {
	node.process.sluggish = slowWork
	release()
	s.wait(moment)
	node.process.sluggish = 0
}

func (s *scene) move(to ...*machine) {
	s.control.write(s.control.config(0), s.control.config(0).Members, membersOf(to))
}

func (s *scene) tell(machines ...*machine) {
	for _, m := range machines {
		m.process.learn(s.control.configs())
	}
	s.wait(moment)
}
