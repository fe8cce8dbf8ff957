package git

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
