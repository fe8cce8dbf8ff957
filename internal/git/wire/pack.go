package wire

import (
	"bytes"
	"encoding/binary"
	"hash"
	"io"
)

// PackHeaderBytes is the length of a pack's header.
const PackHeaderBytes = 12

// PackObjects returns the number of objects that the start of a pack announces.
func PackObjects(pack []byte) (uint32, error) {
	if len(pack) < PackHeaderBytes || string(pack[:7]) != "PACK\x00\x00\x00" || (pack[7] != 2 && pack[7] != 3) {
		return 0, Error("protocol error: the push has no pack, or a bad pack header")
	}
	return binary.BigEndian.Uint32(pack[8:]), nil
}

// UntilPackEnd returns a reader that ends with the pack that from begins with,
// for a client that keeps the stream open and waits. It parses nothing: the pack
// has ended when what has arrived closes with the checksum of all before.
func UntilPackEnd(from io.Reader, checksum hash.Hash) io.Reader {
	return &packReader{from: from, checksum: checksum}
}

type packReader struct {
	from     io.Reader
	checksum hash.Hash
	// tail may be the checksum, and so is not in it yet.
	tail  []byte
	ended bool
}

func (r *packReader) Read(p []byte) (int, error) {
	if r.ended {
		return 0, io.EOF
	}
	n, err := r.from.Read(p)
	r.tail = append(r.tail, p[:n]...)
	if body := len(r.tail) - r.checksum.Size(); body > 0 {
		r.checksum.Write(r.tail[:body])
		r.tail = r.tail[:copy(r.tail, r.tail[body:])]
		r.ended = bytes.Equal(r.checksum.Sum(nil), r.tail)
	}
	return n, err
}
