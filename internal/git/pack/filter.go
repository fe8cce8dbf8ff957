package pack

import (
	"encoding/binary"
	"math/bits"
)

const (
	// filterIDsPerWord lets about one absent id in a hundred through.
	filterIDsPerWord = 5
	// maxFilteredObjects bounds the memory of a File's filter.
	maxFilteredObjects = 1 << 23
	// maxAwaitedObjects bounds the pause in which a search makes the filter. A larger one is made in the background.
	maxAwaitedObjects = 1 << 18
	// A File's filter is made once searches in vain have cost about as much: one for this many objects.
	objectsPerMiss = 128
)

// Filter is a Bloom filter of ids. Each new object is looked for in every
// pack, and a search of an index costs system calls. Its bytes are part of the stored format.
type Filter []byte

// NewFilter returns an empty filter for that many ids.
func NewFilter(ids int) Filter { return make(Filter, FilterBytes(ids)) }

// FilterBytes returns the length of a filter for that many ids.
func FilterBytes(ids int) int { return 8 * (ids/filterIDsPerWord + 1) }

// spot returns an id's word and its bits there. An id is a hash already.
func (f Filter) spot(id []byte) (word []byte, mask uint64) {
	at, _ := bits.Mul64(binary.BigEndian.Uint64(id), uint64(len(f)/8))
	return f[8*at:], 1<<(id[8]%64) | 1<<(id[9]%64) | 1<<(id[10]%64) | 1<<(id[11]%64)
}

// Add adds an id.
func (f Filter) Add(id []byte) {
	word, mask := f.spot(id)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

// MayHave reports false only for an id that was not added.
func (f Filter) MayHave(id []byte) bool {
	if len(id) == 0 {
		return false
	}
	word, mask := f.spot(id)
	return binary.LittleEndian.Uint64(word)&mask == mask
}
