//go:build ignore

package pack

import (
	"encoding/binary"
	"math/bits"

	"quorate/internal/git"
)

const (
	// filterIDsPerWord lets about one absent id in a hundred through.
	filterIDsPerWord = 5
	// maxFilteredObjects bounds a filter's memory, and the pause in which it is made.
	maxFilteredObjects = 1 << 20
	// A filter is made once searches in vain have cost about as much: one for this many objects.
	objectsPerMiss = 32
)

// filter is a Bloom filter of a pack's ids. Each new object is looked for in
// every pack, and a search of an index misses the processor's cache at each step.
type filter []uint64

// spot returns an id's word and its bits there. An id is a hash already.
func (f filter) spot(id []byte) (word *uint64, mask uint64) {
	at, _ := bits.Mul64(binary.BigEndian.Uint64(id), uint64(len(f)))
	return &f[at], 1<<(id[8]%64) | 1<<(id[9]%64) | 1<<(id[10]%64) | 1<<(id[11]%64)
}

func newFilter(x *index) filter {
	f := make(filter, x.count/filterIDsPerWord+1)
	for i := range x.count {
		word, mask := f.spot(x.id(i))
		*word |= mask
	}
	return f
}

// FilterBytes returns the most memory that a File of that many objects takes for its filter.
func FilterBytes(objects uint64) int {
	if objects > maxFilteredObjects {
		return 0
	}
	return 8 * int(objects/filterIDsPerWord)
}

// find returns an object's offset.
func (f *File) find(id git.ID) (offset int, found bool) {
	known := f.filter.Load()
	if raw := id.Bytes(); known != nil && len(raw) > 0 {
		if word, mask := known.spot(raw); *word&mask != mask {
			return 0, false
		}
	}
	offset, found = f.index.find(id)
	if count := f.index.count; !found && known == nil && count <= maxFilteredObjects && int(f.misses.Add(1)) == count/objectsPerMiss+1 {
		f.filter.Store(new(newFilter(&f.index)))
	}
	return offset, found
}
