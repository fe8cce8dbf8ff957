package content

import (
	"bytes"
	"math"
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

// NewSourceTree returns a tree whose files have the sizes of source code: log-normal, and 3 KB on average once deflated.
// They are cut at any byte, so that a server which repacks them finds few deltas.
func NewSourceTree(shape Shape) *Tree {
	const medianBytes, sigma, maxBytes = 3000, 1.3, 1 << 20
	rng, plain := rand.New(rand.NewPCG(uint64(shape.Files()), 1)), sharedCorpus().plain
	return &Tree{shape, shape.build("", func() text {
		size := 1 + int(min(medianBytes*math.Exp(sigma*rng.NormFloat64()), maxBytes))
		return text{plain: plain[rng.IntN(len(plain)-size):][:size]}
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
		change := p.next(p.made + len(ids))
		w.change(change, maxDeltaDepth)
		ids = append(ids, change.Commit.ID)
	}
	w.finish()
	p.made += count
	return ids
}

func (p *Past) next(number int) *Change {
	label := p.label + " " + strconv.Itoa(number)
	change := p.last.Edit(p.rng, p.rng.IntN(p.tree.Files()), overheadBytes+p.rng.IntN(meanTextBytes), label)
	p.last = change.Commit
	return change
}

func (p *Past) restored() *Commit {
	return newCommit(p.tree.root, rootTime, p.label+" restored", p.last.ID)
}

// Recall returns the last change of a Past of that many commits, and all of its commits and folders, without packing it.
func (t *Tree) Recall(label string, commits int) (tip *Change, blobless []ID) {
	p := NewPast(t, label, commits)
	blobless = p.last.Skeleton()
	for number := 1; number < commits; number++ {
		blobless = append(blobless, p.next(number).Skeleton()...)
	}
	tip = t.Tip(label, p.restored().ID)
	return tip, append(append(blobless, tip.Parent.ID), tip.Skeleton()...)
}

// Close fills out with a pack of two last commits, and returns the change from one to the other.
func (p *Past) Close(out *bytes.Buffer) *Change {
	restored := p.restored()
	tip := p.tree.Tip(p.label, restored.ID)
	w := newPackWriter(out, len(p.tree.shape)+3)
	w.commit(restored)
	w.change(tip, maxDeltaDepth)
	w.finish()
	return tip
}
