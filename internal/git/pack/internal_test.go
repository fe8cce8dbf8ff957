package pack

import (
	"bytes"
	"hash/adler32"
	"io"
	"testing"

	"github.com/klauspost/compress/zlib"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAdlerAgreesWithTheLibrary(t *testing.T) {
	highest := bytes.Repeat([]byte{0xff}, 3<<20+5)
	require.EqualValues(t, adler32.Checksum(highest), adler(1).update(highest))
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 40, 400).Draw(t, "data")
		cut := rapid.IntRange(0, len(data)).Draw(t, "cut")
		require.EqualValues(t, adler32.Checksum(data), adler(1).update(data[:cut]).update(data[cut:]))
	})
}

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

func BenchmarkAdler(b *testing.B) {
	data := make([]byte, 32<<10)
	for name, sum := range map[string]func(){
		"own":     func() { data[0] = byte(adler(1).update(data)) },
		"library": func() { data[0] = byte(adler32.Checksum(data)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				sum()
			}
		})
	}
}
