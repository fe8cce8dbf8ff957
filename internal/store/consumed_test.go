package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/refs"
)

// rowsFrom returns rows of commits that are named by their numbers. Every third was left out.
func rowsFrom(first, count int) (rows []*pb.Consumed) {
	for n := first; n < first+count; n++ {
		rows = append(rows, &pb.Consumed{Ref: main, Commit: fmt.Append(nil, n), Date: int64(n), LeftOut: n%3 == 0})
	}
	return rows
}

func (n *node) consume(rows []*pb.Consumed) proposal {
	return n.propose(demo, &pb.Push{}, &pb.Outcome{Consumed: rows}, nil)
}

func (n *node) requireRows(v *View, want []*pb.Consumed) {
	n.t.Helper()
	require.NoError(n.t, v.verifyConsumed())
	var listed, leftOut []*pb.Consumed
	require.NoError(n.t, v.ConsumedFrom(0, func(row *pb.Consumed) bool {
		listed = append(listed, row)
		return true
	}))
	equal := func(a, b []*pb.Consumed) bool { return (&pb.Outcome{Consumed: a}).EqualVT(&pb.Outcome{Consumed: b}) }
	require.True(n.t, equal(want, listed))
	for i, row := range want {
		require.True(n.t, equal(want[i:i+1], must(v.Consumed(main, row.Commit))), row)
		require.Empty(n.t, must(v.Consumed("refs/heads/other", row.Commit)))
		if row.LeftOut {
			leftOut = append([]*pb.Consumed{row}, leftOut...)
		}
	}
	for _, limit := range []int{2, len(want)} {
		require.True(n.t, equal(leftOut[:min(limit, len(leftOut))], must(v.LeftOut(main, limit))))
	}
}

func TestAChainFindsItsRowsThoughTheyAreLookedUpAhead(t *testing.T) {
	n, _ := started(t, Options{})
	rows := rowsFrom(0, 300)
	n.consume(rows[:100]).commit()
	n.restart()
	n.consume(rows[100:200]).commit()
	var chain []*pb.Push
	for _, row := range rows {
		chain = append(chain, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{{Ref: main, New: row.Commit}}})
	}
	v := n.view(demo)
	v.Expect(chain, make([][]byte, len(chain)))
	last := v.finder.unmarked[string(v.consumedKeys().Commit(main, rows[299].Commit))]
	require.Eventually(t, last.Load, time.Minute, time.Millisecond)
	for i, row := range rows {
		require.Equal(t, i < 200, len(must(v.Consumed(main, row.Commit))) == 1, i)
	}
}

func TestAViewHasExactlyTheRowsThatItsStateCounts(t *testing.T) {
	n, _ := started(t, Options{})
	rows := rowsFrom(0, 4000)
	n.consume(rows[:3500]).commit()
	require.NoError(t, n.Sync())
	earlier := n.view(demo)
	n.consume(rows[3500:]).commit()
	n.requireRows(n.view(demo), rows)
	require.NoError(t, n.Sync())
	n.requireRows(earlier, rows[:3500])
	require.Empty(t, must(earlier.Consumed(main, rows[3500].Commit)))
	n.restart()
	n.requireRows(n.view(demo), rows)
}

func TestRowsOfASnapshotThatWasNeverInstalledLeaveNoTrace(t *testing.T) {
	n, _ := started(t, Options{})
	own, others := rowsFrom(0, 20), rowsFrom(100, 20)
	n.consume(own[:10]).commit()
	snapshot := &pb.Snapshot{State: n.row(demo).State}
	require.NoError(t, n.AddConsumed(demo, snapshot, 0, others, false))
	require.Len(t, snapshot.Consumed, 10)
	n.requireRows(n.view(demo), own[:10])
	n.consume(own[10:]).commit()
	require.NoError(t, n.Sync())
	n.requireRows(n.view(demo), own)
	require.Empty(t, must(n.view(demo).Consumed(main, others[15].Commit)))
}

func TestAnotherStorageIDStartsWithNoRows(t *testing.T) {
	n, _ := started(t, Options{})
	n.consume(rowsFrom(0, 10)).commit()
	require.NoError(t, n.Sync())
	earlier := n.view(demo)
	n.alter(demo, func(m *pb.Meta) { m.Generation, m.StorageId = 2, 2 })
	n.consume(rowsFrom(100, 5)).commit()
	n.requireRows(n.view(demo), rowsFrom(100, 5))
	require.NoError(t, n.Sync())
	require.ErrorIs(t, earlier.verifyConsumed(), refs.ErrReplaced)
	require.NoError(t, n.db.Scan(earlier.consumedKeys(), func(key, _ []byte) error { return fmt.Errorf("%x is left", key) }))
}

func TestDroppedRowsLeaveNoTrace(t *testing.T) {
	n, _ := started(t, Options{})
	own, others := rowsFrom(0, 20), slices.Concat(rowsFrom(5, 4), rowsFrom(100, 8))
	n.consume(own[:10]).commit()
	require.NoError(t, n.Sync())
	earlier := n.view(demo)
	n.consume(own[10:]).commit()
	n.propose(demo, &pb.Push{Replace: &pb.Replace{DropsRows: true}}, &pb.Outcome{Consumed: others[:6]}, nil).commit()
	n.consume(others[6:]).commit()
	check := func() {
		n.requireRows(n.view(demo), others)
		for _, row := range slices.Concat(own[:5], own[9:]) {
			require.Empty(t, must(n.view(demo).Consumed(main, row.Commit)))
		}
	}
	check()
	require.NoError(t, n.Sync())
	require.ErrorIs(t, earlier.verifyConsumed(), refs.ErrReplaced)
	n.restart()
	check()
}

func TestARowThatDiffersFromItsDigestIsDamage(t *testing.T) {
	n, _ := started(t, Options{})
	p := n.consume(rowsFrom(0, 10))
	require.True(t, protocol.IsSealed(p.state))
	p.entry.Pushes[0].Outcome.Consumed[5].LeftOut = true
	p.commit()
	require.ErrorIs(t, n.Verify(demo), git.ErrDamaged)
	require.ErrorIs(t, n.view(demo).Verify(t.Context()), git.ErrDamaged)
}
