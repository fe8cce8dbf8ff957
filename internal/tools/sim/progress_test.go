package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var minoritySeeds = flag.Uint64("minority-seeds", 300, "how many lasting faults of a minority are played")

// lastingFor is far longer than any request waits, and than a member takes to be declared absent.
const lastingFor = 30 * time.Second

// A sound majority serves every request, whatever is wrong with the other members and for however long.
func TestScenariosOfAFaultyMinority(t *testing.T) {
	for seed := range *minoritySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSceneOf(t, seed+1, []int{3, 5, 5, 5}[seed%4], 3, 1)
			s.twoRounds = s.chance(0.2)
			members := shuffled(s.world, protocol.NodesOf(s.control.config(0)))
			minority := members[:len(members)/2]
			s.create(s.named[minority[0]])
			for _, name := range minority {
				s.afflict(s.named[name])
			}
			s.servesFor(lastingFor - 10*time.Second)
			s.finish()
		})
	}
}

// afflict gives a node broken links, a bad disk, or both.
func (s *scene) afflict(node *machine) {
	disk := pick(s.world, "sound", "full", "stalled")
	switch disk {
	case "full":
		s.during(lastingFor, nil, &node.disk.full)
	case "stalled":
		node.disk.stalledUntil = s.now + lastingFor
		s.during(lastingFor, nil)
	}
	s.t.Log(node.name, "has a disk that is", disk)
	if disk != "sound" && s.chance(0.5) {
		return
	}
	for _, other := range s.nodes {
		if other != node && s.chance(0.4) {
			s.t.Log(node.name, "is cut from", other.name)
			s.during(lastingFor, nil, &s.cuts[node.index][other.index], &s.cuts[other.index][node.index])
		}
	}
}

// servesFor demands that pushes and reads, one after another, all succeed.
func (s *scene) servesFor(d time.Duration) {
	for end := s.now + d; s.now < end; s.wait(s.upTo(time.Second)) {
		gateway, began := pick(s.world, s.gateways...), s.now
		answer := s.pushX(gateway, s.r.head().refs[refX])
		s.until(func() bool { return answer.Outcome != nil || answer.Err != nil })
		require.Equal(s.t, pb.Verdict_ACCEPTED, answer.Outcome.GetVerdict(), "the push at %v: %v", began, answer.Err)

		var errs []error
		p := gateway.process
		p.clientLoop.Do(func() { p.client.Locate(s.r.name, nil, func(_ router.Place, err error) { errs = append(errs, err) }) })
		s.until(func() bool { return len(errs) > 0 })
		require.NoError(s.t, errs[0])
	}
}

func TestScenariosOfProgress(t *testing.T) {
	playAll(t, []scenario{
		{"disks that fill under an entry are named", (*scene).fullUnderAnEntry},
		{"so are disks that are too full to elect a coordinator", (*scene).fullUnderAClaim},
		{"an old disk from after the last reopening keeps its data", (*scene).oldDiskAfterAReopening},
		{"a replica catches up though every page takes seconds", (*scene).slowPages},
		{"requests wait for a trailing replica when a member dies", func(s *scene) { s.deathBesideATrailingReplica(s.b, s.a) }},
		{"and when the coordinator does", func(s *scene) { s.deathBesideATrailingReplica(s.a, s.b) }},
		{"a failed claim does not stop the move of a home that has lost its disk", (*scene).failedClaimBesideANewHome},
	})
	playWithEither(t, []scenario{
		{"a late copy of a withdrawal drops no later note", (*scene).lateWithdrawal},
		{"a note that found no room is not taken for stored", (*scene).fullStateFolder},
		{"a member hears of a silent death from the coordinator", (*scene).silentDeath},
		{"or finds it as it stops", (*scene).silentDeathOfAnIdleGroup},
		{"a message that is overtaken hides no write from the gateway", (*scene).overtakenWatermark},
	})
	playWith(t, 5, 3, []scenario{{"an entry whose pack is lost on two of five does not block its repository", (*scene).twiceLostOrphan}})
}

func (s *scene) fullUnderAnEntry() {
	s.create(s.a)
	s.twoRounds = true
	release := s.jam(traffic{kind: records})
	first := s.pushX(s.g1, nil)
	c := s.r.child(nil)
	second := s.push(s.g1, pushOf(update(refY, nil, c)), c)
	s.during(20*time.Second, nil, &s.a.disk.full, &s.b.disk.full)
	release()
	s.wait(15 * time.Second)
	require.Equal(s.t, router.Unknown, first.Status)
	s.requireToldOfFull(second, s.a, s.b)
}

func (s *scene) fullUnderAClaim() {
	release := s.jam(traffic{kind: claims})
	answer := s.push(s.g1, creation())
	s.during(20*time.Second, nil, &s.a.disk.full, &s.b.disk.full)
	release()
	s.wait(15 * time.Second)
	s.requireToldOfFull(answer, s.a, s.b)
}

func (s *scene) requireToldOfFull(answer *router.Answer, one, other *machine) {
	require.Equal(s.t, router.Refused, answer.Status)
	require.ErrorContains(s.t, answer.Err, min(one.name, other.name)+", "+max(one.name, other.name)+": the disk is full")
}

