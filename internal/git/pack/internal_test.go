package pack

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/klauspost/compress/zlib"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// Replicas of different versions must take and refuse the same streams.
func TestInflateTakesWhatTheZlibReaderTakes(t *testing.T) {
	for _, size := range []int{0, 30, 2 * storeBelowBytes} {
		sound := append(Deflate(bytes.Repeat([]byte("ab"), size/2)), "next"...)
		for at := range sound {
			for flip := range 256 {
				stream := bytes.Clone(sound)
				if stream[at] ^= byte(flip); flip == 255 {
					stream = sound[:at]
				}
				var want []byte
				in := bytes.NewReader(stream)
				z, wantErr := zlib.NewReader(in)
				if wantErr == nil {
					want, wantErr = io.ReadAll(z)
				}
				got := make([]byte, size)
				length, err := Inflate(got, stream)
				if wantErr != nil || len(want) != size {
					require.Error(t, err)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, want, got)
				require.Equal(t, len(stream)-in.Len(), length)
			}
		}
	}
}

type bytesReader struct{ *bytes.Reader }

func (r bytesReader) Size() (int64, error) { return r.Reader.Size(), nil }

func TestALargeIndexGetsAFilterInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idOf := func(i int) git.ID {
			sum := sha256.Sum256(strconv.AppendInt(nil, int64(i), 10))
			return git.IDOf(sum[:])
		}
		places := make([]Place, maxAwaitedObjects+1)
		for i := range places {
			places[i].ID = idOf(i)
		}
		var index bytes.Buffer
		require.NoError(t, WriteIndex(&index, git.SHA256, places, make([]byte, sha256.Size)))
		file := NewFile("large.pack", git.SHA256, nil, bytesReader{bytes.NewReader(index.Bytes())})
		for i := range len(places)/objectsPerMiss + 1 {
			found, err := file.Has(idOf(-1 - i))
			require.NoError(t, err)
			require.False(t, found)
		}
		synctest.Wait()
		filter := file.filter.Load()
		require.NotNil(t, filter)
		require.False(t, slices.ContainsFunc(places, func(p Place) bool { return !filter.MayHave(p.ID.Bytes()) }))
	})
}
