package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/store/db"
)

func TestTheChangeLogSaysWhereARepositoryStood(t *testing.T) {
	n, client := started(t, Options{})
	n.grow(demo, client, 3)
	require.NoError(t, n.Sync())
	page := must(n.Changes(t.Context(), 0, 100))
	require.Len(t, page.Changes, int(n.row(demo).State.Position))
	for i, change := range page.Changes {
		require.EqualValues(t, []uint64{uint64(i), uint64(i + 1)}, []uint64{change.From, change.To})
		require.Equal(t, change.To, must(n.PositionAt(demo, change.Sequence)))
	}
	require.Zero(t, must(n.PositionAt(demo, 0)))

	// A number is not used twice, even if the change that had it is gone.
	require.NoError(t, n.trimChanges(time.Now().Add(time.Hour)))
	n.restart()
	n.grow(demo, client, 1)
	require.NoError(t, n.Sync())
	later := must(n.Changes(t.Context(), 0, 100))
	require.Equal(t, page.Last, later.Trimmed)
	require.Len(t, later.Changes, 1)
	require.Greater(t, later.Last, page.Last)
}

func TestAChangeWaitsForThoseWithLowerNumbers(t *testing.T) {
	n, client := started(t, Options{})
	require.NoError(t, n.Sync())
	seen := must(n.Changes(t.Context(), 0, 100)).Last
	slow := n.changes.begin()
	n.grow(demo, client, 1)
	require.NoError(t, n.Sync())
	require.Empty(t, must(n.Changes(t.Context(), seen, 100)).Changes)
	n.changes.end(slow)
	require.Len(t, must(n.Changes(t.Context(), seen, 100)).Changes, 1)
}

func TestAnOldDiskUsesNoNumberThatAReaderHasSeen(t *testing.T) {
	n, client := started(t, Options{})
	before := n.changes.last
	n.grow(demo, client, 3)
	require.NoError(t, n.Sync())
	seen := must(n.Changes(t.Context(), before, 100))

	// The disk forgets those changes, as a copy from before them would have.
	require.NoError(t, n.write(durably, func(b db.Batch) error {
		for _, change := range seen.Changes {
			b.Delete(db.ChangeKey(change.Sequence))
			b.Delete(db.RepoChangeKey(change.Repo, change.Sequence))
		}
		return nil
	}))
	n.restart()
	n.grow(demo, client, 1)
	require.NoError(t, n.Sync())
	require.Len(t, must(n.Changes(t.Context(), seen.Last, 100)).Changes, 1)
}
