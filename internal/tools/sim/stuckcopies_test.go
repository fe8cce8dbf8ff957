package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// awaitNotServing models a copy whose source sends nothing. It ends once heartbeats show why, as in services/streams.
func (p *process) awaitNotServing(node string) error {
	for {
		if _, syncDelay := (cluster{p}).DiskOf(node); p.upFor(node) == 0 || syncDelay >= health.HungAfter {
			return errNoPeer
		}
		p.sleep(100 * time.Millisecond)
	}
}

// hungSource has the disk hang of the first node that is asked for a batch.
type hungSource struct {
	replica.Peers
	copier *process
	hung   string
}

func (p *hungSource) Small(node string, names []string) ([]*pb.Snapshot, error) {
	if p.hung == "" {
		p.hung, p.copier.named[node].disk.stalledUntil = node, p.copier.now+time.Hour
	}
	if node == p.hung {
		return nil, p.copier.awaitNotServing(node)
	}
	return p.Peers.Small(node, names)
}

// The source of a batch answers its pings, but its disk hangs. The two other members have everything.
func TestAMoveTakesFromAnotherSourceWhatAHungOneDoesNotSend(t *testing.T) {
	s := newScene(t)
	s.createAll()
	copies := &hungSource{Peers: s.d.process.set.Replica.Peers, copier: s.d.process}
	s.d.process.set.Replica.Peers = copies
	s.moveToD()
	s.until(func() bool { return copies.hung != "" })
	tip := s.r.child(nil)
	s.push(s.g1, pushOf(update(refMain, nil, tip)), tip) // The node learns of the hang by writing.
	s.wait(30 * time.Second)
	require.False(t, s.isMoving())
	s.requireFull(s.d)
}

// lagsOf lets time pass as a node reports to control, and returns the lags of its reports.
func (s *scene) lagsOf(node *machine, gains *replica.Gains, d time.Duration) (lags []replica.Lag) {
	set := node.process.set
	for end := s.now + d; s.now < end; s.wait(3 * time.Second) {
		set.ReplicaLoop.Do(func() { lags = append(lags, gains.Lags(set.Replica)...) })
	}
	return lags
}

// D is up, and never catches up. Control then gives its place to another node, which the planner's tests show.
func TestALearnerThatGetsNoFurtherSaysSo(t *testing.T) {
	for name, hinder := range map[string]func(*scene){
		"its pulls are lost": func(*scene) {},
		"it is cut off": func(s *scene) {
			for _, member := range []*machine{s.a, s.b, s.c} {
				s.during(2*time.Minute, nil, &s.cuts[s.d.index][member.index], &s.cuts[member.index][s.d.index])
			}
		},
	} {
		s, gains := newScene(t), &replica.Gains{}
		s.addLearner()
		hinder(s)
		s.stillLearning(0)
		require.Empty(t, s.lagsOf(s.d, gains, 10*time.Second), name)
		lags := s.lagsOf(s.d, gains, time.Minute)
		require.NotEmpty(t, lags, name)
		require.False(t, lags[0].Lasting, name)
		require.True(t, lags[len(lags)-1].Lasting && lags[len(lags)-1].Joining, name)
		require.Equal(t, name == "it is cut off", lags[len(lags)-1].Barred, name)
		require.True(t, s.isMoving(), name)
	}
}

// longCopies takes three minutes over each snapshot.
type longCopies struct {
	replica.Peers
	copier *process
}

func (p longCopies) Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error) {
	snapshot, err := p.Peers.Snapshot(node, repo, mine)
	p.copier.sleep(3 * time.Minute)
	return snapshot, err
}

func TestAReplicaWhoseLagGrowsDuringALongCopyReportsNone(t *testing.T) {
	s, gains := newScene(t), &replica.Gains{}
	s.jam(traffic{to: s.c})
	s.create(s.a)
	s.pushAndDelete(1)
	s.wait(moment)
	for _, source := range []*machine{s.a, s.b} {
		source.disk.alter(s.r, func(held *stored) { held.entries = nil })
	}
	s.jams = nil
	s.c.process.set.Replica.Peers = longCopies{s.c.process.set.Replica.Peers, s.c.process}
	for look := range 40 {
		s.pushAndDelete(1)
		require.Empty(t, s.lagsOf(s.c, gains, 6*time.Second))
		if look == 20 {
			require.Zero(t, s.c.disk.copyOf(s.r.name).position(), "it is still being copied")
		}
	}
	require.Equal(t, s.r.head().Position, s.c.disk.copyOf(s.r.name).position())
}

// silencedSource pauses the first node that is asked for a snapshot.
type silencedSource struct {
	replica.Peers
	copier *process
	asked  []string
}

func (p *silencedSource) Snapshot(node, repo string, mine *pb.Row) (*pb.Snapshot, error) {
	if p.asked = append(p.asked, node); len(p.asked) > 1 {
		return p.Peers.Snapshot(node, repo, mine)
	}
	p.copier.named[node].process.pausedUntil = p.copier.now + 20*time.Second
	p.copier.changed()
	return nil, p.copier.awaitNotServing(node)
}

func TestARepairLeavesASourceThatIsKnownToBeDown(t *testing.T) {
	s := newScene(t)
	s.jam(traffic{to: s.c})
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	s.wait(moment)
	for _, source := range []*machine{s.a, s.b} {
		source.disk.alter(s.r, func(held *stored) { held.entries = nil })
	}
	s.jams = nil
	set := s.c.process.set
	copies := &silencedSource{Peers: set.Replica.Peers, copier: s.c.process}
	set.Replica.Peers = copies
	set.ReplicaLoop.Do(func() { set.Replica.Learn(&pb.Summary{Repo: s.r.name, Position: s.r.head().Position}, s.b.name) })
	s.until(func() bool { return len(copies.asked) > 0 })
	s.until(func() bool { return set.Replica.Env.UpFor(copies.asked[0]) == 0 })
	s.wait(2 * time.Second)
	require.Len(t, copies.asked, 2)
	require.NotEqual(t, copies.asked[0], copies.asked[1])
	s.wait(10 * time.Second)
	s.requireFull(s.c)
}
