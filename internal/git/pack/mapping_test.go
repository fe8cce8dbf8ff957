package pack

import (
	"bytes"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeObjectIsNeverWrittenThroughAMapping(t *testing.T) {
	base := bytes.Repeat([]byte("large\n"), MaxHeapBytes/5)
	target := append([]byte("new\n"), base...)
	scratch := Scratch{Dir: t.TempDir()}
	inflated, err := scratch.Inflate(uint64(len(base)), Deflate(base))
	require.NoError(t, err)
	defer inflated.Free()
	patched, err := scratch.Patch(inflated.Data, Diff(base, target, 10))
	require.NoError(t, err)
	defer patched.Free()
	require.True(t, bytes.Equal(target, patched.Data))
	require.Error(t, func() (err error) {
		defer Guard(debug.SetPanicOnFault(true), &err)
		patched.Data[0]++
		return nil
	}())

	_, err = scratch.Patch(target, Diff(base, target, 10))
	require.ErrorIs(t, err, errDelta)
	_, err = Scratch{Dir: scratch.Dir + "/absent"}.Patch(base, Diff(base, target, 10))
	require.ErrorIs(t, err, ErrScratch)
}
