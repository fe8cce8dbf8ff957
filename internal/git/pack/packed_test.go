package pack_test

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

func TestAnOffsetThatLeadsToAnotherEntryIsDamage(t *testing.T) {
	const count = 200 // A smaller index is kept in memory.
	for _, copiedBefore := range []int{0, count} {
		path := written(t, count, func(w *pack.Writer) {
			for n := range count {
				w.Packed(versionID(n), versionOver(n, -1))
			}
		})
		store := gittest.NewStore(t, git.SHA1)
		store.Open(path)
		for n := range copiedBefore { // The file then knows the order of its entries.
			_, err := store.Packed(versionID(n))
			require.NoError(t, err)
		}
		gittest.Misdirect(t, pack.Sibling(path, ".idx"), versionID(1), versionID(2))
		_, err := store.Packed(versionID(1))
		require.ErrorIs(t, err, git.ErrDamaged)
		for name, write := range writers {
			require.ErrorIs(t, write(new(bytes.Buffer), &store.Source, pack.Selection{IDs: []git.ID{versionID(1)}}), git.ErrDamaged, name)
		}
	}
}

func noise(size int) git.Object {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return git.Object{Kind: git.Blob, Data: data}
}

// allocatedBy is for tests that are not parallel.
func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestALargeFileStaysOffTheHeapAsAnEntryAndAsAFormerVersion(t *testing.T) {
	large, small := noise(2*pack.MaxHeapBytes), noise(300<<10)
	largeID, smallID := gittest.Hash(git.SHA1, large), gittest.Hash(git.SHA1, small)
	store := gittest.NewStore(t, git.SHA1)
	file := store.Open(written(t, 1, func(w *pack.Writer) { w.Object(largeID, git.Blob, large.Data) }))
	store.Add(small)
	for name, selection := range map[string]pack.Selection{
		"an entry":         {IDs: []git.ID{largeID}},
		"a former version": {IDs: []git.ID{smallID}, Former: map[git.ID]git.ID{smallID: largeID}, Outside: map[git.ID]bool{largeID: true}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, allocatedBy(func() {
				_, err := pack.Assemble(io.Discard, &store.Source, selection)
				require.NoError(t, err)
			}), pack.MaxHeapBytes/4)
		})
	}
	data, _ := fold(t, &store.Source, []git.ID{largeID})
	require.True(t, bytes.Equal(contentOf(t, file), data))
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(file.Path(), data, 0o600))
	_, err := pack.Complete(&store.Source, []git.ID{largeID}, io.Discard, io.Discard)
	require.ErrorIs(t, err, git.ErrDamaged)
}

func TestVersionsOfALargeFileStayDeltasWhenTheirBaseIsLeftOut(t *testing.T) {
	t.Parallel()
	store, base := gittest.NewStore(t, git.SHA1), noise(pack.MaxHeapBytes+1<<20)
	baseID := store.Add(base)
	var selection pack.Selection
	for _, edit := range []string{"a", "bb", "ccc"} {
		data := slices.Concat([]byte(edit), base.Data, []byte(edit))
		id, delta := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: data}), pack.Diff(base.Data, data, 100)
		store.Publish(maps.All(map[git.ID]git.Packed{id: {Kind: git.Blob, Base: baseID, Size: uint64(len(delta)), Deflated: pack.Deflate(delta)}}))
		selection.IDs = append(selection.IDs, id)
	}
	for name, write := range writers {
		var sent bytes.Buffer
		require.NoError(t, write(&sent, &store.Source, selection))
		require.Less(t, sent.Len(), len(base.Data)*11/10, name)
		reader := gittest.New(t, git.SHA1)
		reader.Receive(sent.Bytes(), false)
		for _, id := range selection.IDs {
			reader.Git("cat-file", "-e", id.String())
		}
	}
}

func TestAChainOfLongDeltasStaysOffTheHeap(t *testing.T) {
	const versions, size = 8, 2 << 20
	var ids []git.ID
	store, all := gittest.NewStore(t, git.SHA1), noise(versions*size).Data
	store.Open(written(t, versions, func(w *pack.Writer) {
		for data := range slices.Chunk(all, size) {
			ids = slices.Insert(ids, 0, gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: data}))
			if len(ids) == 1 {
				w.Object(ids[0], git.Blob, data)
				continue
			}
			var delta pack.DeltaBuilder
			delta.Insert(data)
			w.Delta(ids[0], ids[1], delta.Delta(size))
		}
	}))
	require.Less(t, allocatedBy(func() {
		_, err := pack.Complete(&store.Source, ids, io.Discard, io.Discard)
		require.NoError(t, err)
	}), len(all)/2)
}

func TestVersionsOfALargeFileAreVerifiedOverOneScratchFile(t *testing.T) {
	t.Parallel()
	const versions = 4
	content := make([]byte, pack.MaxHeapBytes+versions)
	for _, lastIsWrong := range []bool{false, true} {
		store, scratch := gittest.NewStore(t, git.SHA1), 0
		store.Scratch.Take = func(bytes uint64) error { scratch += int(bytes); return nil }
		file := store.Open(written(t, versions, func(w *pack.Writer) {
			base := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: content})
			w.Object(base, git.Blob, content)
			for i := 1; i < versions; i++ {
				id := gittest.Hash(git.SHA1, git.Object{Kind: git.Blob, Data: content[i:]})
				if lastIsWrong && i == versions-1 {
					id = versionID(0)
				}
				w.Delta(id, base, pack.Diff(content[i-1:], content[i:], 0))
				base = id
			}
		}))
		if err := store.VerifyAll(idsOf(t, file)); lastIsWrong {
			require.ErrorIs(t, err, git.ErrDamaged)
		} else {
			require.NoError(t, err)
		}
		require.Equal(t, len(content), scratch)
	}
}
