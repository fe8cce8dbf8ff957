package memory

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChildrenGetNoRoomBesideAHeapThatFillsTheBudget(t *testing.T) {
	defer SetBudget(Budget())
	heap := make([]byte, 256<<20)
	SetBudget(int64(len(heap)))
	runtime.GC()
	require.False(t, MakeRoomForChildren(Budget()/5))
	runtime.KeepAlive(heap)
	require.Eventually(t, func() bool { return MakeRoomForChildren(Budget() / 5) }, time.Minute, 50*time.Millisecond, "the heap is garbage now")
}
