package intake

import (
	"sync"
	"testing"

	"quorate/internal/git/pack"
)

// LimitArraysOnHeap lasts until the end of a test, which must not be parallel.
func LimitArraysOnHeap(t *testing.T, bytes int) {
	before := pack.MaxArrayHeapBytes
	pack.MaxArrayHeapBytes, jobs = bytes, sync.Pool{New: jobs.New}
	t.Cleanup(func() { pack.MaxArrayHeapBytes = before })
}
