package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/git"
)

// Shape gives the number of entries in a folder at each depth. Files lie at the last.
type Shape []int

// Files returns the number of files in a tree of that shape.
func (s Shape) Files() int {
	files := 1
	for _, width := range s {
		files *= width
	}
	return files
}

// Within reports whether every width is from 1 to maxWidth, for at most maxFiles files.
func (s Shape) Within(maxWidth, maxFiles int) bool {
	files := 1
	for _, width := range s {
		if files *= width; width < 1 || width > maxWidth || files > maxFiles {
			return false
		}
	}
	return true
}

func (s Shape) build(label string, fill func() text) *node {
	if len(s) == 0 {
		return newFile(fill(), text{}, label)
	}
	children := make([]*node, s[0])
	for i := range children {
		children[i] = s[1:].build(label+"/"+strconv.Itoa(i), fill)
	}
	return newFolder(children)
}

// Commit is a commit with its tree. Of its history it keeps only a few ids.
type Commit struct {
	ID       ID
	root     *node
	data     []byte
	unixTime int64
	// ancestors are the nearest that are known, newest first.
	ancestors []ID
}

// rootTime is fixed, so that a repository's first commit follows from its name.
const rootTime = 1_700_000_000

const person = " Quorate Bench <bench@example.com> "

func newCommit(root *node, unixTime int64, message string, parents ...ID) *Commit {
	data := append(append(make([]byte, 0, 320), "tree "...), root.id.String()...)
	for _, parent := range parents {
		data = append(append(data, "\nparent "...), parent.String()...)
	}
	for _, role := range [...]string{"\nauthor", "\ncommitter"} {
		data = append(append(data, role...), person...)
		data = append(strconv.AppendInt(data, unixTime, 10), " +0000"...)
	}
	data = append(append(append(data, "\n\n"...), message...), '\n')
	return &Commit{ID: hash(git.Commit, text{plain: data}), root: root, data: data, unixTime: unixTime}
}

// Root returns a first commit. Equal arguments give the same one.
func Root(shape Shape, label string) *Commit {
	return newCommit(shape.build(label, func() text { return text{} }), rootTime, label)
}

// Child returns a commit on c that changes no file. Equal arguments give the same one.
func (c *Commit) Child(label string) *Commit { return newCommit(c.root, c.unixTime+1, label, c.ID) }

// Haves returns what Git would first offer to a server if c were its newest commit.
func (c *Commit) Haves() []ID {
	const firstHaves = 16
	return append(append(make([]ID, 0, firstHaves), c.ID), c.ancestors[:min(len(c.ancestors), firstHaves-1)]...)
}

// Today returns c with its children dated from now on.
func (c *Commit) Today() *Commit {
	return &Commit{ID: c.ID, root: c.root, data: c.data, unixTime: time.Now().Unix()}
}

// First returns a change on c that follows from the label alone.
func (c *Commit) First(label string) *Change {
	return c.Edit(rand.New(rand.NewPCG(xxhash.Sum64String(label), 0)), 0, 1000, label+" begins")
}

// File returns the id of a file's content.
func (c *Commit) File(file int) ID { return c.file(file).id }

// Change is a commit that rewrites one file of its parent.
type Change struct {
	Parent, Commit *Commit
	File           int
	// delta says that the file begins as it did before, and travels as a delta.
	delta bool
	// line is set if the change is to one line of a shared file.
	line *lineEdit
	// sent describes the entries of its pack, once that is made.
	sent []sentEntry
}

const (
	// overheadBytes is about what a pack takes besides the file's text.
	overheadBytes = 450
)

// Edit returns a change on c whose pack has about packBytes. The label goes
// into the file and is the message, so a new label makes every object new.
func (c *Commit) Edit(rng *rand.Rand, file, packBytes int, label string) *Change {
	change := &Change{Parent: c, File: file}
	path := c.root.path(file)
	kept := path[len(path)-1].parts[0]
	short, blocks := sharedCorpus().cut(rng, max(packBytes-overheadBytes, 32))
	// Most small edits add to the file. Others, and all large ones, replace it.
	head, tail := short, blocks
	change.delta = len(kept.plain) > 0 && len(blocks.plain) == 0 && rng.IntN(4) > 0
	if change.delta {
		head, tail = kept, short
	}
	edited := newFile(head, tail, label)
	edited.version = path[len(path)-1].version + 1
	change.Commit = newCommit(c.root.with(file, edited), c.unixTime+1, label, c.ID)
	change.Commit.ancestors = c.Haves()
	return change
}

// Header is what a commit says of itself.
type Header struct {
	ID, Tree, Parent ID
	Message          string
	data             []byte
}

// ParseHeader reads a commit that has one parent.
func ParseHeader(id ID, data []byte) (Header, error) {
	fields, message, _ := bytes.Cut(data, []byte("\n\n"))
	_, parentField, _ := bytes.Cut(fields, []byte("\nparent "))
	tree, hasTree := ParseID(bytes.TrimPrefix(fields, []byte("tree ")))
	parent, hasParent := ParseID(parentField)
	if !hasTree || !hasParent || bytes.Contains(parentField, []byte("\nparent ")) {
		return Header{}, fmt.Errorf("commit %s does not have one tree and one parent", id)
	}
	return Header{ID: id, Tree: tree, Parent: parent, Message: string(bytes.TrimSuffix(message, []byte("\n"))), data: data}, nil
}

// Replay returns the change that a server made by landing change on c, and
// checks that its tree is c's with that one file, or line, rewritten.
func (c *Commit) Replay(change *Change, landed Header) (*Change, error) {
	file := change.Commit.file(change.File)
	if change.line != nil {
		file = change.line.apply(c.file(change.File))
	}
	root := c.root.with(change.File, file)
	if root.id != landed.Tree {
		return nil, fmt.Errorf("commit %s has tree %s, but landing %s on %s gives %s", landed.ID, landed.Tree, change.Commit.ID, c.ID, root.id)
	}
	return &Change{Parent: c, File: change.File, Commit: &Commit{ID: landed.ID, root: root, data: landed.data, unixTime: time.Now().Unix()}}, nil
}
