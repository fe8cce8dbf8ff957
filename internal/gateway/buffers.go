package gateway

import (
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
)

// BodyWindow is how much of a request's body a client of HTTP/2 may send ahead of its reading. That waits in the gateway's memory,
// whereas with HTTP/1 it waits in the kernel's. It is Go's default of 1 MiB, unless the budget is under 2 GiB.
func BodyWindow() int64 { return min(memory.Budget()/2048, 1<<20) }

// TakeWindow adds to a request's reservation what its transport may hold of its body.
func TakeWindow(held *admission.Reservation, r *http.Request) error {
	switch {
	case r.ProtoMajor != 2 || r.ContentLength == 0:
		return nil
	case r.ContentLength < 0:
		return held.Take(BodyWindow())
	}
	return held.Take(min(r.ContentLength, BodyWindow()))
}

// leastBufferBytes is a part of SessionBytes.
const leastBufferBytes = 8 << 10

var largeBuffers = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(memory.Buffers.Bytes()) })

// LongBuffer returns a buffer for sending a long answer, which a slow client may keep for hours.
// A large one only saves system calls, so whoever finds none left makes do with a small one.
func LongBuffer() (buffer []byte, release func()) {
	if !largeBuffers().TryAcquire(WriteBytes) {
		return make([]byte, leastBufferBytes), func() {}
	}
	whole := WriteBuffers.Get().(*[WriteBytes]byte)
	return whole[:], func() {
		WriteBuffers.Put(whole)
		largeBuffers().Release(WriteBytes)
	}
}
