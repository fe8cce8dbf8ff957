package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestScenariosOfSpans(t *testing.T) {
	playAll(t, []scenario{
		{"missed pushes are taken in a few writes, and none is judged again", (*scene).missedPushes},
		{"a span ends before its objects fill the memory", (*scene).missedPushesThatExpand},
		{"the ballots that waited meanwhile are not run", (*scene).ballotsThatWaited},
		{"a source's wrong pack is not stored", (*scene).sourceWithAWrongPack},
		{"nor is a push other than the one that was voted on", (*scene).sourceWithAWrongPush},
		{"nor an entry that does not lead to its id", (*scene).sourceWithAWrongEntry},
		{"a replica whose reference is wrong finds that out", (*scene).spanOnAWrongReference},
		{"one that has lost a new value's object gets it again", (*scene).spanWithoutAnObject},
	})
}

// pushInARow moves X on from tip so many times, and returns its new value.
func (s *scene) pushInARow(tip *commit, count int) *commit {
	for range count {
		next := s.r.child(tip)
		s.accepted(s.push(s.g1, pushOf(update(refX, tip, next)), next))
		tip = next
	}
	return tip
}

// leaveCBehind stops C once X has a value, which it returns.
func (s *scene) leaveCBehind() *commit {
	s.create(s.a)
	tip := s.pushInARow(nil, 1)
	s.wait(time.Second)
	s.c.process.kill()
	s.wait(time.Second)
	return tip
}

func (s *scene) copyOn(m *machine) *stored { return m.disk.copyOf(s.r.name) }

func (s *scene) requireCaughtUp(m *machine) {
	require.Equal(s.t, s.r.head().Position, s.copyOn(m).position())
	require.True(s.t, s.copyOn(m).sound())
}

func (s *scene) missedPushes() {
	const missed = 40
	s.pushInARow(s.leaveCBehind(), missed)
	s.wait(time.Second)
	judged, writes := s.counts["pushes judged"], s.counts["writes that publish"]
	s.startWithControl(s.c)
	s.withControl(5 * time.Second)
	s.requireCaughtUp(s.c)
	require.Equal(s.t, judged, s.counts["pushes judged"])
	require.LessOrEqual(s.t, s.counts["writes that publish"]-writes, 2)
}

func (s *scene) missedPushesThatExpand() {
	const missed = 8
	s.pushInARow(s.leaveCBehind(), missed)
	s.wait(time.Second)
	writes := s.counts["writes that publish"]
	s.checksHoldBytes = 16 << 20
	s.startWithControl(s.c)
	s.withControl(5 * time.Second)
	s.checksHoldBytes = 0
	s.requireCaughtUp(s.c)
	require.GreaterOrEqual(s.t, s.counts["writes that publish"]-writes, missed)
}

func (s *scene) ballotsThatWaited() {
	s.create(s.a)
	tip := s.pushInARow(nil, 1)
	s.wait(time.Second)
	s.twoRounds = true
	s.jam(traffic{to: s.c, kind: kind[*pb.Message_Pulled]()}, traffic{to: s.c, kind: records})
	tip = s.pushInARow(tip, 1)
	s.jams = nil // That entry is lost, so C cannot take the later ones yet.
	page := s.jam(traffic{to: s.c, kind: kind[*pb.Message_Pulled]()})
	s.pushInARow(tip, 8)
	require.Less(s.t, s.copyOn(s.c).position()+8, s.r.head().Position)
	runs := s.counts["runs and spans"]
	page()
	s.wait(5 * time.Second)
	s.requireCaughtUp(s.c)
	require.LessOrEqual(s.t, s.counts["runs and spans"]-runs, 3, "the ballot at its own position, and the spans")
}

// catchUpFromAWrongSource has C pull from peers whose copies of the third entry that it has missed are wrong.
// They are put right once C has stopped before it.
func (s *scene) catchUpFromAWrongSource(spoil func(held *stored, position uint64)) {
	s.pushInARow(s.leaveCBehind(), 5)
	s.wait(time.Second)
	position := s.copyOn(s.c).position() + 3
	sound := []stored{*s.copyOn(s.a), *s.copyOn(s.b)}
	for _, m := range []*machine{s.a, s.b} {
		m.disk.alter(s.r, func(held *stored) { spoil(held, position) })
	}
	s.c.disk.everDamaged[s.r.index] = true // It cannot tell whose fault that is.
	s.startWithControl(s.c)
	s.until(func() bool { return s.copyOn(s.c).position() >= position-1 })
	require.Equal(s.t, position-1, s.copyOn(s.c).position(), "the span ends before that entry")
	for i, m := range []*machine{s.a, s.b} {
		m.disk.alter(s.r, func(held *stored) { *held = sound[i] })
	}
	s.withControl(10 * time.Second)
	s.requireCaughtUp(s.c)
}

