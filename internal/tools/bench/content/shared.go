package content

import (
	"bytes"
	"fmt"
	"slices"

	"quorate/internal/git"
)

// A shared file has a line for each of its writers, with this many others
// between them, so that two writers' changes merge but share some context.
const linesBetween = 3

func newSharedFile(content []byte) *node {
	file := &node{shared: true, parts: [3]text{2: {plain: content}}}
	file.id = hash(git.Blob, file.parts[:]...)
	return file
}

// Share returns a change on c that makes a file one in which that many writers have a line each.
func (c *Commit) Share(file, writers int, label string) *Change {
	var content []byte
	for line := range writers * (linesBetween + 1) {
		content = fmt.Appendf(content, "dependency_%d_%d = \"example.com/module/v%d\"\n", file, line, line%7)
	}
	return &Change{Parent: c, File: file, Commit: newCommit(c.root.with(file, newSharedFile(content)), c.unixTime+1, label, c.ID)}
}

// EditLine returns a change on c that puts the label in one writer's line of a shared file.
func (c *Commit) EditLine(file, writer int, label string) *Change {
	change := &Change{Parent: c, File: file, line: &lineEdit{writer * (linesBetween + 1), []byte("version = " + label + "\n")}}
	change.Commit = newCommit(c.root.with(file, change.line.apply(c.file(file))), c.unixTime+1, label, c.ID)
	change.Commit.ancestors = c.Haves()
	return change
}

// Written is what a change wrote, without its trees. The zero value is nothing.
type Written struct {
	file int
	id   ID
	line *lineEdit
}

// Written returns what c wrote.
func (c *Change) Written() Written { return Written{c.File, c.Commit.File(c.File), c.line} }

// Has reports whether c has what a change wrote.
func (c *Commit) Has(w Written) bool {
	if w.line != nil {
		return bytes.Contains(c.file(w.file).parts[2].plain, w.line.text)
	}
	return w.id.IsZero() || c.File(w.file) == w.id
}

func (c *Commit) file(file int) *node {
	path := c.root.path(file)
	return path[len(path)-1]
}

// lineEdit replaces one line.
type lineEdit struct {
	number int
	text   []byte
}

func (e *lineEdit) apply(file *node) *node {
	content := file.parts[2].plain
	start := 0
	for range e.number {
		start += bytes.IndexByte(content[start:], '\n') + 1
	}
	end := start + bytes.IndexByte(content[start:], '\n') + 1
	edited := newSharedFile(slices.Concat(content[:start], e.text, content[end:]))
	edited.version = file.version + 1
	return edited
}
