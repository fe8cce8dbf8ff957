package process

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// advised returns how many of the process's bytes have a flag in smaps.
func advised(t *testing.T, flag string) (bytes uint64) {
	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var kilobytes uint64
	for line := range strings.Lines(string(maps)) {
		_, _ = fmt.Sscanf(line, "Size: %d", &kilobytes) // Other lines leave it alone.
		if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " "+flag) {
			bytes += kilobytes << 10
		}
	}
	return bytes
}

func TestTheReservedHeapTakesAdviceAndNoMemory(t *testing.T) {
	if !hugePagesOnRequest() {
		t.Skip("this system does not give huge pages on request")
	}
	const size = 128 << 20
	heap := reserveHeap(size)
	require.Less(t, total("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes"), uint64(size/8))
	before := advised(t, "hg")
	heap.useHugePages(true)
	require.GreaterOrEqual(t, advised(t, "hg"), before+size)
	heap.useHugePages(false)
	require.Equal(t, before, advised(t, "hg"))
}
