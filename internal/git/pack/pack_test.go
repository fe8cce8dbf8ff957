package pack_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

// history returns a repository whose pack has chains of deltas.
func history(t testing.TB, format git.Format) *gittest.Repo {
	repo := gittest.New(t, format)
	var text strings.Builder
	for i := range 12 {
		for line := range 20 {
			fmt.Fprintf(&text, "line %d of version %d\n", line*line, i)
		}
		repo.Commit("edit", "dir/file", text.String(), fmt.Sprint("dir/", i), "")
	}
	return repo
}

func requireSound(t *testing.T, source git.Source, ids []git.ID) {
	t.Helper()
	require.NotEmpty(t, ids)
	for _, id := range ids {
		object, err := source.Read(id)
		require.NoError(t, err)
		require.Equal(t, id, gittest.Hash(source.Format(), object))
		kind, err := source.Kind(id)
		require.NoError(t, err)
		require.Equal(t, object.Kind, kind)
	}
}

func idsOf(t testing.TB, file *pack.File) []git.ID {
	ids, err := file.IDs()
	require.NoError(t, err)
	return ids
}

func has(t testing.TB, file *pack.File, id git.ID) bool {
	found, err := file.Has(id)
	require.NoError(t, err)
	return found
}

func contentOf(t testing.TB, file *pack.File) []byte {
	data, err := os.ReadFile(file.Path())
	require.NoError(t, err)
	return data
}

// save writes a pack and its index, and returns the pack's path.
func save(t testing.TB, data, index []byte) string {
	path := filepath.Join(t.TempDir(), "test.pack")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, os.WriteFile(pack.Sibling(path, ".idx"), index, 0o600))
	return path
}

func fold(t testing.TB, source *pack.Source, ids []git.ID) (data, index []byte) {
	var packOut, indexOut bytes.Buffer
	_, err := pack.Complete(source, ids, &packOut, &indexOut)
	require.NoError(t, err)
	return packOut.Bytes(), indexOut.Bytes()
}

func TestEveryObjectOfGitsPackReadsBack(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		store := history(t, format).Store("main")
		for _, cache := range []*pack.Cache{nil, pack.NewCache(64 << 10), pack.NewCache(1 << 20)} {
			store.Cache = cache
			requireSound(t, store, idsOf(t, store.Files[0]))
		}
	})
}

func TestFoldingAnyPartGivesThePackAndIndexThatGitExpects(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		repo := history(t, format)
		store := repo.Store("main")
		all := idsOf(t, store.Files[0])
		for _, ids := range [][]git.ID{all, all[:len(all)/2]} {
			data, index := fold(t, &store.Source, ids)
			path := save(t, data, index)
			repo.Git("index-pack", "-o", path+".git.idx", path)
			want, err := os.ReadFile(path + ".git.idx")
			require.NoError(t, err)
			require.Equal(t, want, index)
			require.Less(t, len(data), 3*len(contentOf(t, store.Files[0]))/2, "deltas are kept")

			folded := gittest.NewStore(t, format)
			folded.Open(path)
			requireSound(t, folded, ids)
		}
	})
}

func TestFoldingBreaksACycleBetweenTwoPlacesOfTheSameObjects(t *testing.T) {
	a, b := gittest.Blob(strings.Repeat("a", 99)), gittest.Blob(strings.Repeat("a", 99)+"b")
	idA, idB := gittest.Hash(git.SHA1, a), gittest.Hash(git.SHA1, b)
	asDelta := func(base git.ID, from, to git.Object) git.Packed {
		delta := pack.Diff(from.Data, to.Data, len(to.Data))
		return git.Packed{Kind: git.Blob, Base: base, Size: uint64(len(delta)), Deflated: pack.Deflate(delta)}
	}
	first, second := gittest.NewStore(t, git.SHA1), gittest.NewStore(t, git.SHA1)
	first.Add(a)
	first.Publish(func(yield func(git.ID, git.Packed) bool) { yield(idB, asDelta(idA, a, b)) })
	data, index := fold(t, &first.Source, []git.ID{idA, idB})
	second.Open(save(t, data, index))
	second.Publish(func(yield func(git.ID, git.Packed) bool) { yield(idA, asDelta(idB, b, a)) })

	data, index = fold(t, &second.Source, []git.ID{idA, idB})
	folded := gittest.NewStore(t, git.SHA1)
	folded.Open(save(t, data, index))
	requireSound(t, folded, []git.ID{idA, idB})
}

