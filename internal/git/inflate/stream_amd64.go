//go:build !purego

package inflate

import (
	"encoding/binary"
	"io"
	"sync"
)

const (
	// historyBytes is as far back as a match can reach.
	historyBytes = 32 << 10
	// A block begins with room for a whole stored one, in the input and the output. A symbol needs far less.
	blockMargin, symbolMargin = MaxPeekBytes, 1 << 10
)

// stream is the two ends of a decoder that sees only a part of each.
type stream struct {
	in  Input
	out io.Writer
	// left counts the bytes that are yet to be written to out, and sum is the Adler-32 of those that have been.
	left uint64
	sum  uint32
	// flushed is how much of window has been written.
	flushed int
	window  [historyBytes + 224<<10]byte
}

var streams = sync.Pool{New: func() any { return new(stream) }}

// TryStream is Try for size bytes, which need not fit in memory. It leaves in just past the stream.
// If it gives up, it may have read and written any amount, but no more than size.
func TryStream(out io.Writer, size uint64, in Input) bool {
	if !Usable {
		return false
	}
	d, s := decoders.Get().(*decoder), streams.Get().(*stream)
	s.in, s.out, s.left, s.sum, s.flushed = in, out, size, 1, 0
	d.in, d.out, d.bit, d.written, d.stream = nil, s.window[:], 0, 0, s
	defer func() {
		d.in, d.out, d.stream, s.in, s.out = nil, nil, nil, nil, nil
		decoders.Put(d)
		streams.Put(s)
	}()
	if !d.blocks() || !d.flush() || s.left > 0 || d.bit > 8*len(d.in) {
		return false
	}
	in.Discard((d.bit + 7) / 8)
	sum := in.Peek(4)
	if len(sum) < 4 || binary.BigEndian.Uint32(sum) != s.sum {
		return false
	}
	in.Discard(4)
	return true
}

// advance sees to it that margin bytes can be written, and read unless the input ends sooner.
func (d *decoder) advance(margin int) bool {
	if read := d.bit / 8; d.bit > 8*len(d.in) {
		return false
	} else if len(d.in)-read < margin {
		d.stream.in.Discard(read)
		d.in, d.bit = d.stream.in.Peek(margin), d.bit%8
	}
	return len(d.out)-d.written >= margin || d.flush()
}

// flush writes what is new in the window, and keeps only the history.
func (d *decoder) flush() bool {
	s := d.stream
	fresh := d.out[s.flushed:d.written]
	if uint64(len(fresh)) > s.left {
		return false
	}
	s.left, s.sum = s.left-uint64(len(fresh)), checksum(s.sum, fresh)
	_, err := s.out.Write(fresh)
	d.written = copy(d.out, d.out[max(0, d.written-historyBytes):d.written])
	s.flushed = d.written
	return err == nil
}
