package pack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	// DeltaHeaderBytes is the most that DeltaSize needs of a delta.
	DeltaHeaderBytes = 2 * binary.MaxVarintLen64
	// MaxDeltaBytes is the size of a base or a result above which Git makes no delta, unless core.bigFileThreshold is raised.
	MaxDeltaBytes = 512 << 20

	opCopy         = 0x80
	maxInsertBytes = 0x7f
	// maxCopyBytes is also what a copy of size zero means.
	maxCopyBytes = 0x10000
)

var errDelta = errors.New("delta does not fit its base")

// DeltaSize returns the length of the object that a delta makes.
func DeltaSize(delta []byte) (uint64, error) {
	_, size, _, err := parseDelta(delta)
	return size, err
}

// DeltaSizes returns the lengths of a delta's base and of the object that it makes.
func DeltaSizes(delta []byte) (baseSize, size uint64, err error) {
	baseSize, size, _, err = parseDelta(delta)
	return baseSize, size, err
}

func parseDelta(delta []byte) (baseSize, size uint64, ops []byte, err error) {
	baseSize, n := binary.Uvarint(delta)
	size, m := binary.Uvarint(delta[max(n, 0):])
	if n <= 0 || m <= 0 || len(delta) < 4 { // Git takes no shorter delta.
		return 0, 0, nil, errDelta
	}
	return baseSize, size, delta[n+m:], nil
}

// Patch fills out, whose length DeltaSize gives, from base and delta.
func Patch(out, base, delta []byte) error {
	baseSize, size, ops, err := parseDelta(delta)
	if err != nil || baseSize != uint64(len(base)) || size != uint64(len(out)) {
		return errDelta
	}
	for len(ops) > 0 {
		var piece []byte
		piece, ops = nextPiece(base, ops)
		if len(piece) == 0 || len(piece) > len(out) {
			return errDelta
		}
		out = out[copy(out, piece):]
	}
	if len(out) > 0 {
		return errDelta
	}
	return nil
}

// patchTo is Patch for an object that need not fit in memory.
func patchTo(out io.Writer, base, delta []byte) error {
	baseSize, left, ops, err := parseDelta(delta)
	if err != nil || baseSize != uint64(len(base)) {
		return errDelta
	}
	for len(ops) > 0 {
		var piece []byte
		piece, ops = nextPiece(base, ops)
		if len(piece) == 0 || uint64(len(piece)) > left {
			return errDelta
		}
		if _, err := out.Write(piece); err != nil {
			return err
		}
		left -= uint64(len(piece))
	}
	if left > 0 {
		return errDelta
	}
	return nil
}

// nextPiece returns the bytes that the first instruction adds, or none if it is malformed.
func nextPiece(base, ops []byte) (piece, rest []byte) {
	inserted, offset, size, rest := nextOp(ops)
	if inserted != nil || offset+size > uint64(len(base)) {
		return inserted, rest
	}
	return base[offset : offset+size], rest
}

// nextOp reads the first instruction, which inserts bytes or else copies a span of the base. Its size is zero if it is malformed.
func nextOp(ops []byte) (inserted []byte, offset, size uint64, rest []byte) {
	op, ops := int(ops[0]), ops[1:]
	if op&opCopy == 0 {
		if op > len(ops) {
			return nil, 0, 0, nil
		}
		return ops[:op], 0, uint64(op), ops[op:]
	}
	var fields uint64 // Four bytes of offset and three of size, each sent only if its bit is set.
	for bit := range 7 {
		if op&(1<<bit) != 0 {
			if len(ops) == 0 {
				return nil, 0, 0, nil
			}
			fields, ops = fields|uint64(ops[0])<<(8*bit), ops[1:]
		}
	}
	return nil, fields & 0xffffffff, cmp.Or(fields>>32, maxCopyBytes), ops
}

// DeltaBuilder makes a delta from pieces of a base and new bytes.
type DeltaBuilder struct {
	ops  []byte
	size int
}

// Copy adds size bytes of the base, from offset.
func (d *DeltaBuilder) Copy(offset, size int) {
	d.size += size
	for size > 0 {
		n := min(size, maxCopyBytes)
		d.ops = binary.LittleEndian.AppendUint32(append(d.ops, opCopy|0x3f), uint32(offset))
		d.ops = binary.LittleEndian.AppendUint16(d.ops, uint16(n))
		offset, size = offset+n, size-n
	}
}

// Insert adds data.
func (d *DeltaBuilder) Insert(data []byte) {
	d.size += len(data)
	d.ops = slices.Grow(d.ops, len(data)+len(data)/maxInsertBytes+1)
	for piece := range slices.Chunk(data, maxInsertBytes) {
		d.ops = append(append(d.ops, byte(len(piece))), piece...)
	}
}

// Len returns the length of the object that the delta makes. No delta may make an empty one.
func (d *DeltaBuilder) Len() int { return d.size }

// Delta returns the delta to a base of that size.
func (d *DeltaBuilder) Delta(baseSize int) []byte {
	header := binary.AppendUvarint(make([]byte, 0, 10+len(d.ops)), uint64(baseSize))
	return append(binary.AppendUvarint(header, uint64(d.size)), d.ops...)
}
