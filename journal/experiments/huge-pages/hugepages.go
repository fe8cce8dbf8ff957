//go:build ignore

package process

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapRange is addresses that the heap has mapped. Advice on them outlasts the release of their pages.
type heapRange struct{ start, end uintptr }

func hugePagesOnRequest() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return strings.Contains(string(mode), "[madvise]") && !strings.Contains(os.Getenv("GODEBUG"), "disablethp=1")
}

// reserveHeap has the heap map that many bytes, without touching them. Many
// systems give huge pages only where asked, and the runtime does not ask. With
// them a busy process spends less time on finding its own memory.
func reserveHeap(bytes uint64) heapRange {
	if !hugePagesOnRequest() {
		return heapRange{}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.FreeOSMemory()
	// In pieces, as the runtime clears all of one if any part was used before.
	pieces := make([]*[4 << 20]byte, bytes/(4<<20))
	r := heapRange{start: math.MaxInt}
	for i := range pieces {
		pieces[i] = new([4 << 20]byte)
		at := uintptr(unsafe.Pointer(pieces[i]))
		r = heapRange{min(r.start, at), max(r.end, at+uintptr(len(pieces[i])))}
	}
	runtime.KeepAlive(pieces)
	page := uintptr(os.Getpagesize())
	if r.start -= r.start % page; uint64(r.end-r.start) > 2*bytes {
		return heapRange{} // It is not one stretch.
	}
	return r
}

// useHugePages is turned off for an idle process, or the kernel would fill in the pages that it gives back.
func (r heapRange) useHugePages(on bool) {
	advice := unix.MADV_NOHUGEPAGE
	if on {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, uintptr(advice)) // Only advice.
}
