package git

import (
	"encoding/binary"
	"fmt"
)

// Kind is an object's type, numbered as in a pack.
type Kind uint8

// The kinds. None is that of an object which is not there.
const (
	None Kind = iota
	Commit
	Tree
	Blob
	Tag
)

var kindNames = [...]string{"none", "commit", "tree", "blob", "tag"}

func (k Kind) String() string { return kindNames[k] }

// Object is an object's content. Data may be shared, and is never changed.
type Object struct {
	Kind Kind
	Data []byte
}

// Source is the stored objects of one repository. Whatever one of them refers
// to is stored too. For an object that is not there, each method returns a
// result of kind None and no error.
type Source interface {
	Format() Format
	Kind(id ID) (Kind, error)
	Read(id ID) (Object, error)
}

// Packed is an object in the form in which packs carry it.
type Packed struct {
	// Kind is that of the object, even if this is a delta.
	Kind Kind
	// Base, unless zero, is the object to which this is a delta.
	Base ID
	// Depth counts the deltas between this and a whole object, as far as known.
	Depth uint32
	// Size is the length of Deflated once inflated.
	Size uint64
	// Deflated is a zlib stream.
	Deflated []byte
}

// Append appends the stored form of p, which ParsePacked reads.
func (p Packed) Append(b []byte) []byte {
	b = p.Base.Append(append(b, byte(p.Kind), p.Base.size))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Depth)), p.Size)
	return append(b, p.Deflated...)
}

// ParsePacked reads what Packed.Append wrote. The result points into b.
func ParsePacked(b []byte) (Packed, error) {
	if len(b) > 2 && Kind(b[0]) >= Commit && Kind(b[0]) <= Tag && len(b) > 2+int(b[1]) {
		base, rest := b[2:2+int(b[1])], b[2+int(b[1]):]
		depth, n := binary.Uvarint(rest)
		size, m := binary.Uvarint(rest[max(n, 0):])
		if id := IDOf(base); n > 0 && m > 0 && int(id.size) == len(base) {
			return Packed{Kind: Kind(b[0]), Base: id, Depth: uint32(depth), Size: size, Deflated: rest[n+m:]}, nil
		}
	}
	return Packed{}, fmt.Errorf("%w: malformed object record", ErrDamaged)
}

// ReadAs returns the content of an object that a stored one refers to as
// kind. The zero ID reads as empty.
func ReadAs(source Source, id ID, kind Kind) ([]byte, error) {
	if id.IsZero() {
		return nil, nil
	}
	object, err := source.Read(id)
	if err == nil && object.Kind != kind {
		err = Absent(id)
	}
	return object.Data, err
}
