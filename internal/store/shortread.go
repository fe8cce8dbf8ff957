package store

import (
	"quorate/internal/base/memory"
	"quorate/internal/git"
)

const (
	// A short read needs no reservation for objects of up to unreservedBytes, which is about what its stack and buffers take anyway.
	unreservedBytes = 512 << 10
	// copiesHeld is how many objects of one size a read holds at once: a base, what a delta makes of it, and a former version.
	copiesHeld = 3
)

// shortRead is a fetch that no job admits. Hundreds may run at once, and each may meet a tree or a file of megabytes.
// So it reserves memory for those, and leaves the fetch to a job if there is none.
type shortRead struct {
	seenThrough
	reservedBytes int64
}

// reserve is a pack.Source's Meter.
func (r *shortRead) reserve(objectBytes uint64) error {
	more := copiesHeld*int64(objectBytes) - r.reservedBytes
	if objectBytes <= unreservedBytes || more <= 0 {
		return nil
	}
	if r.s.shortReadBytes.Add(more) > memory.ShortReads.Bytes() {
		r.s.shortReadBytes.Add(-more)
		return git.ErrLarge
	}
	r.reservedBytes += more
	return nil
}

func (r *shortRead) release() {
	if r.reservedBytes > 0 {
		r.s.shortReadBytes.Add(-r.reservedBytes)
	}
}
