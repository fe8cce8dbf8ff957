package memory

import (
	"sync/atomic"
	"time"
)

const (
	// A Brake looks at the heap once in brakeStepBytes. Then it waits for at most maxBrakeWait, so that its stream always gets on.
	brakeStepBytes = 64 << 10
	maxBrakeWait   = 250 * time.Millisecond
	// lookGap is how long one look at the heap serves all brakes.
	lookGap = 2 * time.Millisecond
)

// Brake holds back a stream whose bytes all become garbage, while the process is over the collector's limit.
//
// The runtime makes those who allocate help to collect, but stops once collecting takes half of the processors' time. A hundred
// such streams then add hundreds of megabytes a second, for as long as the collection is kept from its processor.
//
// It is for one goroutine, which may block. The zero Brake is ready.
type Brake struct{ bytes int }

// Add counts so many bytes of garbage, and may wait.
func (b *Brake) Add(bytes int) {
	if b.bytes += bytes; b.bytes < brakeStepBytes {
		return
	}
	b.bytes = 0
	for began := time.Now(); isOverLimit() && time.Since(began) < maxBrakeWait; {
		time.Sleep(lookGap)
	}
}

var lastLook struct {
	at   atomic.Pointer[time.Time]
	over atomic.Bool
}

func isOverLimit() bool {
	if at := lastLook.at.Load(); (at == nil || time.Since(*at) >= lookGap) && lastLook.at.CompareAndSwap(at, new(time.Now())) {
		lastLook.over.Store(outsideHeap()+total("/memory/classes/heap/objects:bytes") > total("/gc/gomemlimit:bytes"))
	}
	return lastLook.over.Load()
}