func (s *scene) sourceWithAWrongPack() {
	s.catchUpFromAWrongSource(func(held *stored, position uint64) {
		held.packs = slices.Clone(held.packs)
		wrong := &held.packs[slices.IndexFunc(held.packs, func(p keptPack) bool { return p.position == position })]
		wrong.data = append(slices.Clone(wrong.data), ' ')
	})
	for _, p := range s.copyOn(s.c).packs {
		require.True(s.t, protocol.DescribesPack(p.Pack, p.data))
	}
}

// alteringEntry returns a spoiler that changes a copy of the entry.
func alteringEntry(change func(*pb.Entry)) func(*stored, uint64) {
	return func(held *stored, position uint64) {
		held.entries = slices.Clone(held.entries)
		i := slices.IndexFunc(held.entries, func(e *pb.Entry) bool { return e.Position == position })
		held.entries[i] = held.entries[i].CloneVT()
		change(held.entries[i])
	}
}

func (s *scene) sourceWithAWrongPush() {
	s.catchUpFromAWrongSource(alteringEntry(func(e *pb.Entry) { e.Pushes[0].Push.Pusher = "another" }))
}

func (s *scene) sourceWithAWrongEntry() {
	s.catchUpFromAWrongSource(alteringEntry(func(e *pb.Entry) { e.TimeMs++ }))
}

func (s *scene) spanOnAWrongReference() {
	s.pushInARow(s.leaveCBehind(), 3)
	s.c.disk.everDamaged[s.r.index] = true
	s.c.disk.alter(s.r, func(held *stored) { held.refs[refX], held.damaged = s.objects.add(nil, 1), true })
	s.startWithControl(s.c)
	s.withControl(10 * time.Second)
	s.requireCaughtUp(s.c)
	require.Positive(s.t, s.counts["replicas marked diverged"])
}

func (s *scene) spanWithoutAnObject() {
	tip := s.leaveCBehind()
	s.accepted(s.push(s.g1, pushOf(update(refX, tip, nil))))
	s.wait(time.Second)
	s.startWithControl(s.c)
	s.withControl(5 * time.Second)
	s.c.process.kill()
	s.c.disk.alter(s.r, func(held *stored) { held.prune(&s.objects) })
	s.wait(time.Second)
	s.accepted(s.push(s.g1, pushOf(update(refX, nil, tip))))
	s.startWithControl(s.c)
	s.withControl(10 * time.Second)
	s.requireCaughtUp(s.c)
}

// The store has maintenance wait for a while after each write that says that the replica is far behind.
func TestMaintenanceGivesWayToAReplicaThatReplaysPushes(t *testing.T) {
	s := newScene(t)
	s.create(s.a)
	s.jam(traffic{to: s.c, kind: runs}, traffic{to: s.c, kind: records}, traffic{to: s.c, kind: kind[*pb.Message_Pulled]()})
	s.pushAndDelete(400)
	s.wait(time.Second)
	require.Zero(t, s.counts["writes far behind"], "live pushes hold nothing back")

	s.jams = nil
	s.wait(time.Minute)
	s.requireCaughtUp(s.c)
	require.Zero(t, s.counts["snapshots"])
	require.Positive(t, s.counts["writes far behind"])
}

// A replica votes only once it has taken every push that it missed. Here that takes it longer than a client waits.
func TestASecondFaultStopsNoPushWhileAReplicaCatchesUp(t *testing.T) {
	const clientWaits = 10 * time.Second
	s := newScene(t)
	tip := s.pushInARow(s.leaveCBehind(), 60)
	s.wait(time.Second)
	s.checksHoldBytes, s.runsTake = 16<<20, time.Second // Each missed push is a span, and takes a second.
	s.startWithControl(s.c)
	s.withControl(10 * time.Second)
	require.Less(t, s.copyOn(s.c).position(), s.r.head().Position)
	s.b.process.kill()
	answer := s.pushX(s.g1, tip)
	s.withControl(clientWaits)
	var broken error
	if answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED {
		broken = fmt.Errorf("with two replicas up, a push still waits after %v", clientWaits)
	}

	s.checksHoldBytes, s.runsTake = 0, 0
	s.withControl(clientWaits)
	s.requireCaughtUp(s.c)
	s.accepted(answer)
	knownissue.Expect(t, "hot-second-fault-fails-pushes", "still waits", broken)
}
