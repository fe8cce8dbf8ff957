package pack

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/git"
)

const (
	// stretchBytes of a mapping are read in at a time.
	stretchBytes = 64 << 10
	// residence is how long pages that were just used are trusted to stay in memory.
	residence = 5 * time.Second
)

// Mapping is a file that is mapped for reading, such as a large pack while it is checked.
//
// A goroutine that waits in a page fault cannot be stopped, so the next garbage
// collection would make every goroutine wait for the disk. One that waits in a
// system call holds up nobody. So call Need before touching any of Data.
type Mapping struct {
	Buffer
	// readIn has, for each stretch, one more than the period in which it was last read in.
	readIn []atomic.Uint32
}

var (
	// period counts residences. It stands still, and costs no timer, while no mapping is read.
	period        atomic.Uint32
	periodRunning atomic.Bool
	// populate waits for pages in a system call. Tests replace it.
	populate = populatePages
)

// Map maps a file.
func Map(path string) (*Mapping, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffer, err := mapFile(file, int(info.Size()))
	return &Mapping{buffer, make([]atomic.Uint32, (info.Size()+stretchBytes-1)/stretchBytes)}, err
}

// Free unmaps the file. M may be nil.
func (m *Mapping) Free() {
	if m != nil {
		m.Buffer.Free()
	}
}

// Need returns part, a slice of Data, once it is in memory. Like any use of
// Data it belongs under a Guard. A nil Mapping stands for bytes on the heap.
func (m *Mapping) Need(part []byte) []byte {
	if m == nil || len(part) == 0 {
		return part
	}
	from := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(m.Data)))
	for i, now := from/stretchBytes, period.Load()+1; i*stretchBytes < from+uintptr(len(part)); i++ {
		if m.readIn[i].Load() != now {
			m.read(int(i), now)
		}
	}
	return part
}

// NeedStream is Need for the zlib stream that begins rest, and inflates to size bytes. It returns rest.
func (m *Mapping) NeedStream(rest []byte, size uint64) []byte {
	m.Need(rest[:min(uint64(len(rest)), size+size/8+128)]) // No sane encoder writes more.
	return rest
}

// NeedEnds is Need for the header and the trailer of data, which it returns.
func (m *Mapping) NeedEnds(data []byte) []byte {
	n := min(len(data), 2<<10)
	m.Need(data[:n])
	m.Need(data[len(data)-n:])
	return data
}

// Entry is ParseEntry for data that is the start of Data.
func (m *Mapping) Entry(data []byte, offset int, format git.Format) (Entry, error) {
	if offset >= 0 && offset < len(data) {
		m.Need(data[offset:min(len(data), offset+maxEntryHeaderBytes)])
	}
	return ParseEntry(data, offset, format)
}

func (m *Mapping) read(stretch int, now uint32) {
	pages := m.Data[stretch*stretchBytes:]
	// After any other error, such as an old kernel's, faults bring the pages.
	if err := populate(pages[:min(len(pages), stretchBytes)]); errors.Is(err, unix.EFAULT) {
		panic(unreadable{})
	}
	m.readIn[stretch].Store(now)
	if periodRunning.CompareAndSwap(false, true) {
		time.AfterFunc(residence, func() {
			periodRunning.Store(false)
			period.Add(1)
		})
	}
}

// unreadable is to a Guard what the runtime's panic for a fault is.
type unreadable struct{}

func (unreadable) Addr() uintptr { return 0 }

// Shed keeps the pages that have been read from counting as the process's
// memory, until stop is called, which must be before Free. They stay in the kernel's cache.
func (m *Mapping) Shed() (stop func()) { return shed(m.Data, 50*time.Millisecond) }

func shed(mapped []byte, gap time.Duration) (stop func()) {
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(gap); ; {
			select {
			case <-done:
				return
			case <-tick:
				_ = unix.Madvise(mapped, unix.MADV_DONTNEED) // Only advice.
			}
		}
	}()
	return func() { done <- struct{}{} }
}
