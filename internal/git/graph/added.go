package graph

import (
	"bytes"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"quorate/internal/git"
)

const (
	// The last block grows by stepCommits at a time, until it has blockCommits.
	blockCommits, stepCommits = 32, 8
	sliceHeaderBytes          = 24
)

// slotSeed keeps a pusher from choosing commits that share a slot.
var slotSeed = maphash.MakeSeed()

// added holds the commits that the file lacks, in about as little memory. Each has a place, in the order of their arrival.
// Readers take no lock: a commit is written before count or a slot shows it, and never changes.
type added struct {
	format  git.Format
	idSize  int
	writing sync.Mutex
	count   atomic.Uint32
	tables  atomic.Pointer[addedTables]
}

type addedTables struct {
	// A block has the ids and rows of blockCommits. Unlike one table, blocks are not copied once they are full.
	blocks [][]byte
	last   []byte
	edges  []byte
	// slots is a hash table of places, each plus one.
	slots []atomic.Uint32
}

// newCommit is a commit whose parents have numbers.
type newCommit struct {
	id, tree   git.ID
	generation Generation
	time       int64
	parents    []Commit
}

func (a *added) init(format git.Format) {
	a.format, a.idSize = format, format.Size()
	a.tables.Store(&addedTables{slots: make([]atomic.Uint32, 1)})
}

func (a *added) commitBytes() int { return 2*a.idSize + fieldsBytes }

func (a *added) memoryBytes() int {
	t := a.tables.Load()
	return len(t.blocks)*(blockCommits*a.commitBytes()+sliceHeaderBytes) + len(t.last) + cap(t.edges) + 4*len(t.slots)
}

func (a *added) at(place uint32) []byte {
	t := a.tables.Load()
	block := t.last
	if i := int(place / blockCommits); i < len(t.blocks) {
		block = t.blocks[i]
	}
	return block[int(place%blockCommits)*a.commitBytes():][:a.commitBytes()]
}

func (a *added) id(place uint32) []byte { return a.at(place)[:a.idSize] }
func (a *added) row(place uint32) row   { return a.at(place)[a.idSize:] }

func (a *added) find(id git.ID) (place uint32, found bool) {
	_, held := a.probe(a.tables.Load().slots, id.Bytes())
	return held - 1, held != 0
}

// probe returns the slot that has an id, or else the empty one that would take it, and what the slot held.
func (a *added) probe(slots []atomic.Uint32, id []byte) (slot *atomic.Uint32, held uint32) {
	size := uint64(len(slots))
	for i := maphash.Bytes(slotSeed, id) % size; ; i = (i + 1) % size {
		slot = &slots[i]
		if held = slot.Load(); held == 0 || bytes.Equal(a.id(held-1), id) {
			return slot, held
		}
	}
}

// insert adds a commit, unless another reader of it has.
func (a *added) insert(c newCommit) {
	a.writing.Lock()
	defer a.writing.Unlock()
	if _, found := a.find(c.id); found {
		return
	}
	place := a.count.Load()
	if place%stepCommits == 0 {
		a.grow(place)
	}
	copy(a.id(place), c.id.Bytes())
	t := a.tables.Load()
	if edges := a.row(place).fill(c, t.edges); len(edges) > len(t.edges) {
		a.tables.Store(&addedTables{t.blocks, t.last, edges, t.slots})
	}
	a.count.Add(1)
	a.list(t.slots, place)
}

func (a *added) list(slots []atomic.Uint32, place uint32) {
	slot, _ := a.probe(slots, a.id(place))
	slot.Store(place + 1)
}

// grow makes room for stepCommits more, with a quarter of the slots to spare.
func (a *added) grow(count uint32) {
	t := *a.tables.Load()
	if len(t.last) == blockCommits*a.commitBytes() {
		t.blocks, t.last = append(t.blocks, t.last), nil
	}
	longer := make([]byte, len(t.last)+stepCommits*a.commitBytes())
	copy(longer, t.last)
	t.last = longer
	if room := int(count) + stepCommits; 4*room > 3*len(t.slots) {
		t.slots = make([]atomic.Uint32, room*7/4)
		for place := range count {
			a.list(t.slots, place)
		}
	}
	a.tables.Store(&t)
}