func (s *scene) twiceLostOrphan() {
	fourth, fifth := s.fourthAndFifth()
	holders, others := []*machine{s.a, s.b}, []*machine{s.c, fourth, fifth}
	s.create(s.a)
	for _, node := range others {
		s.jam(traffic{to: node, kind: records})
	}
	s.pushX(s.g1, nil)
	s.wait(moment)
	for _, node := range holders {
		node.disk.alter(s.r, func(held *stored) { held.recordedPacks = nil })
	}
	s.jams = nil
	s.jam(traffic{from: s.g1}) // Or the gateway could submit the push again.
	for _, node := range slices.Concat(holders, others) {
		node.process.kill()
		node.start()
	}
	s.wait(10 * time.Second)
	s.jams = nil
	s.slowLinks(fifth, s.nodes, 4*time.Millisecond) // So the first majority to answer has the entry.
	s.takesPush()
}

func (s *scene) lateWithdrawal() {
	s.killCForLong()
	withdraw := s.jam(traffic{from: s.a, kind: kind[*pb.Message_Withdraw]()})
	s.startWithControl(s.c)
	s.wait(500 * time.Millisecond)
	s.c.process.kill()
	s.wait(3 * time.Second)
	withdraw()
	s.wait(time.Second)
	s.restartTogether(s.a, s.b)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) fullStateFolder() {
	s.during(2*time.Second, nil, &s.b.stateFull)
	s.killCForLong()
	s.restartTogether(s.a, s.b)
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) silentDeath() {
	s.create(s.a)
	s.unwatched[s.a.index][s.c.index], s.unwatched[s.b.index][s.c.index] = true, true
	s.c.process.kill()
	s.a.process.ping(s.c) // As the transport does when a request goes unanswered.
	s.wait(time.Second)
	s.restartTogether(s.b)
	s.unwatched[s.b.index][s.c.index] = false
	s.changed()
	s.needsNoOperator()
	s.c.start()
}

func (s *scene) silentDeathOfAnIdleGroup() {
	s.create(s.a)
	s.unwatched[s.a.index][s.c.index], s.unwatched[s.b.index][s.c.index] = true, true
	s.c.process.kill()
	s.jam(traffic{kind: kind[*pb.Message_Silent]()}) // A finds out as it declares B absent, which may be too late.
	stopped := false
	s.b.process.stop(func() { stopped = true })
	s.until(func() bool { return stopped })
	s.restartTogether(s.b)
	s.unwatched = [maxMachines][maxMachines]bool{}
	s.changed()
	s.needsNoOperator()
	s.c.start()
}

// The last that the coordinator hears of B is from before B's record.
func (s *scene) overtakenWatermark() {
	s.trustDisks, s.twoRounds = true, true
	s.create(s.a)
	s.jam(traffic{from: s.a, to: s.c}, traffic{from: s.b, to: s.c}, traffic{from: s.b, to: s.g1}, traffic{from: s.b, to: s.g2})
	s.loseBehind(func() *router.Answer {
		earlier := s.jam(traffic{kind: kind[*pb.Message_Silent]()})
		s.b.process.send(s.a.name, &pb.Message{To: pb.Role_RECOVERY, Body: &pb.Message_Silent{Silent: s.c.disk.member()}})
		ownRecord := s.jam(traffic{from: s.a, to: s.a, kind: records})
		answer := s.pushX(s.g1, nil)
		for _, release := range []func(){earlier, ownRecord} {
			s.wait(moment)
			release()
		}
		return answer
	})
	s.jams = nil
	s.startWithControl(s.b)
	s.r.locateAndRead(s.g1.process, &pb.Read{}, func() {})
	s.withControl(12 * time.Second)
	s.refusesRival()
	s.a.start()
}

func (s *scene) oldDiskAfterAReopening() {
	s.create(s.a)
	s.wait(time.Second)
	s.reopenOnC(s.loseAAndB())
	s.control.down = 0
	s.until(func() bool {
		config := s.control.config(0)
		return len(config.Members) == 3 && !protocol.IsMoving(config)
	})
	s.withControl(2 * reportGap)
	snapshot := s.c.disk.synced
	s.jam(traffic{to: s.named[s.control.config(0).Members[2].Node], kind: records}) // So C must record the push.
	s.takesPush()
	s.withControl(2 * reportGap)
	s.c.process.kill()
	s.c.disk.putBack(s.c.disk.synced - snapshot)
	noticed, setAside := s.counts["old disks noticed"], s.counts["disks set aside"]
	s.startWithControl(s.c)
	require.Equal(s.t, noticed+1, s.counts["old disks noticed"])
	require.Equal(s.t, setAside, s.counts["disks set aside"])
}

func (s *scene) slowPages() {
	s.create(s.a)
	s.jam(traffic{to: s.c, kind: records}, traffic{to: s.c, kind: runs})
	s.storms = []*storm{{traffic: traffic{kind: kind[*pb.Message_Pulled]()}, least: 5 * time.Second, delay: moment}}
	s.accepted(s.pushX(s.g1, nil))
	s.jams = nil
	s.wait(30 * time.Second)
	s.storms = nil
	require.Equal(s.t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
}

func (s *scene) failedClaimBesideANewHome() {
	defer s.emptyTheFirstCandidate()()
	s.move(s.b, s.c, s.d)
	config := s.control.config(0)
	for _, node := range []*machine{s.a, s.b, s.d} {
		s.c.process.send(node.name, &pb.Message{
			To: pb.Role_REPLICA, From: pb.Role_COORDINATOR, Epoch: &pb.Epoch{Version: config.Version, Round: 7, Node: s.c.name},
			Body: &pb.Message_Claim{Claim: &pb.Claim{Config: config}},
		})
	}
	s.jam(traffic{from: s.a, to: s.c, kind: kind[*pb.Message_Campaign]()})
	s.wait(moment)
	s.tell(s.nodes...)
	s.wait(10 * time.Second)
	require.Greater(s.t, s.b.disk.current().promises[0].GetRound(), uint64(7))
}