func TestTheCacheShowsNoRepositoryTheObjectsOfAnother(t *testing.T) {
	mine, other := gittest.NewStore(t, git.SHA1), gittest.NewStore(t, git.SHA1)
	other.Cache = mine.Cache
	id := mine.Add(gittest.Blob("secret"))
	requireSound(t, mine, []git.ID{id})
	object, err := other.Read(id)
	require.NoError(t, err)
	require.Zero(t, object)
}

func TestAPackCutShortUnderItsReaderIsDamage(t *testing.T) {
	store := history(t, git.SHA1).Store("main")
	ids := idsOf(t, store.Files[0])
	require.NoError(t, os.Chmod(store.Files[0].Path(), 0o600))
	require.NoError(t, os.Truncate(store.Files[0].Path(), 0))
	_, err := store.Read(ids[0])
	require.ErrorIs(t, err, git.ErrDamaged)
	_, err = pack.Open(store.Files[0].Path(), git.SHA1)
	require.ErrorIs(t, err, git.ErrDamaged)
}

func TestAnIndexHoldsOffsetsPastFourGigabytes(t *testing.T) {
	id := gittest.Hash(git.SHA1, gittest.Blob(""))
	var index bytes.Buffer
	require.NoError(t, pack.WriteIndex(&index, git.SHA1, []pack.Place{{ID: id, Offset: 5 << 30, CRC: 7}}, id.Bytes()))
	require.Equal(t, fmt.Sprintf("%d %s (00000007)\n", 5<<30, id), string(gittest.New(t, git.SHA1).Pipe(index.Bytes(), "show-index")))

	path := save(t, pack.AppendHeader(nil, 1), index.Bytes())
	sparse, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = sparse.WriteAt(slices.Concat(pack.AppendEntry(nil, git.Blob, git.ID{}, 0), pack.Deflate(nil), id.Bytes()), 5<<30)
	require.NoError(t, err)
	require.NoError(t, sparse.Close())
	store := gittest.NewStore(t, git.SHA1)
	store.Open(path)
	requireSound(t, store, []git.ID{id})
}

func TestGitAppliesDeltasWithLongCopiesAndInserts(t *testing.T) {
	base := gittest.Blob(strings.Repeat("0123456789abcdef", 1<<13))
	target := gittest.Blob(string(base.Data[:1<<16]) + strings.Repeat("new", 200) + string(base.Data))
	id := gittest.Hash(git.SHA1, target)
	repo := gittest.New(t, git.SHA1)
	repo.Pipe(gittest.WritePack(git.SHA1, 2, func(w *pack.Writer) {
		w.Object(gittest.Hash(git.SHA1, base), base.Kind, base.Data)
		w.Delta(id, gittest.Hash(git.SHA1, base), pack.Diff(base.Data, target.Data, len(target.Data)))
	}), "index-pack", "--stdin")
	require.Equal(t, string(target.Data), repo.Git("cat-file", "blob", id.String()))
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte("the base"), []byte("the new base"))
	f.Add([]byte{}, []byte("from nothing"))
	f.Add([]byte("abcd"), []byte{4, 3, 0x91, 1, 2, 1, 'x'})
	f.Fuzz(func(t *testing.T, base, other []byte) {
		if size, err := pack.DeltaSize(other); err == nil && size < 1<<20 {
			_ = pack.Patch(make([]byte, size), base, other) // Must not panic.
		}
		if len(other) > 0 {
			out := make([]byte, len(other))
			require.NoError(t, pack.Patch(out, base, pack.Diff(base, other, len(other))))
			require.Equal(t, other, out)
		}
	})
}

func TestDiffFindsWhatLiesBetweenManyEdits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base := make([]byte, 20_000)
		_, _ = rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}).Read(base)
		target, edits := slices.Clone(base), rapid.IntRange(1, 20).Draw(t, "edits")
		for range edits {
			at := rapid.IntRange(0, len(target)-50).Draw(t, "at")
			target = slices.Replace(target, at, at+rapid.IntRange(0, 50).Draw(t, "cut"), rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "new")...)
		}
		delta, out := pack.Diff(base, target, 100*edits), make([]byte, len(target))
		require.NotNil(t, delta)
		require.NoError(t, pack.Patch(out, base, delta))
		require.Equal(t, target, out)
		require.Nil(t, pack.Diff(base, append(target, make([]byte, 1000)...), 900))
	})
}

