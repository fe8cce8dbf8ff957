package pack

import (
	"fmt"
	"hash/crc32"
	"io"

	"quorate/internal/git"
)

// Extent is a place in a file, with the CRC-32C of the bytes there.
type Extent struct {
	File        io.ReaderAt
	Offset      uint64
	Length, Sum uint32
	// Before and After count bytes around these that are likely to be wanted too, and are few enough to be read on a guess.
	Before, After uint16
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum returns the checksum that an Extent has.
func Sum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Read returns the bytes, if they are intact.
func (e Extent) Read() ([]byte, error) {
	data, err := ReadFull(e.File, int64(e.Offset), int(e.Length))
	if err == nil && Sum(data) != e.Sum {
		return nil, fmt.Errorf("%w: the %d bytes at %d do not match their checksum", git.ErrDamaged, e.Length, e.Offset)
	}
	return data, err
}

// window holds the bytes of the last read, so that the objects of one push take one system call together.
type window struct {
	file   io.ReaderAt
	offset uint64
	data   []byte
}

// read returns an extent's bytes, which stay valid. It returns nil for one that is better read alone, and after any failure.
func (w *window) read(e Extent) []byte {
	if e.File != w.file || e.Offset < w.offset || e.Offset+uint64(e.Length) > w.offset+uint64(len(w.data)) {
		if e.Before == 0 && e.After == 0 {
			return nil
		}
		from := e.Offset - uint64(e.Before)
		data, err := ReadFull(e.File, int64(from), int(e.Before)+int(e.Length)+int(e.After))
		if err != nil { // The bytes around may be in another file.
			return nil
		}
		*w = window{e.File, from, data}
	}
	if data := w.data[e.Offset-w.offset:][:e.Length:e.Length]; Sum(data) == e.Sum {
		return data
	}
	return nil
}
