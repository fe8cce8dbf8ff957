package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestScenariosOfRefills(t *testing.T) {
	playAll(t, []scenario{
		{"a new member is filled in batches, and secured by one message", (*scene).moveInBatches},
		{"a move waits for every repository of a batch", (*scene).moveBesideAnUncopiedRepository},
		{"a move settles a repository whose last entry is only recorded", (*scene).moveOfARecordedEntry},
		{"a move passes a row that has no entry", (*scene).moveOfAnEmptyRow},
		{"a batch whose source dies is made up for", (*scene).sourceDiesInABatch},
		{"a late batch does not set a replica back", (*scene).lateBatch},
		{"a late batch brings nothing to a node that has left", (*scene).batchAfterLeaving},
		{"a batch does not end a suspicion that came while it was written", (*scene).suspectedInABatch},
		{"a replica that finds its store flagged is repaired, and does not spin", (*scene).flaggedInTheStoreAlone},
		{"a snapshot comes from the one sound source, though another was tried first", (*scene).firstSourceIsDamaged},
	})
}

var secures = kind[*pb.Message_Secure]()

// createAll adds repositories to the scene's group, and pushes to each. The first stays the scene's own.
func (s *scene) createAll() {
	for len(s.repos) < maxRepos {
		s.repos = append(s.repos, newRepo(s.world, len(s.repos), 1))
	}
	s.elect(s.a)
	for _, s.r = range s.repos {
		s.accepted(s.push(s.g1, creation()))
		s.accepted(s.pushX(s.g1, nil))
	}
	s.r, s.wholeBatches = s.repos[0], true
	s.wait(time.Second)
}

func (s *scene) isMoving() bool { return protocol.IsMoving(s.control.config(0)) }

func (s *scene) requireFull(node *machine) {
	for _, r := range s.repos {
		require.Equal(s.t, r.head().Position, node.disk.images[node.disk.synced].copies[r.index].position(), r.name)
	}
}

// moveToD begins to replace C by D, in the joint stage.
func (s *scene) moveToD() {
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.control.down = 0
	s.control.resume()
}

func (s *scene) moveInBatches() {
	s.createAll()
	s.jam(traffic{kind: settles}, traffic{kind: secures}, traffic{kind: kind[*pb.Message_Pull]()})
	s.moveToD()
	s.wait(3 * time.Second)
	require.False(s.t, s.isMoving())
	require.Equal(s.t, maxRepos, s.counts["snapshots in batches"])
	s.requireFull(s.d)
}

// One repository is too large for a batch, and its own repair gets nowhere.
func (s *scene) moveBesideAnUncopiedRepository() {
	s.createAll()
	s.repos[2].large = true
	release := s.jam(traffic{to: s.d, kind: kind[*pb.Message_Pulled]()})
	s.moveToD()
	s.wait(40 * time.Second)
	require.True(s.t, s.isMoving())
	release()
	s.wait(20 * time.Second)
	require.False(s.t, s.isMoving())
	s.requireFull(s.d)
}

// A and C have committed an entry, and neither has published it. Once C has left, a majority of B and D would not have it.
func (s *scene) moveOfARecordedEntry() {
	s.createAll()
	s.jam(traffic{to: s.b, kind: records}, traffic{kind: kind[*pb.Message_Publish]()})
	s.accepted(s.push(s.g1, pushOf(update(refX, s.a.disk.copyOf(s.r.name).refs[refX], nil))))
	s.jams = nil
	s.moveToD()
	s.until(func() bool { return !s.isMoving() })
	s.requireFull(s.d)
}

// The members list a name at position zero, for which D has no row.
func (s *scene) moveOfAnEmptyRow() {
	never := newRepo(s.world, len(s.repos), 1)
	s.repos = append(s.repos, never)
	s.elect(s.a)
	s.accepted(s.push(s.g1, creation()))
	s.wait(time.Second)
	for _, member := range []*machine{s.a, s.b, s.c} {
		empty := *member.disk.copyOf(never.name)
		empty.enlisted = true
		member.disk.current().copies[never.index] = &empty
	}
	s.moveToD()
	s.wait(3 * time.Second)
	require.False(s.t, s.isMoving())
}

// holdBatch returns when a batch for D has been read, and is on its way.
func (s *scene) holdBatch() (release func()) {
	s.createAll()
	s.holdsBatches = true
	s.move(s.a, s.b, s.d)
	s.tell(s.machines...)
	s.until(func() bool { return s.counts["batches read"] > 0 })
	return func() { s.holdsBatches = false }
}

func (s *scene) sourceDiesInABatch() {
	release := s.holdBatch()
	s.a.process.kill()
	release()
	s.wait(3 * time.Second)
	require.Zero(s.t, s.counts["snapshots in batches"])
	s.requireFull(s.d)
	s.a.start()
}

// A push needs D, which catches up by itself and records it. The batch then brings the state from before.
func (s *scene) lateBatch() {
	release := s.holdBatch()
	s.b.process.kill()
	s.wait(time.Second)
	answer := s.push(s.g1, pushOf(update(refX, s.a.disk.copyOf(s.r.name).refs[refX], nil)))
	s.wait(time.Second)
	s.accepted(answer)
	release()
	s.wait(time.Second)
	s.requireFull(s.d)
	s.b.start()
}

func (s *scene) batchAfterLeaving() {
	release := s.holdBatch()
	s.control.write(s.control.config(0), s.control.config(0).Members, nil)
	s.tell(s.machines...)
	s.wait(time.Second)
	release()
	s.wait(time.Second)
	require.Zero(s.t, s.counts["snapshots in batches"])
}

func (s *scene) suspectedInABatch() {
	s.holdBatch()()
	s.until(func() bool { return s.d.disk.writing[s.r.index] })
	s.suspect(s.d)
	s.wait(3 * time.Second)
	require.Equal(s.t, 1, s.counts["replicas marked diverged"])
	require.False(s.t, s.d.disk.copyOf(s.r.name).row.Diverged)
}

func (s *scene) flaggedInTheStoreAlone() {
	s.create(s.a)
	s.wait(time.Second)
	s.c.disk.everDamaged[0] = true
	s.c.disk.alter(s.r, func(held *stored) { held.row = &pb.Row{State: held.row.State, Diverged: true} })
	s.accepted(s.pushX(s.g1, nil))
	s.wait(3 * time.Second)
	require.False(s.t, s.c.disk.copyOf(s.r.name).row.Diverged)
}

// Neither source has the entries any more. B is damaged too, and has no room for a repair.
func (s *scene) firstSourceIsDamaged() {
	s.jam(traffic{to: s.c})
	s.create(s.a)
	s.accepted(s.pushX(s.g1, nil))
	s.wait(moment)
	s.a.disk.alter(s.r, func(held *stored) { held.entries = nil })
	s.b.disk.everDamaged[0] = true
	s.b.disk.alter(s.r, func(held *stored) { held.entries, held.refs[refX], held.damaged = nil, nil, true })
	s.during(6*time.Second, nil, &s.b.disk.full)
	s.jams = nil
	set := s.c.process.set
	set.ReplicaLoop.Do(func() { set.Replica.Learn(&pb.Summary{Repo: s.r.name, Position: s.r.head().Position}, s.b.name) })
	s.wait(5 * time.Second)
	s.requireFull(s.c)
}
