package pack

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
	"quorate/internal/memory"
)

func TestATableIsMappedFromTheDiskOnlyIfNoMemoryCanBeLent(t *testing.T) {
	scratch := Scratch{Dir: t.TempDir()}
	onDisk := func() bool {
		table, err := scratch.Spill(2 * MaxHeapBytes)
		require.NoError(t, err)
		defer table.Free()
		table.Data[len(table.Data)-1]++
		maps, err := os.ReadFile("/proc/self/maps")
		require.NoError(t, err)
		return bytes.Contains(maps, []byte(scratch.Dir))
	}
	require.False(t, onDisk())
	var all memory.Loan
	defer all.Close()
	require.NoError(t, all.Take(memory.FullDisk.Bytes()), "the table's loan has ended")
	var broken error
	if onDisk() {
		broken = errors.New("a table is written through a mapped file")
	}
	knownissue.Expect(t, "huge-check-pauses-with-disk", "mapped file", broken)
}
