package refs

import (
	"bytes"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"
)

// segment is deflated text that can stand anywhere in a gzip member.
type segment struct {
	data string
	// sum is the text's CRC-32. Shift is the polynomial by which the CRC of what precedes the text is multiplied.
	sum, shift uint32
}

// one is the polynomial 1. A CRC-32 has the lowest power in its highest bit.
const one = 1 << 31

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // Only a bad level fails.
	return w
}}

func newSegment(text string) segment {
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	var out bytes.Buffer // Never fails.
	plain := []byte(text)
	w.Reset(&out)
	_, _ = w.Write(plain)
	_ = w.Flush()
	sum := crc32.ChecksumIEEE(plain)
	return segment{data: out.String(), sum: sum, shift: crc32.Update(one, crc32.IEEETable, plain) ^ sum}
}

// extend returns the CRC-32 of a text whose own is before, followed by the
// segment's. Like zlib's crc32_combine, it reads neither text.
func (s segment) extend(before uint32) uint32 {
	sum, term := s.sum, s.shift
	for ; before != 0; before <<= 1 {
		sum ^= term * (before >> 31)
		term = term>>1 ^ crc32.IEEE*(term&1)
	}
	return sum
}
