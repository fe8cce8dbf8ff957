package pack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"

	"quorate/internal/git"
)

const (
	// blockBytes is the shortest run that is looked for in a base, as in Git.
	blockBytes = 16
	// maxBlocks bounds the memory of a search. The blocks of a longer base are spaced out, so only longer runs are found in it.
	maxBlocks = MaxHeapBytes / blockBytes
)

// loadBase loads a stored object as the base for a new delta, which is to make an object of that kind and size.
// Its result has no kind if that would cost more than the delta can save, or if there is no room for it.
func (s *Source) loadBase(id git.ID, kind git.Kind, size uint64) (Loaded, error) {
	if size > MaxDeltaBytes {
		return Loaded{}, nil
	}
	limited, worthwhile := *s, min(max(MaxHeapBytes, 2*size), MaxDeltaBytes)
	limited.MaxBytes = min(cmp.Or(s.MaxBytes, worthwhile), worthwhile)
	base, err := limited.Load(id)
	switch {
	case errors.Is(err, git.ErrLarge) && limited.MaxBytes != s.MaxBytes, errors.Is(err, ErrScratch):
		return Loaded{}, nil
	case err == nil && base.Kind != kind:
		base.Free()
		return Loaded{}, git.Absent(id)
	}
	return base, err
}

// newDelta returns a delta that is worth its while, or nil.
func newDelta(base, object Loaded) []byte {
	if base.Kind == git.None || len(object.Data) == 0 {
		return nil
	}
	return Diff(base.Data, object.Data, min(len(object.Data)/maxNewShare, MaxHeapBytes))
}

// Diff returns a delta that makes target, which is not empty, from base, or nil
// if that takes over maxNew new bytes, or too much memory. For one edit it only compares the two ends.
func Diff(base, target []byte, maxNew int) []byte {
	head, tail := git.Common(base, target)
	blocks := indexBlocks(base, head, len(base)-tail)
	rest := target[head : len(target)-tail]
	var d DeltaBuilder
	d.Copy(0, head)
	for at := 0; blocks != nil && at+blockBytes <= len(rest) && at-blockBytes <= maxNew; {
		from := int(blocks[blocks.slot(rest[at:])])
		if [blockBytes]byte(base[from:]) != [blockBytes]byte(rest[at:]) {
			at++
			continue
		}
		for at > 0 && from > 0 && base[from-1] == rest[at-1] {
			at, from = at-1, from-1
		}
		size := git.CommonPrefix(base[from:], rest[at:])
		d.Insert(rest[:at])
		d.Copy(from, size)
		maxNew, rest, at = maxNew-at, rest[at+size:], 0
		if len(d.ops) > 2*MaxHeapBytes {
			return nil
		}
	}
	if len(rest) > maxNew {
		return nil
	}
	d.Insert(rest)
	d.Copy(len(base)-tail, tail)
	return d.Delta(len(base))
}

// blockIndex is a hash table of offsets in a base. A slot may hold another block's offset, or zero.
type blockIndex []uint32

// indexBlocks returns nil if there is no whole block between the offsets.
func indexBlocks(base []byte, from, to int) blockIndex {
	count := min((to-from)/blockBytes, maxBlocks)
	if count <= 0 {
		return nil
	}
	blocks, gap := make(blockIndex, 2<<bits.Len(uint(count))), max(blockBytes, (to-from)/maxBlocks)
	for i := count - 1; i >= 0; i-- { // Of equal blocks the first is kept, from which the longest run starts.
		at := from + i*gap
		blocks[blocks.slot(base[at:])] = uint32(at)
	}
	return blocks
}

func (b blockIndex) slot(data []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(binary.LittleEndian.Uint64(data)*odd, 31) ^ binary.LittleEndian.Uint64(data[8:])) * odd
	return hash >> 32 & uint64(len(b)-1)
}
