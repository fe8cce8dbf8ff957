package browse

// A partial clone asks for trees and blobs by id. A reference reaches one exactly if it reaches a commit that adds it to its parents.
// This file keeps the table of those commits, and search.go fills it.

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// key stands for an id in less memory. The seed is secret, so nobody can make an object with the key of another.
type key uint64

var keySeed = maphash.MakeSeed()

func keyOf(id git.ID) key { return key(maphash.Bytes(keySeed, id.Bytes())) }

// holding says that a commit's tree has an object. The key is split so that it needs no padding.
type holding struct {
	high, low uint32
	commit    graph.Commit
}

const (
	holdingBytes = int64(unsafe.Sizeof(holding{}))
	// runHoldings is the length from which runs are not merged, which bounds the time and the memory that one addition takes.
	runHoldings = 1 << 19
)

func (h holding) key() key { return key(h.high)<<32 | key(h.low) }

// contents remembers which commits have which trees and blobs. That follows from ids alone, so it is never out of date,
// and serves every caller whatever is hidden from it. It is safe for concurrent use.
//
// Invariant: with a commit in table.covered, the table has all that the commit adds to its parents.
type contents struct {
	mu    sync.Mutex
	table atomic.Pointer[table]
	// opening and listing each let one request do long work while the others wait for it.
	opening, listing jobs.Mutex
}

// table is the contents at one moment. It does not change.
type table struct {
	// runs are each in the order of their keys.
	runs     [][]holding
	holdings int64
	covered  graph.Set
	// opened has the last few commits whose whole trees have been read, the latest first.
	// Each has added only what the one before lacked, so a lookup may miss their files if that one has been forced away.
	opened []graph.Commit
}

func (k *contents) load() *table { return cmp.Or(k.table.Load(), &table{}) }

func (k *contents) memoryBytes() int64 {
	t := k.load()
	return holdingBytes*t.holdings + 8*int64(cap(t.covered))
}

// has reports whether one of some commits, with a number below end, is known to have an object.
func (t *table) has(sought key, commits graph.Set, end graph.Commit) bool {
	for _, run := range t.runs {
		at, _ := slices.BinarySearchFunc(run, sought, func(h holding, k key) int { return cmp.Compare(h.key(), k) })
		for ; at < len(run) && run[at].key() == sought; at++ {
			if c := run[at].commit; c < end && commits.Has(c) {
				return true
			}
		}
	}
	return false
}

// batch is what has been read, and is not yet in a table.
type batch struct {
	holdings        []holding
	covered, opened []graph.Commit
}

func (b *batch) add(c graph.Commit, keys []key) {
	for _, k := range keys {
		b.holdings = append(b.holdings, holding{uint32(k >> 32), uint32(k), c})
	}
}

// take empties a batch into the table. If that would take it over maxBytes, it starts with an empty one.
func (k *contents) take(b *batch, maxBytes int64) {
	const maxOpened = 64
	if len(b.covered)+len(b.opened) == 0 {
		return
	}
	run := sortedHoldings(b.holdings)
	loop.Lock(&k.mu)
	defer k.mu.Unlock()
	t := *k.load()
	if holdingBytes*(t.holdings+int64(len(run))) > maxBytes {
		t = table{}
	}
	t.holdings += int64(len(run))
	last := len(t.runs)
	for ; last > 0 && len(t.runs[last-1]) <= 2*len(run) && len(t.runs[last-1])+len(run) <= runHoldings; last-- {
		run = mergedHoldings(t.runs[last-1], run)
	}
	t.runs, t.covered = append(t.runs[:last:last], run), slices.Clone(t.covered)
	for _, c := range b.covered {
		t.covered.Add(c)
	}
	t.opened = slices.Concat(b.opened, t.opened[:min(len(t.opened), maxOpened)])
	k.table.Store(&t)
	*b = batch{holdings: b.holdings[:0]}
}

// sortedHoldings returns a sorted copy. Keys are spread evenly, so one pass by their first bits leaves little to sort.
func sortedHoldings(all []holding) []holding {
	width := max(bits.Len(uint(len(all)))-3, 0)
	bucket := func(h holding) uint64 { return uint64(h.high) >> (32 - width) }
	starts, sorted := make([]uint32, 1<<width+1), make([]holding, len(all))
	for _, h := range all {
		starts[bucket(h)]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	for _, h := range all {
		starts[bucket(h)]--
		sorted[starts[bucket(h)]] = h
	}
	for i := 1; i < len(starts); i++ {
		slices.SortFunc(sorted[starts[i-1]:starts[i]], func(a, b holding) int { return cmp.Compare(a.key(), b.key()) })
	}
	return sorted
}

func mergedHoldings(a, b []holding) []holding {
	both := make([]holding, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].key() < a[0].key() {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return append(append(both, a...), b...)
}
