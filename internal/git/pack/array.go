package pack

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sync"
	"unsafe"

	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
)

// MaxArrayHeapBytes is the largest array on the heap. Tests lower it.
var MaxArrayHeapBytes = MaxHeapBytes

// Array is a slice that leaves the heap when it grows large: for lent memory or, if there is none, for a scratch
// file. So a push of ten million objects costs a node little memory of its own. T must hold no pointers.
// Its use belongs under a Guard.
type Array[T any] struct {
	// Len may be lowered.
	Len, cap int
	// HeapBytes, unless zero, stands for MaxArrayHeapBytes.
	HeapBytes int
	// The elements are in file, unless that is nil, and otherwise in all, which may be in buffer.
	all    []T
	buffer Buffer
	file   *Spill
	// lines has copies of the file's elements that were used last. Most uses are of one of those.
	lines []line[T]
}

// line caches the element whose index is one less than held. Workers read items while others change them, so it has a lock.
type line[T any] struct {
	sync.Mutex
	held  int
	value [1]T
}

func (a *Array[T]) heapBytes() int { return cmp.Or(a.HeapBytes, MaxArrayHeapBytes) }

func (*Array[T]) bytesFor(count int) int { return count * int(unsafe.Sizeof(*new(T))) }

func (a *Array[T]) bytesOf(elements []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), a.bytesFor(len(elements)))
}

// At returns an element, or a copy of it. So whoever changes it must call Put, before the next At of that element.
func (a *Array[T]) At(i int) *T {
	if a.file != nil {
		return a.load(i)
	}
	return &a.all[i]
}

func (a *Array[T]) load(i int) *T {
	l := &a.lines[i%len(a.lines)]
	l.Lock()
	defer l.Unlock()
	if l.held != i+1 {
		l.held = 0 // The read may fail.
		a.read(l.value[:], i)
		l.held = i + 1
	}
	return new(l.value[0])
}

func (a *Array[T]) store(i int, value T) {
	l := &a.lines[i%len(a.lines)]
	l.Lock()
	defer l.Unlock()
	l.held, l.value[0] = i+1, value
	a.write(l.value[:], i)
}

func (a *Array[T]) read(into []T, from int) []T {
	a.file.Read(a.bytesOf(into), a.bytesFor(from))
	return into
}

// Put keeps the changes to what At has returned.
func (a *Array[T]) Put(i int, changed *T) {
	if a.file != nil {
		a.store(i, *changed)
	}
}

func (a *Array[T]) write(elements []T, from int) { a.file.Write(a.bytesOf(elements), a.bytesFor(from)) }

// Set replaces an element.
func (a *Array[T]) Set(i int, value T) {
	if a.file != nil {
		a.store(i, value)
	} else {
		a.all[i] = value
	}
}

// Push adds an element for which there is room.
func (a *Array[T]) Push(value T) {
	a.Set(a.Len, value)
	a.Len++
}

// Add is Reserve and Push.
func (a *Array[T]) Add(scratch Scratch, value T) error {
	err := a.Reserve(scratch, 1)
	if err == nil {
		a.Push(value)
	}
	return err
}

// Reserve makes room for n more, which is zeros unless the array has been longer. An error leaves the elements as they are.
func (a *Array[T]) Reserve(scratch Scratch, n int) error {
	if a.Len+n <= a.cap {
		return nil
	}
	count := max(a.Len+n, 2*a.cap)
	if a.file != nil {
		err := a.file.Grow(a.bytesFor(count))
		if err == nil {
			a.cap = count
		}
		return err
	}
	larger := Array[T]{Len: a.Len, cap: count, HeapBytes: a.HeapBytes}
	defer func() { larger.Reset() }()
	if err := larger.allocate(scratch); err != nil {
		return err
	}
	if larger.file != nil {
		larger.write(a.all[:a.Len], 0)
	} else {
		copy(larger.all, a.all[:a.Len])
	}
	*a, larger = larger, *a
	return nil
}

func (a *Array[T]) allocate(scratch Scratch) (err error) {
	size := a.bytesFor(a.cap)
	if size <= a.heapBytes() {
		a.all = make([]T, a.cap)
		return nil
	}
	a.buffer, err = Borrow(size)
	if err == nil {
		a.all = unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(a.buffer.Data))), a.cap)
	}
	if !errors.Is(err, memory.ErrLent) {
		return err
	}
	a.file, err = scratch.NewSpill()
	if err != nil {
		return err
	}
	a.lines = make([]line[T], max(1, a.heapBytes()/int(unsafe.Sizeof(line[T]{}))))
	return a.file.Grow(size)
}

// Zeroed makes the array n zeros.
func (a *Array[T]) Zeroed(scratch Scratch, n int) error {
	a.Reset()
	clear(a.all)
	err := a.Reserve(scratch, n)
	if err == nil {
		a.Len = n
	}
	return err
}

// Reset empties the array, and keeps its memory if that is little.
func (a *Array[T]) Reset() {
	a.Len = 0
	if a.cap > MaxReused || a.buffer.Mapped || a.file != nil {
		a.buffer.Free()
		a.file.Free()
		*a = Array[T]{HeapBytes: a.HeapBytes}
	}
}

// MaxReused is the most elements whose memory is worth keeping for another use.
const MaxReused = 1 << 10

// Sorted returns the elements in order, as often as it is asked. It moves them.
func (a *Array[T]) Sorted(compare func(a, b T) int) iter.Seq[T] {
	if a.file == nil {
		loop.Sort(a.all[:a.Len], compare)
		return slices.Values(a.all[:a.Len])
	}
	clear(a.lines)
	var runs []sortedRun[T]
	buffer := make([]T, min(a.Len, max(1, a.heapBytes()/a.bytesFor(1))))
	for from := 0; from < a.Len; from += len(buffer) {
		elements := a.read(buffer[:min(len(buffer), a.Len-from)], from)
		loop.Sort(elements, compare)
		a.write(elements, from)
		runs = append(runs, sortedRun[T]{next: from, end: from + len(elements)})
	}
	return func(yield func(T) bool) { a.merge(slices.Clone(runs), compare, yield) }
}

// sortedRun is a sorted part of an array's file. Ahead has been read, and the rest is from next to before end.
type sortedRun[T any] struct {
	ahead     []T
	next, end int
}

func (a *Array[T]) merge(runs []sortedRun[T], compare func(a, b T) int, yield func(T) bool) {
	const readAhead = 256
	var queue []*sortedRun[T] // By their first elements, the least last.
	enqueue := func(r *sortedRun[T]) {
		if len(r.ahead) == 0 && r.next < r.end {
			r.ahead = a.read(make([]T, min(readAhead, r.end-r.next)), r.next)
			r.next += len(r.ahead)
		}
		if len(r.ahead) > 0 {
			place, _ := slices.BinarySearchFunc(queue, r, func(x, y *sortedRun[T]) int { return compare(y.ahead[0], x.ahead[0]) })
			queue = slices.Insert(queue, place, r)
		}
	}
	for i := range runs {
		enqueue(&runs[i])
	}
	for last := len(queue) - 1; last >= 0 && yield(queue[last].ahead[0]); last = len(queue) - 1 {
		least := queue[last]
		queue, least.ahead = queue[:last], least.ahead[1:]
		enqueue(least)
	}
}
