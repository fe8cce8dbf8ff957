// Package allocations counts what some packages allocate. It tells by each allocation's stack, so
// neither a test's own work nor a library's goroutines count, and a busy machine changes nothing.
package allocations

import (
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// racePercent is what the race detector adds. It packs no small objects together, and has pools drop what they are given.
const racePercent = 18

// Count is what has been allocated.
type Count struct {
	Objects, Bytes int64
	// Kept is the bytes that are still in use, and KeptObjects the objects.
	Kept, KeptObjects int64
}

// Meter counts the allocations of the packages whose paths start with some prefixes, and of all that they call but a test's stand-ins.
// It sets the process's rate of profiling, so no other test may run meanwhile.
type Meter struct {
	prefixes []string
	counted  map[[32]uintptr]bool
}

// In returns a Meter. The prefixes are within quorate/internal.
func In(prefixes ...string) *Meter { return &Meter{prefixes, map[[32]uintptr]bool{}} }

// Of returns what is allocated during one call.
func (m *Meter) Of(do func()) Count {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	before := m.total()
	do()
	after := m.total()
	return Count{after.Objects - before.Objects, after.Bytes - before.Bytes, after.Kept - before.Kept, after.KeptObjects - before.KeptObjects}
}

// Least returns the objects that the cheapest of many calls allocates. So it leaves out empty pools, and maps that grow.
func (m *Meter) Least(do func()) int64 {
	const calls = 40
	least := int64(math.MaxInt64)
	for range calls {
		least = min(least, m.Of(do).Objects)
	}
	return least
}

// AtMost fails a test unless the cheapest call allocates something, and no more than most objects.
func (m *Meter) AtMost(t testing.TB, most int64, name string, do func()) {
	t.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		most += most * racePercent / 100
	}
	least := m.Least(do)
	t.Logf("%s: %d allocations", name, least)
	if least == 0 || least > most {
		t.Errorf("%s takes %d allocations, and should take from 1 to %d", name, least, most)
	}
}

func (m *Meter) total() (sum Count) {
	runtime.GC() // The profile is as of the last collection.
	var records []runtime.MemProfileRecord
	n, whole := runtime.MemProfile(nil, true)
	for ; !whole; n, whole = runtime.MemProfile(records, true) {
		records = make([]runtime.MemProfileRecord, n+100)
	}
	for _, record := range records[:n] {
		counted, known := m.counted[record.Stack0]
		if !known {
			counted = m.counts(record.Stack())
			m.counted[record.Stack0] = counted
		}
		if counted {
			sum.Objects, sum.Bytes = sum.Objects+record.AllocObjects, sum.Bytes+record.AllocBytes
			sum.Kept, sum.KeptObjects = sum.Kept+record.InUseBytes(), sum.KeptObjects+record.InUseObjects()
		}
	}
	return sum
}

// counts reports whether one of the packages is nearer to an allocation than any test or tool is.
func (m *Meter) counts(stack []uintptr) bool {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		name, ours := strings.CutPrefix(frame.Function, "quorate/internal/")
		switch {
		case !ours:
		case strings.HasPrefix(name, "tools/") || strings.HasSuffix(frame.File, "_test.go"):
			return false
		case slices.ContainsFunc(m.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }):
			return true
		}
	}
	return false
}
