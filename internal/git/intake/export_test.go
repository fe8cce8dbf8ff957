package intake

import (
	"sync"
	"testing"

	"quorate/internal/git/pack"
)

// LimitArraysOnHeap lasts until the end of a test, which must not be parallel.
func LimitArraysOnHeap(t *testing.T, bytes int) {
	before := pack.MaxArrayHeapBytes
	pack.MaxArrayHeapBytes, idleJobs = bytes, sync.Pool{New: idleJobs.New}
	t.Cleanup(func() { pack.MaxArrayHeapBytes = before })
}

// Passed reports whether the Scan stands for a pack of that size.
func (s *Scan) Passed(size int) bool { return s.standsFor(s.job.format, s.rules, size) }
