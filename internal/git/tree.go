package git

import (
	"bytes"
	"cmp"
	"iter"
)

// The types in a mode.
const (
	modeType    = 0o170000
	modeFolder  = 0o040000
	modeFile    = 0o100000
	modeSymlink = 0o120000
)

// Entry is one line of a tree. It points into the tree's content, and the zero Entry is none.
type Entry struct {
	// Raw is the whole entry: mode, name and id.
	Raw                []byte
	nameStart, nameEnd int32
	mode               uint16
}

// Exists reports whether e is an entry.
func (e Entry) Exists() bool { return e.Raw != nil }

// Name returns the entry's name.
func (e Entry) Name() []byte { return e.Raw[e.nameStart:e.nameEnd] }

// ID returns the entry's object, which is the zero ID if there is no entry.
func (e Entry) ID() ID {
	if !e.Exists() {
		return ID{}
	}
	return IDOf(e.Raw[e.nameEnd+1:])
}

// Kind returns the kind of the entry's object. It is None for a submodule,
// whose commit is in another repository, and which is how Git reads an unknown mode.
func (e Entry) Kind() Kind {
	switch e.mode & modeType {
	case modeFolder:
		return Tree
	case modeFile, modeSymlink:
		return Blob
	default:
		return None
	}
}

// The modes of entries, as git ls-tree shows them.
const (
	ModeFolder     = "040000"
	ModeFile       = "100644"
	ModeExecutable = "100755"
	ModeSymlink    = "120000"
	ModeSubmodule  = "160000"
)

// Mode returns the mode for which Git takes the entry's, or nothing if there is no entry.
func (e Entry) Mode() string {
	switch kind := e.mode & modeType; {
	case !e.Exists():
		return ""
	case kind == modeFolder:
		return ModeFolder
	case kind == modeSymlink:
		return ModeSymlink
	case kind != modeFile:
		return ModeSubmodule
	case e.mode&0o100 != 0:
		return ModeExecutable
	default:
		return ModeFile
	}
}

// IsSymlink reports whether the entry is a symbolic link.
func (e Entry) IsSymlink() bool { return e.mode&modeType == modeSymlink }

// Compare orders entries as a tree does, in which a folder's name ends with a slash.
func (e Entry) Compare(other Entry) int {
	a, b := e.Name(), other.Name()
	n := min(len(a), len(b))
	if order := bytes.Compare(a[:n], b[:n]); order != 0 {
		return order
	}
	return cmp.Compare(e.keyByte(a, n), other.keyByte(b, n))
}

func (e Entry) keyByte(name []byte, i int) byte {
	switch {
	case i < len(name):
		return name[i]
	case e.mode&modeType == modeFolder:
		return '/'
	default:
		return 0
	}
}

// Cursor stands at one entry of a tree, or past the last.
type Cursor struct {
	// Entry is none at the end, and at a malformed entry.
	Entry
	// Rest is the tree from this entry on.
	Rest   []byte
	idSize int
}

// Entries returns a cursor at the first entry of a tree.
func (f Format) Entries(tree []byte) Cursor {
	c := Cursor{Rest: tree, idSize: f.Size()}
	c.Next()
	return c
}

// Next moves to the next entry.
func (c *Cursor) Next() {
	rest := c.Rest[len(c.Raw):]
	c.Rest, c.Entry = rest, Entry{}
	space, mode := 0, uint16(0)
	for ; space < len(rest) && rest[space]-'0' < 8; space++ {
		mode = mode<<3 | uint16(rest[space]-'0')
	}
	end := bytes.IndexByte(rest, 0)
	if space > 0 && end > space+1 && rest[space] == ' ' && end+c.idSize < len(rest) {
		c.Entry = Entry{Raw: rest[:end+1+c.idSize], nameStart: int32(space + 1), nameEnd: int32(end), mode: mode}
	}
}

// Seek moves to the first entry that does not sort before key, and returns it if it sorts as key does. The tree must be in order.
func (c *Cursor) Seek(key Entry) Entry {
	// Finding the ends of entries costs less than parsing them, so a wide folder is passed in strides.
	const strideBytes = 1 << 10
	for len(c.Rest) > 2*strideBytes && c.Exists() && c.Compare(key) < 0 {
		ahead := Cursor{Rest: c.Rest[max(len(c.Raw), entriesWithin(c.Rest[:strideBytes], c.idSize)):], idSize: c.idSize}
		if ahead.Next(); !ahead.Exists() || ahead.Compare(key) > 0 {
			break
		}
		*c = ahead
	}
	for ; c.Exists(); c.Next() {
		if order := c.Compare(key); order == 0 {
			return c.Entry
		} else if order > 0 {
			break
		}
	}
	return Entry{}
}

// Changes yields, in order, the entries in which two trees differ, as pairs
// of old and new. A file and a folder of one name are not a pair. A malformed
// tree ends at its first fault.
func (f Format) Changes(before, after []byte) iter.Seq2[Entry, Entry] {
	return func(yield func(Entry, Entry) bool) {
		same, tail := Common(before, after)
		start := entriesWithin(before[:same], f.Size())
		a, b := f.Entries(before[start:]), f.Entries(after[start:])
		for (a.Exists() || b.Exists()) && (len(a.Rest) != len(b.Rest) || len(a.Rest) > tail) {
			from, to := a.Entry, b.Entry
			if bytes.Equal(from.Raw, to.Raw) { // Finding the ends of entries costs less than parsing them.
				shared := entriesWithin(a.Rest[:CommonPrefix(a.Rest, b.Rest)], f.Size())
				a, b = f.Entries(a.Rest[shared:]), f.Entries(b.Rest[shared:])
				continue
			}
			if a.Exists() && b.Exists() {
				if order := a.Compare(to); order < 0 {
					to = Entry{}
				} else if order > 0 {
					from = Entry{}
				}
			}
			if !yield(from, to) {
				return
			}
			if from.Exists() {
				a.Next()
			}
			if to.Exists() {
				b.Next()
			}
		}
	}
}

// entriesWithin returns the length of the whole entries at the start of a tree's prefix.
func entriesWithin(prefix []byte, idSize int) (length int) {
	for {
		end := bytes.IndexByte(prefix[length:], 0)
		next := length + end + 1 + idSize
		if end < 0 || next > len(prefix) {
			return length
		}
		length = next
	}
}

// Common returns the lengths of the start and of the end that a and b share. They do not overlap.
func Common(a, b []byte) (head, tail int) {
	n, head := min(len(a), len(b)), CommonPrefix(a, b)
	for _, step := range [...]int{1024, 32, 1} {
		for head+tail+step <= n && bytes.Equal(a[len(a)-tail-step:len(a)-tail], b[len(b)-tail-step:len(b)-tail]) {
			tail += step
		}
	}
	return head, tail
}

// CommonPrefix returns the length of the start that a and b share.
func CommonPrefix(a, b []byte) (size int) {
	n := min(len(a), len(b))
	for _, step := range [...]int{1024, 32, 1} {
		for size+step <= n && bytes.Equal(a[size:size+step], b[size:size+step]) {
			size += step
		}
	}
	return size
}
