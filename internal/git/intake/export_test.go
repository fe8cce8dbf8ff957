package intake

import (
	"sync"
	"testing"
)

// LimitArraysOnHeap lasts until the end of a test, which must not be parallel.
func LimitArraysOnHeap(t *testing.T, bytes int) {
	before := maxArrayHeapBytes
	maxArrayHeapBytes, jobs = bytes, sync.Pool{New: jobs.New}
	t.Cleanup(func() { maxArrayHeapBytes = before })
}
