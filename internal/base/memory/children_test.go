package memory

import (
	"fmt"
	"runtime"
	"testing"

	"quorate/internal/tools/knownissue"
)

func TestChildrenGetNoRoomBesideAHeapThatFillsTheBudget(t *testing.T) {
	defer SetBudget(Budget())
	heap := make([]byte, 64<<20)
	SetBudget(int64(len(heap)))
	runtime.GC()
	var broken error
	if asked := Budget() / 5; MakeRoomForChildren(asked) {
		broken = fmt.Errorf("they may take %d bytes past the budget", asked)
	}
	knownissue.Expect(t, "git-passes-a-full-budget", "past the budget", broken)
	runtime.KeepAlive(heap)
}
