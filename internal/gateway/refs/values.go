package refs

import (
	"encoding/hex"
	"slices"
	"strconv"

	"quorate/internal/base/loop"
)

// idFilter has a bit set for each of some ids. Two sets whose filters share no bit share no id.
type idFilter [16]uint64

func (f *idFilter) add(hexID string) {
	n, _ := strconv.ParseUint(hexID[:3], 16, 16) // This package wrote it.
	f[n/64%uint64(len(f))] |= 1 << (n % 64)
}

func (f *idFilter) meets(other *idFilter) bool {
	for i := range f {
		if f[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// values returns the filter of a chunk's ids, which it makes on first use.
func (n *node) values() *idFilter {
	if f := n.filter.Load(); f != nil {
		return f
	}
	f := &idFilter{}
	for ref := range n.refs(0) {
		f.add(ref.ID)
	}
	n.filter.Store(f)
	return f
}

// PlainlyHasValues is HasValues for a caller that has another way to learn it. In a large view it looks only at HEAD,
// as each id that is no value takes reading one chunk in sixteen.
func (v *View) PlainlyHasValues(ids [][]byte) bool {
	if v.root.size <= maxLoopChunks*chunkBytes {
		return v.HasValues(ids)
	}
	return !slices.ContainsFunc(ids, func(id []byte) bool { return hex.EncodeToString(id) != v.head.ID })
}

// HasValues reports whether each of ids is the value of a reference in the view. It reads few chunks for few ids.
func (v *View) HasValues(ids [][]byte) bool {
	var sought idFilter
	left := map[string]bool{}
	for _, id := range ids {
		if text := hex.EncodeToString(id); text != v.head.ID {
			left[text] = true
			sought.add(text)
		}
	}
	if len(left) > 0 && v.root.size > maxLoopChunks*chunkBytes {
		loop.Compute()
	}
	v.root.chunks("", pastAll, func(chunk *node, _ string) bool {
		if len(left) > 0 && chunk.values().meets(&sought) {
			for ref := range chunk.refs(0) {
				delete(left, ref.ID)
			}
		}
		return len(left) > 0
	})
	return len(left) == 0
}
