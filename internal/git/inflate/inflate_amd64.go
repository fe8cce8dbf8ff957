//go:build !purego

package inflate

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/cpu"
)

// runBytes bounds what one call of the assembly writes, as the garbage collector cannot interrupt it.
const runBytes = 256 << 10

// Usable says that this processor has the instructions. If not, every attempt gives up.
var Usable = cpu.X86.HasAVX2 && cpu.X86.HasBMI2

type decoder struct {
	in, out []byte
	// The codes of the block.
	literal, distance *code
	// bit counts the bits read, and may pass the end of in, where all are zero. Written counts the bytes of out.
	bit, written int
	// stream, unless nil, moves in and out along data that is too long for them.
	stream *stream

	ownLiteral, ownDistance code
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Try fills out from the deflate blocks and the Adler-32 at the start of in, which must hold just that much, and returns their length.
// If it gives up, out holds anything.
func Try(out, in []byte) (length int, ok bool) {
	if !Usable {
		return 0, false
	}
	d := decoders.Get().(*decoder)
	d.in, d.out, d.bit, d.written = in, out, 0, 0
	ok = d.blocks() && d.written == len(out)
	end := (d.bit + 7) / 8
	d.in, d.out = nil, nil
	decoders.Put(d)
	return end + 4, ok && end+4 <= len(in) && binary.BigEndian.Uint32(in[end:]) == checksum(1, out)
}

// peek returns at least the next 57 bits.
func (d *decoder) peek() uint64 {
	at := d.bit >> 3
	if at+8 <= len(d.in) {
		return binary.LittleEndian.Uint64(d.in[at:]) >> (d.bit & 7)
	}
	var last [8]byte
	copy(last[:], d.in[min(at, len(d.in)):])
	return binary.LittleEndian.Uint64(last[:]) >> (d.bit & 7)
}

func (d *decoder) take(count int) int {
	input := d.peek()
	d.bit += count
	return int(input & (1<<count - 1))
}

func (d *decoder) blocks() (ok bool) {
	for d.stream == nil || d.advance(blockMargin) {
		header := d.take(3)
		switch header >> 1 {
		case 0:
			ok = d.stored()
		case 1:
			d.literal, d.distance = fixedLiterals, fixedDistances
			ok = d.symbols()
		case 2:
			ok = d.readCodes() && d.symbols()
		default:
			return false
		}
		if !ok || header&1 != 0 {
			return ok
		}
	}
	return false
}

func (d *decoder) stored() bool {
	d.bit = (d.bit + 7) &^ 7
	size, check := d.take(16), d.take(16)
	at := d.bit / 8
	if size^check != 0xffff || at+size > len(d.in) || size > len(d.out)-d.written {
		return false
	}
	d.written += copy(d.out[d.written:], d.in[at:at+size])
	d.bit += 8 * size
	return true
}

func (d *decoder) readCodes() bool {
	literalCount, distanceCount, lengthCount := 257+d.take(5), 1+d.take(5), 4+d.take(4)
	var lengthBits [lengthSymbols]uint8
	input := d.peek()
	for _, symbol := range []uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:lengthCount] {
		lengthBits[symbol], input = uint8(input&7), input>>3
	}
	d.bit += 3 * lengthCount
	var all [literalSymbols + distanceSymbols]uint8
	codeBits := all[:literalCount+distanceCount]
	d.literal, d.distance = &d.ownLiteral, &d.ownDistance
	return literalCount <= literalSymbols-2 && distanceCount <= distanceSymbols-2 &&
		d.distance.build(lengthBits[:], &lengths, distanceTableBits) && d.readLengths(codeBits, d.distance) &&
		d.literal.build(codeBits[:literalCount], &literals, literalTableBits) &&
		d.distance.build(codeBits[literalCount:], &distances, distanceTableBits)
}

// readLengths fills codeBits, which is all zero.
func (d *decoder) readLengths(codeBits []uint8, c *code) bool {
	for i := 0; i < len(codeBits); {
		input := d.peek()
		entry := c.table[uint32(input)&c.mask%(1<<literalTableBits)]
		d.bit, input = d.bit+int(uint8(entry)), input>>(entry&63)
		switch symbol := entry >> 16; {
		case entry == isRare:
			return false
		case symbol < 16:
			codeBits[i] = uint8(symbol)
			i++
		case symbol == 16:
			end := i + 3 + int(input&3)
			if i == 0 || end > len(codeBits) {
				return false
			}
			for d.bit += 2; i < end; i++ {
				codeBits[i] = codeBits[i-1]
			}
		case symbol == 17:
			i, d.bit = i+3+int(input&7), d.bit+3
		default:
			i, d.bit = i+11+int(input&127), d.bit+7
		}
		if i > len(codeBits) {
			return false
		}
	}
	return true
}

// run decodes the symbols of a block that are easy, and stops before any other.
// It reads nothing outside d.in, and writes nothing in d.out from limit on.
//
//go:noescape
func run(d *decoder, limit int)

// symbols decodes the rest of a block. It would give the same result without run.
func (d *decoder) symbols() bool {
	for d.bit <= 8*len(d.in) {
		run(d, min(len(d.out), d.written+runBytes))
		if d.stream != nil && !d.advance(symbolMargin) {
			return false
		}
		input := d.peek()
		entry := d.literal.entry(input)
		d.bit += int(uint8(entry))
		switch {
		case entry&isRare != 0:
			return entry&isEnd != 0
		case d.written == len(d.out):
			return false
		case entry&isLiteral != 0:
			d.out[d.written] = byte(entry >> 16)
			d.written++
		case !d.match(valueOf(entry, input), input>>(entry&63)):
			return false
		}
	}
	return false
}

// valueOf returns the length or the distance that input starts with.
func valueOf(entry uint32, input uint64) int {
	return int(entry>>16) + int(input&(1<<(entry&63)-1)>>(entry>>8&63))
}

func (d *decoder) match(length int, input uint64) bool {
	entry := d.distance.entry(input)
	from, end := d.written-valueOf(entry, input), d.written+length
	if entry&isRare != 0 || from < 0 || end > len(d.out) {
		return false
	}
	for d.bit += int(uint8(entry)); d.written < end; {
		d.written += copy(d.out[d.written:end], d.out[from:d.written])
	}
	return true
}

// sums returns the two sums of Adler-32, from zero and not reduced, of 32 to 4,096 bytes in whole blocks of 32.
//
//go:noescape
func sums(data []byte) (plain, weighted uint32)

// checksum adds data to an Adler-32, which begins as 1.
func checksum(sum uint32, data []byte) uint32 {
	const modulus = 65521
	a, b := uint64(sum&0xffff), uint64(sum>>16)
	for len(data) >= 32 {
		size := min(len(data)&^31, 4096)
		plain, weighted := sums(data[:size])
		a, b, data = (a+uint64(plain))%modulus, (b+a*uint64(size)+uint64(weighted))%modulus, data[size:]
	}
	for _, next := range data {
		a += uint64(next)
		b += a
	}
	return uint32(b%modulus<<16 | a%modulus)
}
