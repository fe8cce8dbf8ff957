package intake_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/fanout"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// The sizes lie on both sides of the pieces in which blobs go to other cores. Half are text, and some are bases of deltas.
func TestAScanFindsTheIdsThatGitFinds(t *testing.T) {
	t.Parallel()
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		random, repo := rand.NewChaCha8([32]byte{1}), gittest.New(t, format)
		var files []string
		for i, size := range []int{0, 1, 128<<10 - 128, 256 << 10, 256<<10 + 1, 512 << 10, 1500 << 10, 3, 40 << 10, 90 << 10, 200 << 10} {
			noise := make([]byte, size)
			_, _ = random.Read(noise)
			files = append(files, fmt.Sprint("noise", i), string(noise), fmt.Sprint("text", i), fmt.Sprintf("%x", noise[:size/2]))
			if i%3 == 0 {
				files = append(files, fmt.Sprint("edited", i), string(noise)+"more")
			}
		}
		repo.Commit("add", files...)
		data, s := repo.Pack("main"), newServer(t, gittest.NewStore(t, format))
		path, passed, err := s.stageScanned(newest(), data)
		require.NoError(t, err)
		require.True(t, passed)
		theirs := s.save(data)
		_, err = repo.Try(nil, "index-pack", theirs)
		require.NoError(t, err)
		require.Equal(t, s.read(pack.Sibling(theirs, ".idx")), s.read(pack.Sibling(path, ".idx")))
	})
}

func TestAScanCountsOnlyUnderItsOwnRules(t *testing.T) {
	s, data := emptyServer(t), gittest.Pack(git.SHA1, gittest.Blob("too large by the later rules"))
	scan := intake.NewScan(git.SHA1, pack.Scratch{}, newest())
	defer scan.Free()
	require.NoError(t, fanout.Copy(t.Context(), bytes.NewReader(data), scan.Readers(t.Context())...))
	require.True(t, scan.Passed(len(data)))
	require.ErrorContains(t, s.StageScanned(t.Context(), &pb.Rules{MaxObjectBytes: 5}, s.save(data), scan), "max_object_bytes")
}

func TestAScanDoesNotPassAPackThatIsCutShortOrHasAWrongChecksum(t *testing.T) {
	s, data := emptyServer(t), gittest.Pack(git.SHA1, gittest.Blob("one"), gittest.Blob("two"))
	for length := range data {
		for _, damaged := range [][]byte{data[:length], append(append(data[:length:length], ^data[length]), data[length+1:]...)} {
			_, passed, err := s.stageScanned(nil, damaged)
			require.False(t, passed)
			require.Equal(t, "INVALID", verdict(err))
		}
	}
}
