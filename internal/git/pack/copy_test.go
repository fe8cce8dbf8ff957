package pack_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

func TestACopyVerifiesOnlyIfGitWouldTakeIt(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		const ample = 1 << 30
		repo := history(t, format)
		source := repo.Store("main")
		for _, sent := range [][]byte{repo.Pack("main"), repo.Pack("main", "^main~2")} {
			require.NoError(t, source.VerifyCopy(bytes.NewReader(sent), ample))
			require.ErrorIs(t, source.VerifyCopy(bytes.NewReader(sent), uint64(len(sent))), git.ErrLarge)
			require.Error(t, source.VerifyCopy(bytes.NewReader(sent[:len(sent)-format.Size()-1]), ample))
		}
		sent := repo.Pack("main", "^main~2")
		for bit := 8 * pack.HeaderBytes; bit < 8*(len(sent)-format.Size()); bit++ {
			damaged := slices.Clone(sent[:len(sent)-format.Size()])
			damaged[bit/8] ^= 1 << (bit % 8)
			sum := format.Checksum()
			sum.Write(damaged)
			if damaged = sum.Sum(damaged); source.VerifyCopy(bytes.NewReader(damaged), ample) == nil { // A stream has some bits that mean nothing.
				repo.Pipe(damaged, "index-pack", "--stdin", "--fix-thin", "--strict")
			}
		}
	})
}

func TestACopyOfADeltaOverAnotherBaseOfTheSameSizeDoesNotVerify(t *testing.T) {
	source := gittest.NewStore(t, git.SHA1)
	right, wrong, result := source.Add(gittest.Blob("right")), source.Add(gittest.Blob("wrong")), source.Add(gittest.Blob("right!"))
	var delta pack.DeltaBuilder
	delta.Copy(0, 5)
	delta.Insert([]byte("!"))
	verify := func(base git.ID) error {
		return source.VerifyCopy(bytes.NewReader(gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { w.Delta(result, base, delta.Delta(5)) })), 1<<20)
	}
	require.NoError(t, verify(right))
	require.Error(t, verify(wrong))
}
