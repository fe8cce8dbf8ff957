//go:build !purego

package inflate

import "math/bits"

// An entry says what a code stands for. From the lowest bit up it has:
//
//	the bits that the code takes with its extra ones (8), those of the code alone (6), flags (2), a value (15), and isLiteral (1)
const (
	// isEnd marks the end of a block. It always comes with isRare, which alone marks a code that is too long for the table, or is invalid.
	isEnd     = 1 << 14
	isRare    = 1 << 15
	isLiteral = 1 << 31
)

// The sizes of the alphabets, from RFC 1951. The last two symbols of the first two are invalid.
const (
	literalSymbols, distanceSymbols, lengthSymbols = 288, 32, 19
	maxCodeBits                                    = 15
	// The assembly relies on these: it takes a literal and a whole match from 56 bits.
	literalTableBits, distanceTableBits = 11, 9
)

// alphabet has the entry of each symbol, as if its code took no bits.
type alphabet [literalSymbols]uint32

var literals, distances, lengths = alphabets()

func alphabets() (literals, distances, lengths alphabet) {
	for symbol := range uint32(256) {
		literals[symbol], lengths[symbol] = isLiteral|symbol<<16, symbol<<16
	}
	spread := func(entries []uint32, first uint32, perStep int) {
		for i := range entries {
			extra := uint32(max(i/perStep-1, 0))
			entries[i], first = first<<16|extra, first+1<<extra
		}
	}
	spread(literals[257:285], 3, 4)
	spread(distances[:30], 1, 2)
	literals[256], literals[285], literals[286], literals[287] = isRare|isEnd, 258<<16, isRare, isRare
	distances[30], distances[31] = isRare, isRare
	return literals, distances, lengths
}

// code is a canonical Huffman code.
type code struct {
	// table has the entry for the next bits of the input, under mask.
	table [1 << literalTableBits]uint32
	mask  uint32
	// counts has the number of codes of each length, and sorted their entries in order.
	counts [maxCodeBits + 1]uint16
	sorted [literalSymbols]uint32
}

// build makes the code whose symbols have those lengths. It must be complete, or have at most one symbol, of one bit.
func (c *code) build(codeBits []uint8, symbols *alphabet, tableBits int) bool {
	c.counts = [maxCodeBits + 1]uint16{}
	for _, n := range codeBits {
		if n != 0 {
			c.counts[n&maxCodeBits]++
		}
	}
	var next [maxCodeBits + 1]uint16
	used, longest, space := uint16(0), 0, 0
	for n := 1; n <= maxCodeBits; n++ {
		next[n], used, space = used, used+c.counts[n], space+int(c.counts[n])<<(maxCodeBits-n)
		if c.counts[n] != 0 {
			longest = n
		}
	}
	if space != 1<<maxCodeBits && (used > 1 || longest > 1) {
		return false
	}
	for symbol, n := range codeBits {
		if n &= maxCodeBits; n != 0 {
			c.sorted[next[n]] = symbols[symbol] + uint32(n)<<8 + uint32(n)
			next[n]++
		}
	}
	c.fill(min(longest, tableBits))
	return true
}

// fill doubles the table for each length of code, so that it stores each entry once.
func (c *code) fill(tableBits int) {
	c.table[0], c.mask = isRare, 1<<tableBits-1
	entries, word := c.sorted[:], uint16(0) // The next code, at the top.
	for n := 1; n <= tableBits; n++ {
		copy(c.table[1<<(n-1):], c.table[:1<<(n-1)])
		for _, entry := range entries[:c.counts[n]] {
			c.table[bits.Reverse16(word)%(1<<literalTableBits)] = entry
			word += 1 << (16 - n)
		}
		entries = entries[c.counts[n]:]
	}
}

// entry returns the entry of the code that input starts with.
func (c *code) entry(input uint64) uint32 {
	if entry := c.table[uint32(input)&c.mask%(1<<literalTableBits)]; entry != isRare {
		return entry
	}
	place, before := 0, 0 // Among the codes of one length, and the number of shorter ones.
	for _, count := range c.counts[1:] {
		place, input = place<<1|int(input&1), input>>1
		if place < int(count) {
			return c.sorted[before+place]
		}
		place, before = place-int(count), before+int(count)
	}
	return isRare
}

var fixedLiterals, fixedDistances = fixedCodes()

func fixedCodes() (_, _ *code) {
	var codeBits []uint8
	for _, run := range [...]struct{ end, bits int }{{144, 8}, {256, 9}, {280, 7}, {288, 8}, {288 + distanceSymbols, 5}} {
		for len(codeBits) < run.end {
			codeBits = append(codeBits, uint8(run.bits))
		}
	}
	var literal, distance code
	literal.build(codeBits[:literalSymbols], &literals, literalTableBits)
	distance.build(codeBits[literalSymbols:], &distances, distanceTableBits)
	return &literal, &distance
}
