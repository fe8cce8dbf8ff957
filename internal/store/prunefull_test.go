package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// missedPrune is a full replica whose main has a large commit. The snapshot has had that forced off and pruned, and has many tags.
type missedPrune struct {
	*node
	disk        *smallDisk
	snapshot    *pb.Snapshot
	kept, large []byte
}

func missAPrune(t *testing.T) missedPrune {
	n, client, disk := onSmallDisk(t, Options{})
	m := missedPrune{node: n, disk: disk, kept: n.ref(demo, main).Bytes()}
	n.pushNoise(demo, client, 512<<10)
	n.foldNow(demo)
	m.large = n.ref(demo, main).Bytes()
	state := n.row(demo).State.CloneVT()
	state.Position, state.Id, state.Meta.PurgedMs = state.Position+9, []byte("later"), state.Meta.PurgedMs+1
	m.snapshot = snapshotOf(t, n.view(demo), state.Position)
	m.snapshot.State, m.snapshot.Refs = state, nil
	for i := range 20_000 {
		m.snapshot.Refs = append(m.snapshot.Refs, &pb.Ref{Name: fmt.Sprintf("refs/tags/%0200d", i), Id: m.kept})
	}
	n.leave(disk, testReserve/2)
	return m
}

func (m missedPrune) holds(id []byte) bool {
	return len(must(m.Holds(demo, m.snapshot.State.Meta.StorageId, pb.ObjectFormat_SHA1, [][]byte{id}))) == 1
}

func TestAPruneReachesAFullReplicaThatMissedManyReferences(t *testing.T) {
	m := missAPrune(t)
	require.ErrorIs(t, m.Install(demo, m.snapshot), replica.ErrMadeRoom)
	require.True(t, m.holds(m.kept))
	require.False(t, m.holds(m.large))
	require.NotErrorIs(t, m.DropPurged(demo, m.snapshot), replica.ErrMadeRoom, "a second repack would free nothing")

	m.restart()
	require.True(t, m.row(demo).Diverged)
	require.ErrorIs(t, m.Verify(demo), git.ErrDamaged, "its own references name what is gone, so it cannot clear itself")
	require.NoError(t, m.QuarantineDamaged(t.Context(), demo))
	require.True(t, m.holds(m.kept))
	m.leave(m.disk, 64<<20)
	require.NoError(t, m.Install(demo, m.snapshot))
	require.False(t, m.row(demo).Diverged)
	require.Len(t, must(m.view(demo).Snapshot()).Refs, len(m.snapshot.Refs))
}

func TestAPruneAheadOfItsSnapshotDestroysOnlyWhatThatWould(t *testing.T) {
	t.Parallel()
	accepted := func(position uint64, push *pb.Push) *pb.Entry {
		return &pb.Entry{Position: position, Pushes: []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}}
	}
	history := func(m missedPrune, prunesLast bool) {
		first, last := &pb.Push{Op: pb.Op_OP_PRUNE}, &pb.Push{Updates: []*pb.Update{{Ref: main, Old: m.large}}}
		if prunesLast {
			first, last = last, first
		}
		m.snapshot.Entries = []*pb.Entry{accepted(m.snapshot.State.Position-1, first), accepted(m.snapshot.State.Position, last)}
	}
	for name, c := range map[string]struct {
		edit     func(missedPrune)
		destroys bool
	}{
		"deleted before the prune": {edit: func(m missedPrune) { history(m, true) }, destroys: true},
		"deleted after the prune":  {edit: func(m missedPrune) { history(m, false) }},
		"no prune":                 {edit: func(m missedPrune) { m.snapshot.State.Meta.PurgedMs-- }},
		"a tip that is not here":   {edit: func(m missedPrune) { m.snapshot.Refs[0].Id = []byte("descends from large.") }},
		"of another history": {edit: func(m missedPrune) {
			m.snapshot.Successor = &pb.Entry{Position: m.row(demo).State.Position + 1, Parent: []byte("another")}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := missAPrune(t)
			m.leave(m.disk, 64<<20) // Lack of room must not be what spares the commit.
			c.edit(m)
			if err := m.DropPurged(demo, m.snapshot); err != nil {
				require.ErrorIs(t, err, replica.ErrMadeRoom)
			}
			require.Equal(t, c.destroys, !m.holds(m.large))
			require.True(t, m.holds(m.kept))
		})
	}
}

func TestAReplicaThatHasPrunedAheadNeedsNoRoomToSetItselfAside(t *testing.T) {
	m := missAPrune(t)
	require.ErrorIs(t, m.Install(demo, m.snapshot), replica.ErrMadeRoom)
	m.snapshot.Refs = m.snapshot.Refs[:1]
	m.leave(m.disk, testReserve*3/8) // A copy that is set aside must leave half.
	require.NoError(t, m.Install(demo, m.snapshot))
}

func TestRowsThatWillNotAllFitLeaveTheRoomToThePrune(t *testing.T) {
	m := missAPrune(t)
	page := []*pb.Consumed{{Ref: main, Commit: m.kept, Old: m.kept, New: m.kept}}
	m.snapshot.State.Consumed = &pb.Tally{Count: 1_000_000}
	require.ErrorIs(t, m.AddConsumed(demo, m.snapshot, 0, page, true), ErrFull)
	m.snapshot.State.Consumed.Count = 1
	require.NoError(t, m.AddConsumed(demo, m.snapshot, 0, page, true))
}
