package pack_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

// chainOf stores versions of a file, each a delta to the one before with that many edits, and returns their ids.
func chainOf(t *testing.T, store *gittest.Store, size, versions, edits int) (ids []git.ID) {
	random, content := rand.New(rand.NewPCG(uint64(size), uint64(edits))), make([]byte, size)
	for i := range content {
		content[i] = byte(random.Uint32())
	}
	ids = append(ids, store.Add(git.Object{Kind: git.Blob, Data: content}))
	for version := range versions {
		var d pack.DeltaBuilder
		for range edits {
			d.Copy(random.IntN(len(content)-size/edits+1), size/edits)
			d.Insert([]byte{byte(version), byte(version >> 8), byte(random.Uint32())})
		}
		delta, next := d.Delta(len(content)), make([]byte, d.Len())
		require.NoError(t, pack.Patch(next, content, delta))
		id := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: next})
		packed := git.Packed{Kind: git.Blob, Base: ids[version], Size: uint64(len(delta)), Deflated: pack.Deflate(delta)}
		store.Publish(func(yield func(git.ID, git.Packed) bool) { yield(id, packed) })
		ids, content = append(ids, id), next
	}
	return ids
}

// readBackwards reads each object, the last first, and returns the work that this took.
func readBackwards(t *testing.T, store *gittest.Store, ids []git.ID) (work int) {
	store.Meter = func(bytes uint64) error {
		work += int(bytes)
		return nil
	}
	for i := range ids {
		object, err := store.Read(ids[len(ids)-1-i])
		require.NoError(t, err)
		require.Equal(t, ids[len(ids)-1-i], gittest.Hash(git.SHA1, object))
	}
	return work
}

func TestLargeObjectsAreRightHoweverTheirDeltasCutThemUp(t *testing.T) {
	t.Parallel()
	for _, edits := range []int{1, 3, 40, 300, 5000} {
		store := gittest.NewStore(t, git.SHA1)
		store.Cache = nil
		readBackwards(t, store, chainOf(t, store, 200<<10, 20, edits))
	}
}

func TestReadingAChainOfDeltasDoesNotCostTheSquareOfItsLength(t *testing.T) {
	t.Parallel()
	const large = pack.MaxHeapBytes + 1<<20
	store := gittest.NewStore(t, git.SHA1)
	ids := chainOf(t, store, large, 12, 2)
	require.Less(t, readBackwards(t, store, ids[12:]), 3*large)

	const small, versions = 4 << 10, 2000
	store = gittest.NewStore(t, git.SHA1)
	require.Less(t, readBackwards(t, store, chainOf(t, store, small, versions, 2)), 50*versions*small)
}
