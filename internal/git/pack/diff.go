package pack

import (
	"encoding/binary"
	"math/bits"

	"quorate/internal/git"
)

// blockBytes is the shortest run that is looked for in a base, as in Git.
const blockBytes = 16

// Diff returns a delta that makes target, which is not empty, from base, or nil
// if that takes over maxNew new bytes. For one edit it only compares the two ends.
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
	count := (to - from) / blockBytes
	if count <= 0 {
		return nil
	}
	blocks := make(blockIndex, 2<<bits.Len(uint(count)))
	for i := count - 1; i >= 0; i-- { // Of equal blocks the first is kept, from which the longest run starts.
		at := from + i*blockBytes
		blocks[blocks.slot(base[at:])] = uint32(at)
	}
	return blocks
}

func (b blockIndex) slot(data []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(binary.LittleEndian.Uint64(data)*odd, 31) ^ binary.LittleEndian.Uint64(data[8:])) * odd
	return hash >> 32 & uint64(len(b)-1)
}
