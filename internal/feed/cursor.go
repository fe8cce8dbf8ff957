package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
)

// ErrBadCursor says that a cursor is not one that the feed gave out.
var ErrBadCursor = errors.New("the cursor is damaged: give the cursor of an earlier page exactly, or nothing, or \"now\"")

const cursorVersion = 1

// cursor says how far each disk's change log has been read, by disk id.
// It also has an empty offset under the cluster's id, by which it is recognised once all its disks are gone.
type cursor map[uint64]offset

// offset is a place in one change log.
type offset struct {
	// sequence is the last change whose events have all been delivered.
	sequence uint64
	// partial, unless zero, is the position up to which those of the next change have. A repair makes one change of many entries.
	partial uint64
}

// String returns the version, then each disk's id and offset, then a checksum, as text that is safe in a URL.
func (c cursor) String() string {
	data := []byte{cursorVersion}
	for _, disk := range slices.Sorted(maps.Keys(c)) {
		data = binary.BigEndian.AppendUint64(data, disk)
		data = binary.AppendUvarint(binary.AppendUvarint(data, c[disk].sequence), c[disk].partial)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

func parseCursor(text string) (cursor, error) {
	c := cursor{}
	if text == "" {
		return c, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	if err != nil || end < 1 || data[0] != cursorVersion || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, ErrBadCursor
	}
	for rest := data[1:end]; len(rest) > 0; {
		if len(rest) < 8 {
			return nil, ErrBadCursor
		}
		sequence, first := binary.Uvarint(rest[8:])
		partial, second := binary.Uvarint(rest[8+max(first, 0):])
		if first <= 0 || second <= 0 {
			return nil, ErrBadCursor
		}
		c[binary.BigEndian.Uint64(rest)] = offset{sequence, partial}
		rest = rest[8+first+second:]
	}
	return c, nil
}