// Any pack and index give objects or ErrDamaged, and neither panic nor hang.
func FuzzFile(f *testing.F) {
	store := history(f, git.SHA1).Store("main~9")
	index, err := os.ReadFile(pack.Sibling(store.Files[0].Path(), ".idx"))
	require.NoError(f, err)
	f.Add(contentOf(f, store.Files[0]), index)
	f.Fuzz(func(t *testing.T, data, index []byte) {
		file, err := pack.Open(save(t, data, index), git.SHA1)
		if err == nil {
			defer file.Close()
			source := &pack.Source{Files: []*pack.File{file}, MaxBytes: 1 << 20}
			var ids []git.ID
			if ids, err = file.IDs(); err == nil {
				for _, id := range ids {
					_, _ = source.Read(id)
				}
				slices.SortFunc(ids, git.ID.Compare)
				_, err = pack.Assemble(io.Discard, source, pack.Selection{IDs: slices.Compact(ids)})
			}
		}
		if err != nil && !errors.Is(err, git.ErrLarge) {
			require.ErrorIs(t, err, git.ErrDamaged)
		}
	})
}

func TestAPackOftenSearchedInVainStillShowsAllItHas(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		file := history(t, format).Store("main").Files[0]
		for n := range idsOf(t, file) {
			require.False(t, has(t, file, gittest.Hash(format, gittest.Blob(fmt.Sprint("absent ", n)))))
		}
		require.False(t, has(t, file, git.ID{}))
		for _, id := range idsOf(t, file) {
			require.True(t, has(t, file, id))
		}
	})
}

func TestAnIndexFindsIdsHoweverTheyAreSpread(t *testing.T) {
	for name, sharedBytes := range map[string]int{"evenly": 0, "in one bucket": 1, "in a crowd": 12} {
		t.Run(name, func(t *testing.T) {
			random := rand.NewChaCha8([32]byte{})
			newID := func() git.ID {
				raw := make([]byte, git.SHA1.Size())
				_, _ = random.Read(raw[sharedBytes:])
				return git.IDOf(raw)
			}
			var data, index bytes.Buffer
			ids := make([]git.ID, 30_000)
			w := pack.NewWriter(&data, git.SHA1, len(ids))
			for i := range ids {
				ids[i] = newID()
				w.Object(ids[i], git.Blob, fmt.Append(nil, i))
			}
			_, err := w.Close()
			require.NoError(t, errors.Join(err, w.WriteIndex(&index)))
			store := gittest.NewStore(t, git.SHA1)
			file := store.Open(save(t, data.Bytes(), index.Bytes()))
			require.Equal(t, ids, idsOf(t, file))
			for i, id := range ids {
				packed, err := store.Packed(id) // The first ones are inflated to find their ends.
				require.NoError(t, err)
				require.Equal(t, pack.Deflate(fmt.Append(nil, i)), packed.Deflated)
				require.False(t, has(t, file, newID()))
			}
		})
	}
}

// A push stores an object whole once its chain is long, so it must hear of the part that is in a pack.
func TestALoadCountsTheDeltasInAPack(t *testing.T) {
	var data, index bytes.Buffer
	w, text := pack.NewWriter(&data, git.SHA1, 5), "first"
	id := gittest.Hash(git.SHA1, gittest.Blob(text))
	w.Object(id, git.Blob, []byte(text))
	for range 4 {
		next := gittest.Hash(git.SHA1, gittest.Blob(text+"more"))
		w.Delta(next, id, pack.Diff([]byte(text), []byte(text+"more"), 10))
		id, text = next, text+"more"
	}
	_, err := w.Close()
	require.NoError(t, errors.Join(err, w.WriteIndex(&index)))
	store := gittest.NewStore(t, git.SHA1)
	store.Open(save(t, data.Bytes(), index.Bytes()))
	for range 2 { // The second comes from the cache.
		object, err := store.Load(id)
		require.NoError(t, err)
		require.EqualValues(t, 4, object.Depth)
	}
}
