package pack

import (
	"bytes"
	"io"
	"testing"

	"github.com/klauspost/compress/zlib"
	"github.com/stretchr/testify/require"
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
