package refs

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/wal"
)

func requireTables(t *testing.T, tables *Tables, want map[string]*pb.Ref) {
	all, err := tables.Refs.All()
	require.NoError(t, err)
	require.Len(t, all, len(want))
	wantTags, tags := map[[2]git.ID]int{}, map[[2]git.ID]int{}
	for _, ref := range all {
		require.True(t, want[ref.Name].EqualVT(ref), ref.Name)
		if ref.Peeled != nil && strings.HasPrefix(ref.Name, tagPrefix) {
			wantTags[[2]git.ID{git.IDOf(ref.Id), git.IDOf(ref.Peeled)}]++
		}
	}
	require.NoError(t, tables.AllTags(nil, func(tag, peeled git.ID) { tags[[2]git.ID{tag, peeled}]++ }))
	require.Equal(t, wantTags, tags)
}

func TestUpdatesInAnyOrderLeaveEarlierTablesAndTheIndexOfTagsRight(t *testing.T) {
	database, err := db.Open(db.Options{FS: vfs.NewMem(), Dir: "db", Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer database.Close()
	random, tables, want := rand.New(rand.NewPCG(1, 2)), NewTables(database, db.ContentsOf(1, "repo")), map[string]*pb.Ref{}
	for range 60 {
		before, wantBefore := tables, maps.Clone(want)
		var updates []*pb.Update
		var tags []*pb.Ref
		for range []int{1, 3, 1500}[random.IntN(3)] {
			ref := &pb.Ref{Name: fmt.Sprint([]string{"refs/heads/", tagPrefix, "refs/other/"}[random.IntN(3)], random.IntN(1200))}
			if value := byte(random.IntN(8)); value > 1 {
				if ref.Id = bytes.Repeat([]byte{value}, 20); value > 3 && !strings.HasPrefix(ref.Name, "refs/heads/") {
					ref.Peeled, tags = bytes.Repeat([]byte{value / 2}, 20), append(tags, ref)
				}
			}
			updates = append(updates, &pb.Update{Ref: ref.Name, Old: want[ref.Name].GetId(), New: ref.Id})
			if want[ref.Name] = ref; ref.Id == nil {
				delete(want, ref.Name)
			}
		}
		batch := database.NewBatch()
		change := tables.Change(batch)
		require.NoError(t, change.SetRefs(updates, tags))
		change.Keep()
		requireTables(t, &tables, want)

		require.NoError(t, database.Apply([][]byte{slices.Clone(batch.Bytes())}, wal.Point{}))
		batch.Close()
		tables.Applied()
		requireTables(t, &tables, want)
		requireTables(t, &before, wantBefore)
	}
	require.NotNil(t, tables.tags.since, "the index has grown large")
}
