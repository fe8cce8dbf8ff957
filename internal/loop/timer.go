package loop

import (
	"container/heap"
	"math"
	"time"
)

// never is later than any timer.
const never = time.Duration(math.MaxInt64)

// Timer runs a function as a task. Unlike Go's timers, it wakes no thread when it is set, or after it is stopped.
// Its methods are safe for concurrent use. The function may be up to a millisecond late.
type Timer struct {
	fn func()
	at time.Duration
	// place is one more than its index in the heap, or zero if it is not set.
	place int
}

// NewTimer returns a timer that is not set.
func NewTimer(fn func()) *Timer { return &Timer{fn: fn} }

// After runs fn as a task once d has passed.
func After(d time.Duration, fn func()) *Timer {
	t := NewTimer(fn)
	t.Reset(d)
	return t
}

// Reset has the function run once d has passed, and not when it would have.
func (t *Timer) Reset(d time.Duration) {
	start()
	s := &shared
	s.mu.Lock()
	defer s.mu.Unlock()
	t.at = now() + min(d, never/2)
	if t.place == 0 {
		heap.Push(&s.timers, t)
	} else {
		heap.Fix(&s.timers, t.place-1)
	}
	if t.at < s.wakeAt {
		s.interrupt()
	}
}

// Stop reports whether it has kept the function from running.
func (t *Timer) Stop() bool {
	s := &shared
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.place == 0 {
		return false
	}
	heap.Remove(&s.timers, t.place-1)
	return true
}

func (s *scheduler) fireTimers(at time.Duration) {
	for s.timers.next() <= at {
		s.enqueue(s.newTask(heap.Pop(&s.timers).(*Timer).fn), at)
	}
}

// timerHeap implements heap.Interface, whose methods cannot be typed.
type timerHeap []*Timer

func (h timerHeap) next() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].at
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(t any) {
	*h = append(*h, t.(*Timer))
	t.(*Timer).place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.place, (*h)[last], *h = 0, nil, (*h)[:last]
	return t
}
