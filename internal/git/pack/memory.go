package pack

import (
	"fmt"
	"iter"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/git"
)

// MaxHeapBytes is the largest buffer that Scratch.Alloc takes from the heap.
const MaxHeapBytes = 16 << 20

// Buffer is bytes on the heap or in a mapped file.
type Buffer struct {
	Data   []byte
	Mapped bool
}

// Free ends the use of the bytes.
func (b *Buffer) Free() {
	if b.Mapped {
		_ = unix.Munmap(b.Data) // Fails only for what was never mapped.
	}
	*b = Buffer{}
}

// Shed keeps the pages of a mapped file that have been read from counting as
// the process's memory, until stop is called, which must be before Free.
func (b *Buffer) Shed() (stop func()) {
	const period = 50 * time.Millisecond
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(period); ; {
			select {
			case <-done:
				return
			case <-tick:
				_ = unix.Madvise(b.Data, unix.MADV_DONTNEED) // Only advice.
			}
		}
	}()
	return func() { done <- struct{}{} }
}

// Pieces cuts data up for routines in assembly. One call on gigabytes would
// hold up the garbage collector, and with it every goroutine.
func Pieces(data []byte) iter.Seq[[]byte] { return slices.Chunk(data, 1<<20) }

// Map maps a file for reading.
func Map(path string) (Buffer, error) {
	file, err := os.Open(path)
	if err != nil {
		return Buffer{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return Buffer{}, err
	}
	return mapFile(file, int(info.Size()), unix.PROT_READ)
}

func mapFile(file *os.File, size, access int) (Buffer, error) {
	data, err := unix.Mmap(int(file.Fd()), 0, size, access, unix.MAP_SHARED)
	if err != nil {
		return Buffer{}, &os.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	return Buffer{Data: data, Mapped: true}, nil
}

// Guard turns a mapped page that cannot be read into an error, where it would
// end the process. Use it as: defer Guard(debug.SetPanicOnFault(true), &err).
func Guard(before bool, err *error) {
	debug.SetPanicOnFault(before)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = fmt.Errorf("%w: a mapped file cannot be read", git.ErrDamaged)
	default:
		panic(cause)
	}
}

// Scratch is a folder for nameless files, which hold what is too large for
// memory: the kernel can write their pages out. Empty is the system's folder.
type Scratch string

// Alloc returns size zero bytes.
func (s Scratch) Alloc(size int) (Buffer, error) {
	if size <= MaxHeapBytes {
		return Buffer{Data: make([]byte, size)}, nil
	}
	return s.Spill(size)
}

// Spill is Alloc that never uses the heap.
func (s Scratch) Spill(size int) (Buffer, error) {
	file, err := os.CreateTemp(string(s), "scratch-")
	if err != nil {
		return Buffer{}, err
	}
	defer file.Close()
	// Writing every block now makes a full disk an error here, not a fault later.
	err = os.Remove(file.Name())
	zeros := make([]byte, min(size, 256<<10))
	for left := size; left > 0 && err == nil; left -= len(zeros) {
		_, err = file.Write(zeros[:min(left, len(zeros))])
	}
	if err != nil {
		return Buffer{}, err
	}
	return mapFile(file, size, unix.PROT_READ|unix.PROT_WRITE)
}
