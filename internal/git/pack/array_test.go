package pack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/memory"
)

func TestATableIsInAFileOnlyIfNoMemoryCanBeLent(t *testing.T) {
	inFile := func() bool {
		var table Array[int32]
		defer table.Reset()
		require.NoError(t, table.Zeroed(Scratch{Dir: t.TempDir()}, MaxHeapBytes/2))
		return table.file != nil
	}
	require.False(t, inFile())
	var all memory.Loan
	defer all.Close()
	require.NoError(t, all.Take(memory.FullDisk.Bytes()), "the table's loan has ended")
	require.True(t, inFile())
}
