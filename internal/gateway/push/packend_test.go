package push

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAPackEndsThoughItsStreamDoesNotAndItsChecksumIsWrong(t *testing.T) {
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		repo := gittest.New(t, format)
		for i := range 3 {
			repo.Commit("one", "file", strings.Repeat("a line that stays\n", 5000)+fmt.Sprint(i))
		}
		for _, deltas := range []string{"--delta-base-offset", "--no-delta-base-offset"} {
			pack := repo.Pipe([]byte("main\n"), "pack-objects", "--quiet", "--revs", "--stdout", deltas)
			pack[len(pack)-1] ^= 1
			for _, pace := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
				open := io.MultiReader(pace(bytes.NewReader(pack)), iotest.ErrReader(errors.New("would block")))
				got, err := io.ReadAll(untilPackEnd(open, format))
				require.NoError(t, err)
				require.Equal(t, pack, got)
			}
			_, err := io.ReadAll(untilPackEnd(bytes.NewReader(pack[:len(pack)-1]), format))
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	}
}
