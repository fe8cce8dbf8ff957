package git

import (
	"bytes"
	"iter"
	"math"
	"slices"
)

// CommitHeader is the start of a commit. It points into the commit's content.
type CommitHeader struct {
	Tree ID
	// Rest is all that follows the parents.
	Rest    []byte
	parents []byte
	format  Format
	// brief says that ReadBrief has left out most of Rest.
	brief bool
}

// ParseCommit reads a commit's tree and parents.
func (f Format) ParseCommit(data []byte) (c CommitHeader, ok bool) {
	c.format = f
	c.Tree, c.parents, ok = f.cutID(data, "tree ")
	if !ok {
		return CommitHeader{}, false
	}
	for c.Rest = c.parents; bytes.HasPrefix(c.Rest, []byte("parent ")); {
		_, c.Rest, ok = f.cutID(c.Rest, "parent ")
		if !ok {
			return CommitHeader{}, false
		}
	}
	c.parents = c.parents[:len(c.parents)-len(c.Rest)]
	return c, true
}

// ReadCommit reads a commit that a stored object refers to.
func ReadCommit(source Source, id ID) (CommitHeader, error) {
	return readParsed(source, id, Commit, source.Format().ParseCommit)
}

// Parents yields the parents in order.
func (c CommitHeader) Parents() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for rest := c.parents; len(rest) > 0; {
			var id ID
			id, rest, _ = c.format.cutID(rest, "parent ")
			if !yield(id) {
				return
			}
		}
	}
}

// FirstParent returns the zero ID for a root.
func (c CommitHeader) FirstParent() ID {
	id, _, _ := c.format.cutID(c.parents, "parent ")
	return id
}

// IsMerge reports whether there are several parents.
func (c CommitHeader) IsMerge() bool { return len(c.parents) > len("parent \n")+2*c.format.Size() }

// Field returns the line that starts with prefix, such as "committer ", and
// where in Rest it is. The line is nil if the header has none.
func (c CommitHeader) Field(prefix string) (line []byte, offset int) {
	for line := range bytes.Lines(c.Rest) {
		if line[0] == '\n' {
			break
		}
		if len(line) >= len(prefix) && string(line[:len(prefix)]) == prefix {
			return line, offset
		}
		offset += len(line)
	}
	return nil, 0
}

// Time returns the committer's date in seconds, or zero if it is malformed.
// Dates may be anything, so they can guide a walk but never decide an answer.
func (c CommitHeader) Time() (seconds int64) {
	line, _ := c.Field("committer ")
	for _, digit := range bytes.TrimLeft(line[bytes.LastIndexByte(line, '>')+1:], " ") {
		if digit < '0' || digit > '9' || seconds >= math.MaxInt64/10 {
			break
		}
		seconds = 10*seconds + int64(digit-'0')
	}
	return seconds
}

// TagHeader is the start of an annotated tag.
type TagHeader struct {
	Target ID
	Kind   Kind
}

// ParseTag reads what a tag points to.
func (f Format) ParseTag(data []byte) (TagHeader, bool) {
	target, rest, hasTarget := f.cutID(data, "object ")
	line, rest, _ := bytes.Cut(rest, []byte("\n"))
	name, hasType := bytes.CutPrefix(line, []byte("type "))
	kind := slices.Index(kindNames[:], string(name))
	tooShortForGit := len(data) < 2*f.Size()+24
	if !hasTarget || !hasType || kind <= 0 || tooShortForGit || !bytes.HasPrefix(rest, []byte("tag ")) {
		return TagHeader{}, false
	}
	return TagHeader{Target: target, Kind: Kind(kind)}, true
}

// Peel follows a stored object of that kind to the first that is not a tag.
// It calls each, unless nil, for the tags on the way.
func Peel(source Source, id ID, kind Kind, each func(tag ID) error) (ID, Kind, error) {
	for kind == Tag {
		tag, err := ReadTag(source, id)
		if err == nil && each != nil {
			err = each(id)
		}
		if err != nil {
			return ID{}, None, err
		}
		id, kind = tag.Target, tag.Kind
	}
	return id, kind, nil
}

// ReadTag returns the header of a stored tag.
func ReadTag(source Source, id ID) (TagHeader, error) {
	return readParsed(source, id, Tag, source.Format().ParseTag)
}

func readParsed[T CommitHeader | TagHeader](source Source, id ID, kind Kind, parse func([]byte) (T, bool)) (T, error) {
	data, err := ReadAs(source, id, kind)
	header, ok := parse(data)
	if err == nil && !ok {
		err = Absent(id)
	}
	return header, err
}

// cutID reads a line made of prefix and an id.
func (f Format) cutID(data []byte, prefix string) (id ID, rest []byte, ok bool) {
	end := len(prefix) + 2*f.Size()
	if len(data) <= end || string(data[:len(prefix)]) != prefix || data[end] != '\n' {
		return ID{}, nil, false
	}
	id, ok = f.ParseID(data[len(prefix):end])
	return id, data[end+1:], ok
}
