package fanout

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func endless() io.Reader { return rand.NewChaCha8([32]byte{}) }

func TestEachReaderGetsAllThatCameBeforeTheSourceEnded(t *testing.T) {
	for _, size := range []int64{0, 1, chunkBytes, 3*maxChunks*chunkBytes + 7} {
		want, _ := io.ReadAll(io.LimitReader(endless(), size))
		for _, end := range []error{io.EOF, io.ErrUnexpectedEOF} {
			var written, read bytes.Buffer
			err := Copy(t.Context(), io.MultiReader(iotest.HalfReader(bytes.NewReader(want)), iotest.ErrReader(end)),
				To(&written),
				func(r io.Reader) error { return To(&read)(iotest.HalfReader(r)) },
				func(io.Reader) error { return nil },
			)
			require.Equal(t, errors.Is(end, io.EOF), err == nil, err)
			require.True(t, bytes.Equal(want, written.Bytes()) && bytes.Equal(want, read.Bytes()))
		}
	}
}

func TestAReadersFailureEndsTheCopyAndComesBeforeTheSources(t *testing.T) {
	failure := errors.New("the disk is full")
	fail := func(io.Reader) error { return failure }
	require.ErrorIs(t, Copy(t.Context(), endless(), To(io.Discard), fail), failure)
	require.ErrorIs(t, Copy(t.Context(), iotest.ErrReader(io.ErrUnexpectedEOF), fail), failure)
}

func TestTheCopyEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, Copy(ctx, endless(), To(io.Discard)), context.Canceled)
}
