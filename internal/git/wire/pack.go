package wire

import (
	"bytes"
	"encoding/binary"
	"hash"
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

// PackSum is written a pack, and tells where it ends. It parses nothing: the
// pack is whole when what has arrived closes with the checksum of all before.
type PackSum struct {
	checksum hash.Hash
	// tail may be the checksum, and so is not in it yet.
	tail []byte
}

// NewPackSum returns a PackSum for the format with that checksum.
func NewPackSum(checksum hash.Hash) *PackSum { return &PackSum{checksum: checksum} }

func (s *PackSum) Write(p []byte) (int, error) {
	s.tail = append(s.tail, p...)
	if body := len(s.tail) - s.checksum.Size(); body > 0 {
		s.checksum.Write(s.tail[:body])
		s.tail = s.tail[:copy(s.tail, s.tail[body:])]
	}
	return len(p), nil
}

// Whole reports whether the pack has ended.
func (s *PackSum) Whole() bool { return bytes.Equal(s.checksum.Sum(nil), s.tail) }
