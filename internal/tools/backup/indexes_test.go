package backup

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAKeptIndexIsUsedOnlyIfItIsWholeAndOfThatPack(t *testing.T) {
	source, cache, noise := gittest.New(t, git.SHA1), indexCache(t.TempDir()), make([]byte, minIndexedBytes)
	_, _ = rand.Read(noise)
	tip := source.Commit("large", "file", string(noise))
	data := source.Pack(tip.String())
	takeIn := func() {
		t.Helper()
		require.NoError(t, withScratch(git.SHA1, noBranch, func(scratch local) error {
			_, err := cache.takeIn(t.Context(), scratch, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
			require.NoError(t, err)
			_, err = scratch.Output(t.Context(), nil, "rev-list", "--objects", tip.String())
			return err
		}))
	}
	takeIn()
	kept, err := filepath.Glob(filepath.Join(string(cache), "*"))
	require.NoError(t, err)
	require.Len(t, kept, 1)
	first, err := os.Stat(kept[0])
	require.NoError(t, err)
	takeIn()
	second, err := os.Stat(kept[0])
	require.NoError(t, err)
	require.True(t, os.SameFile(first, second), "the pack was indexed again")

	sound, err := os.ReadFile(kept[0])
	require.NoError(t, err)
	flipped := bytes.Clone(sound)
	flipped[len(flipped)-50]++
	ofAnother := bytes.Clone(sound[:len(sound)-git.SHA1.Size()])
	ofAnother[len(ofAnother)-1]++
	sum := git.SHA1.Checksum()
	sum.Write(ofAnother)
	for _, wrong := range [][]byte{flipped, sound[:10], sum.Sum(ofAnother)} {
		require.NoError(t, os.WriteFile(kept[0], wrong, 0o600))
		takeIn()
		mended, err := os.ReadFile(kept[0])
		require.NoError(t, err)
		require.Equal(t, sound, mended)
	}
}
