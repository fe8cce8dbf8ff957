package pack

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpillThatHasFailedOnceFailsEveryUse(t *testing.T) {
	spill, err := Scratch{Dir: t.TempDir()}.NewSpill()
	require.NoError(t, err)
	defer spill.Free()
	require.NoError(t, spill.Grow(8))
	read := func(offset int) (err error) {
		defer Guard(debug.SetPanicOnFault(true), &err)
		spill.Read(make([]byte, 8), offset)
		return nil
	}
	require.NoError(t, read(0))
	require.ErrorIs(t, read(1<<20), ErrScratch)
	require.ErrorIs(t, read(0), ErrScratch)
}
