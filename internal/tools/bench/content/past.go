package content

import (
	"bytes"
	"math/rand/v2"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxDeltaDepth is Git's pack.depth.
	maxDeltaDepth = 50
	// meanTextBytes is how much a file, or an edit of the past, holds once deflated.
	meanTextBytes = 200
)

// Tree is a tree whose files hold text. Many repositories may begin from one.
type Tree struct {
	shape Shape
	root  *node
}

// NewTree returns a tree of that shape. Equal shapes give the same one.
func NewTree(shape Shape) *Tree {
	rng := rand.New(rand.NewPCG(uint64(shape.Files()), 0))
	return &Tree{shape, shape.build("", func() text {
		short, _ := sharedCorpus().cut(rng, 1+rng.IntN(2*meanTextBytes))
		return short
	})}
}

// Files returns the number of its files.
func (t *Tree) Files() int { return t.shape.Files() }

// Tip returns the last change of a Past, given the id of that change's parent.
func (t *Tree) Tip(label string, parent ID) *Change {
	return (&Commit{ID: parent, root: t.root, unixTime: rootTime}).First(label)
}

// Past writes the history of a repository, oldest first. Equal calls give the same one.
//
// Its last commit but one restores the tree that it began with. A client can therefore
// build on the tip knowing only two ids, without going through the history again.
type Past struct {
	tree  *Tree
	label string
	rng   *rand.Rand
	last  *Commit
	made  int
}

// NewPast begins a history that will have that many commits before it is closed.
func NewPast(tree *Tree, label string, commits int) *Past {
	root := newCommit(tree.root, rootTime-int64(commits), label)
	return &Past{tree: tree, label: label, rng: rand.New(rand.NewPCG(xxhash.Sum64String(label), 1)), last: root}
}

// Extend fills out with a pack of count more commits, thin against the earlier packs, and returns their ids.
func (p *Past) Extend(out *bytes.Buffer, count int) []ID {
	ids := make([]ID, 0, count)
	var nodes []*node
	if p.made == 0 {
		nodes, ids = p.tree.root.all(), append(ids, p.last.ID)
	}
	objectsPerChange := len(p.tree.shape) + 2
	w := newPackWriter(out, len(ids)+len(nodes)+(count-len(ids))*objectsPerChange)
	if p.made == 0 {
		w.commit(p.last)
	}
	for _, n := range nodes {
		w.whole(n)
	}
	for len(ids) < count {
		label := p.label + " " + strconv.Itoa(p.made+len(ids))
		change := p.last.Edit(p.rng, p.rng.IntN(p.tree.Files()), overheadBytes+p.rng.IntN(meanTextBytes), label)
		w.change(change, maxDeltaDepth)
		p.last, ids = change.Commit, append(ids, change.Commit.ID)
	}
	w.finish()
	p.made += count
	return ids
}

// Close fills out with a pack of two last commits, and returns the change from one to the other.
func (p *Past) Close(out *bytes.Buffer) *Change {
	restored := newCommit(p.tree.root, rootTime, p.label+" restored", p.last.ID)
	tip := p.tree.Tip(p.label, restored.ID)
	w := newPackWriter(out, len(p.tree.shape)+3)
	w.commit(restored)
	w.change(tip, maxDeltaDepth)
	w.finish()
	return tip
}
