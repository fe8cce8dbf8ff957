package pack

import "quorate/internal/base/loop"

const (
	// longBytes is about a millisecond of inflating and hashing.
	longBytes = 512 << 10
	// stepWorkBytes is what an object costs besides its bytes.
	stepWorkBytes = 2 << 10
	// Deflating a byte costs as much as inflating this many.
	deflateCost = 4
)

// Work counts the work of one goroutine on objects, and lets other work go first after each millisecond or so of it.
type Work struct{ bytes uint64 }

// Add counts an object of that size, before the work on it.
func (w *Work) Add(bytes uint64) {
	w.bytes += stepWorkBytes + min(bytes, longBytes)
	if w.bytes > longBytes {
		w.bytes = 0
		loop.Compute()
		loop.GiveWay()
	}
}
