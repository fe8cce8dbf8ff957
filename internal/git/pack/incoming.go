package pack

import (
	"hash/crc32"
	"io"
	"sync"

	"quorate/internal/git"
	"quorate/internal/git/inflate"
)

// incomingBytes is the window of an Incoming.
const incomingBytes = 256 << 10

// Incoming reads a pack's entries in order, while the rest of it may still be arriving. It must be freed.
//
// It gives up on some unusual streams that are sound. So its errors are no verdict on a pack.
type Incoming struct {
	from io.Reader
	// ended is why from gives no more.
	ended error
	// window[at:end] is yet to be read, and begins at offset in the pack.
	window          *[incomingBytes]byte
	at, end, offset int
	// crc covers the entry so far, up to window[summed].
	crc    uint32
	summed int
}

var incomingWindows = sync.Pool{New: func() any { return new([incomingBytes]byte) }}

// NewIncoming returns a reader of the pack that from begins with.
func NewIncoming(from io.Reader) *Incoming {
	return &Incoming{from: from, window: incomingWindows.Get().(*[incomingBytes]byte)}
}

// Free ends the use of the reader.
func (in *Incoming) Free() { incomingWindows.Put(in.window) }

// Offset returns how many bytes have been read.
func (in *Incoming) Offset() int { return in.offset }

// Peek implements inflate.Input.
func (in *Incoming) Peek(n int) []byte {
	if in.end-in.at < n && in.ended == nil {
		in.CRC()
		in.end = copy(in.window[:], in.window[in.at:in.end])
		in.at, in.summed = 0, 0
		for read := 0; in.end < n && in.ended == nil; in.end += read {
			read, in.ended = in.from.Read(in.window[in.end:])
		}
	}
	return in.window[in.at:in.end]
}

// Discard implements inflate.Input.
func (in *Incoming) Discard(n int) { in.at, in.offset = in.at+n, in.offset+n }

// CRC returns that of all that has been read of the entry.
func (in *Incoming) CRC() uint32 {
	in.crc, in.summed = crc32.Update(in.crc, crc32.IEEETable, in.window[in.summed:in.at]), in.at
	return in.crc
}

// Header reads the pack's header, and returns the number of entries that it declares.
func (in *Incoming) Header(format git.Format) (uint32, error) {
	count, err := ParseHeader(in.Peek(HeaderBytes+format.Size()), format)
	if err == nil {
		in.Discard(HeaderBytes)
	}
	return count, err
}

// Entry reads the header of the next entry. Its stream must be inflated next.
func (in *Incoming) Entry(format git.Format) (Entry, error) {
	in.crc, in.summed = 0, in.at
	rest := in.Peek(maxEntryHeaderBytes)
	if len(rest) == 0 {
		return Entry{}, errEntry
	}
	e, err := parseEntry(rest, in.offset, format)
	if err == nil {
		in.Discard(e.Start - in.offset)
	}
	return e, err
}

// InflateTo writes the content of the entry, which is of that size.
func (in *Incoming) InflateTo(out io.Writer, size uint64) error {
	if !inflate.Usable {
		z := inflaters.Get().(*inflater)
		defer z.release()
		return z.run(in, copying(out, size))
	}
	if header := in.Peek(zlibHeaderBytes); len(header) < zlibHeaderBytes || !plainHeader(header) {
		return errStream
	}
	in.Discard(zlibHeaderBytes)
	if !inflate.TryStream(out, size, in) {
		return errStream
	}
	return nil
}

// Read and ReadByte are for package flate.
func (in *Incoming) Read(p []byte) (int, error) {
	rest := in.Peek(1)
	if len(rest) == 0 {
		return 0, in.ended
	}
	n := copy(p, rest)
	in.Discard(n)
	return n, nil
}

// ReadByte implements io.ByteReader.
func (in *Incoming) ReadByte() (byte, error) {
	rest := in.Peek(1)
	if len(rest) == 0 {
		return 0, in.ended
	}
	in.Discard(1)
	return rest[0], nil
}
