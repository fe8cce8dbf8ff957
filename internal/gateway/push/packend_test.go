package push

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway"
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

func TestAPackThatIsGivenUpLeavesNoReaderOnItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, client := io.Pipe()
		defer client.Close()
		send := func(text string) { _, _ = io.WriteString(client, text) }
		go send("PACK")
		pack := untilPackEnd(stream, git.SHA1)
		_, err := io.ReadFull(pack, make([]byte, 4))
		require.NoError(t, err)
		synctest.Wait()
		require.NoError(t, pack.Close())
		go func() {
			send("the rest")
			client.Close()
		}()
		synctest.Wait()
		rest, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "the rest", string(rest))
	})
}

func TestAPushMayClaimAnyLength(t *testing.T) {
	data, err := readSmall(strings.NewReader("PACK"), &gateway.Session{SizeHint: math.MaxInt64})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "PACK", string(data))
}
