// Package pack reads and writes Git's packs and their indexes.
package pack

import (
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/git"
)

// HeaderBytes is the length of a pack's header.
const HeaderBytes = 12

const (
	signature    = "PACK"
	typeOfsDelta = 6
	typeRefDelta = 7
	// maxSizeBytes is the longest size that Git reads, after an entry's first byte.
	maxSizeBytes = 8
	// maxEntryHeaderBytes is enough for the size and the base of any entry.
	maxEntryHeaderBytes = 64
)

var errEntry = errors.New("malformed entry")

// ParseHeader returns the number of entries that a pack declares.
func ParseHeader(data []byte, format git.Format) (uint32, error) {
	if len(data) < HeaderBytes+format.Size() {
		return 0, errors.New("pack is cut short")
	}
	if version := binary.BigEndian.Uint32(data[4:]); string(data[:4]) != signature || version != 2 && version != 3 {
		return 0, errors.New("not a pack of version 2 or 3")
	}
	return binary.BigEndian.Uint32(data[8:]), nil
}

// Entry is the header of one object in a pack. It has one of Kind, BaseOffset and BaseID.
type Entry struct {
	Kind       git.Kind
	BaseOffset int
	BaseID     git.ID
	// Size is the inflated length of the zlib stream that begins at Start.
	Size  uint64
	Start int
}

// ParseEntry reads the entry at offset in a pack.
func ParseEntry(data []byte, offset int, format git.Format) (Entry, error) {
	if offset < HeaderBytes || offset >= len(data) {
		return Entry{}, errEntry
	}
	return parseEntry(data[offset:], offset, format)
}

// ParseEntryAlone is ParseEntry for an entry outside any pack, with which data begins. It cannot name a base by offset.
func ParseEntryAlone(data []byte, format git.Format) (Entry, error) {
	if len(data) == 0 {
		return Entry{}, errEntry
	}
	return parseEntry(data, 0, format)
}

// parseEntry is ParseEntry given only bytes from offset on, at least one.
func parseEntry(data []byte, offset int, format git.Format) (Entry, error) {
	first, rest := data[0], data[1:]
	e := Entry{Size: uint64(first & 15)}
	if first&0x80 != 0 {
		high, n := binary.Uvarint(rest)
		if n <= 0 || n > maxSizeBytes {
			return Entry{}, errEntry
		}
		e.Size, rest = e.Size|high<<4, rest[n:]
	}
	switch kind := git.Kind(first >> 4 & 7); {
	case kind >= git.Commit && kind <= git.Tag:
		e.Kind = kind
	case kind == typeRefDelta && len(rest) >= format.Size():
		e.BaseID, rest = git.IDOf(rest[:format.Size()]), rest[format.Size():]
	case kind == typeOfsDelta:
		distance, n := parseDistance(rest)
		if distance <= 0 || distance > offset-HeaderBytes {
			return Entry{}, errEntry
		}
		e.BaseOffset, rest = offset-distance, rest[n:]
	default:
		return Entry{}, errEntry
	}
	e.Start = offset + len(data) - len(rest)
	return e, nil
}

// parseDistance reads how far back a delta's base is, or returns zero.
func parseDistance(data []byte) (distance, length int) {
	for i, b := range data[:min(len(data), 8)] {
		distance |= int(b & 0x7f)
		if b&0x80 == 0 {
			return distance, i + 1
		}
		distance = (distance + 1) << 7
	}
	return 0, 0
}

// AppendEntry appends the header of a whole object or, given a base, of a delta.
func AppendEntry(b []byte, kind git.Kind, base git.ID, size uint64) []byte {
	if !base.IsZero() {
		kind = typeRefDelta
	}
	return base.Append(appendKindAndSize(b, kind, size))
}

// AppendOffsetEntry appends the header of a delta whose base begins distance bytes before it.
func AppendOffsetEntry(b []byte, distance, size uint64) []byte {
	b = appendKindAndSize(b, typeOfsDelta, size)
	start := len(b)
	b = append(b, byte(distance&0x7f))
	for distance >>= 7; distance > 0; distance >>= 7 {
		distance--
		b = append(b, byte(distance)|0x80)
	}
	slices.Reverse(b[start:])
	return b
}

func appendKindAndSize(b []byte, kind git.Kind, size uint64) []byte {
	b = append(b, byte(kind)<<4|byte(size&15))
	if size > 15 {
		b[len(b)-1] |= 0x80
		b = binary.AppendUvarint(b, size>>4)
	}
	return b
}

// AppendHeader appends the header of a pack of count entries.
func AppendHeader(b []byte, count int) []byte {
	return binary.BigEndian.AppendUint32(append(b, signature+"\x00\x00\x00\x02"...), uint32(count))
}
