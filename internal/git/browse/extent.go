package browse

import (
	"quorate/internal/git"
	"quorate/internal/git/attr"
)

// MaxMeasuredEntries bounds the files and folders in an archive, which Git holds in an index, and in a folder that is moved.
const MaxMeasuredEntries = 5_000_000

// extent is how much lies below a tree.
type extent struct {
	// entries counts the files and folders, and pathBytes is the length of all their paths from the tree.
	entries, pathBytes int
	longestPath        int
}

// measurer finds the extents of trees, and reads a tree once however often it is named.
type measurer struct {
	r     *reader
	known map[git.ID]extent
	// attributes has the .gitattributes files in all the trees.
	attributes map[git.ID]bool
}

func (r *reader) newMeasurer() *measurer {
	return &measurer{r: r, known: map[git.ID]extent{}, attributes: map[git.ID]bool{}}
}

// knownBytes is what a measurer holds for each tree.
const knownBytes = 128

func (m *measurer) close() { m.r.drop(knownBytes * len(m.known)) }

// measure returns the extent of a tree. Room is the length of the longest path that the tree may hold.
func (m *measurer) measure(tree git.ID, room int) (e extent, err error) {
	e, found := m.known[tree]
	if !found && room >= 0 {
		e, err = m.read(tree, room)
	}
	if err == nil && e.longestPath > room {
		err = errPathTooLong
	}
	return e, err
}

var errPathTooLong = overLimit("a path would have more than %d bytes or lie too many folders deep, so no checkout could hold it",
	MaxCheckoutPathBytes)

func (m *measurer) read(tree git.ID, room int) (e extent, err error) {
	data, err := m.r.keep(tree, git.Tree)
	defer m.r.drop(len(data))
	for c := m.r.Format().Entries(data); err == nil && c.Exists(); c.Next() {
		name, below := len(c.Name()), extent{}
		if c.Kind() == git.Tree {
			below, err = m.measure(c.ID(), room-name-1)
		} else if c.Kind() == git.Blob && string(c.Name()) == attr.FileName {
			m.attributes[c.ID()] = true
		}
		e.entries += 1 + below.entries
		e.pathBytes += name + below.entries*(name+1) + below.pathBytes
		e.longestPath = max(e.longestPath, name+min(below.entries, 1)+below.longestPath)
		if e.entries > MaxMeasuredEntries {
			return e, overLimit("this would take in more than %d files and folders", MaxMeasuredEntries)
		}
	}
	if err == nil {
		err = m.r.hold(knownBytes)
	}
	if err == nil {
		m.known[tree] = e
	}
	return e, err
}
