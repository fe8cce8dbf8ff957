package admission

import (
	"slices"
	"sync"
	"time"
)

const (
	// A window ends once it has lasted minWindow and has minSamples, or has lasted maxWindow.
	minWindow, maxWindow = 50 * time.Millisecond, time.Second
	minSamples           = 8
	// maxSamples of a window are kept, the latest.
	maxSamples = 256
	// batchSamples are gathered for each look at whether calm has changed.
	batchSamples = 15
	// calmRiseTime is about how long calm takes to double on a machine that has become slower.
	calmRiseTime = time.Minute
	// jitter is added to both sides of the comparison, so that the waking of a thread is not taken for a queue.
	jitter = 500 * time.Microsecond
)

// Load compares the time that live work takes with the time that it takes when
// this machine is calm. The difference is time spent queueing, wherever the queue is.
//
// It reads no clock, so the protocol's roles may use it. It is safe for
// concurrent use, and its zero value is calm.
type Load struct {
	mu   sync.Mutex
	calm [Read + 1]baseline
	// slowdowns is the samples of the open window, of which there have been count.
	slowdowns []float64
	count     int
	opened    time.Time
	last      reading
	// heldAt is when a Limit last kept work back. Calm does not rise meanwhile,
	// or the queue that the limit allows would come to count as calm, and grow.
	heldAt time.Time
}

// reading is a finished window.
type reading struct {
	number uint64
	// slowdown is the median of the samples, or 0 if there were none.
	slowdown float64
}

// baseline is how long one class of work takes when calm.
type baseline struct {
	// calm is 0 until the first sample. It follows each batch's median: quickly down, and slowly up.
	calm    time.Duration
	batch   []time.Duration
	updated time.Time
}

// Observe takes in how long a piece of live work took. Report work whose cost varies little, and only if it succeeded.
func (l *Load) Observe(now time.Time, class Class, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	b := &l.calm[class]
	b.add(now, took+jitter, now.Sub(l.heldAt) > maxWindow)
	slowdown := float64(took+jitter) / float64(b.calm)
	if l.count < maxSamples {
		l.slowdowns = append(l.slowdowns, slowdown)
	} else {
		l.slowdowns[l.count%maxSamples] = slowdown
	}
	l.count++
}

func (b *baseline) add(now time.Time, took time.Duration, mayRise bool) {
	b.batch = append(b.batch, took)
	if b.updated.IsZero() {
		b.calm = median(b.batch)
	}
	if len(b.batch) < batchSamples {
		return
	}
	recent := median(b.batch)
	b.batch = b.batch[:0]
	switch {
	case recent < b.calm:
		b.calm -= (b.calm - recent) / 4
	case mayRise:
		elapsed := min(now.Sub(b.updated), calmRiseTime/16)
		b.calm += time.Duration(float64(min(recent-b.calm, b.calm)) * float64(elapsed) / float64(calmRiseTime))
	}
	b.updated = now
}

func median[T time.Duration | float64](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (l *Load) advance(now time.Time) {
	age := now.Sub(l.opened)
	if age < maxWindow && (age < minWindow || l.count < minSamples) {
		return
	}
	l.last = reading{number: l.last.number + 1}
	if l.count > 0 && age < 2*maxWindow {
		l.last.slowdown = median(l.slowdowns)
	}
	l.slowdowns, l.count, l.opened = l.slowdowns[:0], 0, now
}

func (l *Load) read(now time.Time) reading {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(now)
	return l.last
}

// Slowdown returns how many times longer live work has lately taken than when calm. It is at least 1.
func (l *Load) Slowdown(now time.Time) float64 { return max(1, l.read(now).slowdown) }

// calmTime returns how long the slower class of live work takes when calm.
func (l *Load) calmTime() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.calm[Push].calm, l.calm[Read].calm)
}

// usual returns how long the slower class of live work takes at present, or 0 if none has been observed.
func (l *Load) usual() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Duration(float64(max(l.calm[Push].calm, l.calm[Read].calm)) * max(1, l.last.slowdown))
}

func (l *Load) noteHeld(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heldAt = now
}

// acceptAsCalm is for a delay that holding work back did not cure, such as that of a longer route.
func (l *Load) acceptAsCalm() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.calm {
		l.calm[i].calm = time.Duration(float64(l.calm[i].calm) * max(1, l.last.slowdown))
	}
}
