package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"

	"quorate/internal/git"
)

// What becomes of a pull request follows from the last digit of its number. Those not named here are fast-forwards.
const (
	fates        = 10
	fateOpen     = 1
	fateMerged   = 3
	fateSquashed = 5
	fateRebased  = 7

	// Of each pullsPerTag pull requests, the last is tagged, and the open ones among the first branchedPulls keep a branch.
	pullsPerTag   = 50
	branchedPulls = 20
	// secondsPerPull spreads half a million over ten years.
	secondsPerPull = 600
)

// Ref is a reference with its value.
type Ref struct {
	Name string
	ID   ID
}

// Reviews writes the history of a repository in which each change came as a pull request, oldest first. Equal calls give the same one.
type Reviews struct {
	// Tip is main's newest commit.
	Tip   *Commit
	files int
	rng   *rand.Rand
	made  int
}

// NewReviews begins a history that is to have that many pull requests.
func NewReviews(tree *Tree, pulls int) *Reviews {
	root := newCommit(tree.root, max(1, rootTime-int64(pulls)*secondsPerPull), "Begin")
	return &Reviews{Tip: root, files: tree.Files(), rng: rand.New(rand.NewPCG(uint64(pulls), 2))}
}

// Batch is a stretch of such a history.
type Batch struct {
	// Refs is the references that it creates, without main.
	Refs []Ref

	nodes   []*node
	changes []*Change
	// commits change no file but those that a change does.
	commits []*Commit
	tags    []text
}

// Next returns the next count pull requests.
func (r *Reviews) Next(count int) *Batch {
	b := &Batch{}
	if r.made == 0 {
		b.nodes, b.commits = r.Tip.root.all(), []*Commit{r.Tip}
	}
	for range count {
		r.made++
		r.review(b, r.made)
		if r.made%pullsPerTag == 0 {
			b.tag(r.Tip, "build-"+strconv.Itoa(r.made))
		}
	}
	return b
}

func (r *Reviews) review(b *Batch, number int) {
	label, file := "Change "+strconv.Itoa(number), r.rng.IntN(1+r.rng.IntN(r.files)) // Some files change far more often than others.
	change := r.Tip.Edit(r.rng, file, overheadBytes+r.rng.IntN(meanTextBytes), label)
	root, now := change.Commit.root, r.Tip.unixTime+secondsPerPull
	head := newCommit(root, now-1, label, r.Tip.ID)
	change.Commit = head
	b.changes, b.Refs = append(b.changes, change), append(b.Refs, Ref{fmt.Sprintf("refs/pull/%d/head", number), head.ID})
	switch number % fates {
	case fateOpen:
		if number%pullsPerTag < branchedPulls {
			b.Refs = append(b.Refs, Ref{fmt.Sprintf("refs/heads/users/%04d/topic-%d", r.rng.IntN(4000), number), head.ID})
		}
		return
	case fateMerged:
		r.Tip = newCommit(root, now, "Merge "+label, r.Tip.ID, head.ID)
	case fateSquashed, fateRebased:
		r.Tip = newCommit(root, now, label, r.Tip.ID)
	default:
		r.Tip = head
		return
	}
	b.commits = append(b.commits, r.Tip)
}

func (b *Batch) tag(c *Commit, name string) {
	tag := text{plain: fmt.Appendf(nil, "object %s\ntype commit\ntag %s\ntagger%s%d +0000\n\n%[2]s\n", c.ID, name, person, c.unixTime)}
	b.tags, b.Refs = append(b.tags, tag), append(b.Refs, Ref{"refs/tags/" + name, hash(git.Tag, tag)})
}

// Pack fills out with the batch's objects, thin against the batches before it.
func (b *Batch) Pack(out *bytes.Buffer) {
	objectsPerChange := 1 + len(b.changes[0].Commit.root.path(0))
	w := newPackWriter(out, len(b.nodes)+len(b.changes)*objectsPerChange+len(b.commits)+len(b.tags))
	for _, n := range b.nodes {
		w.whole(n)
	}
	for _, change := range b.changes {
		w.change(change, maxDeltaDepth)
	}
	for _, c := range b.commits {
		w.commit(c)
	}
	for _, tag := range b.tags {
		w.add(hash(git.Tag, tag), git.Packed{Kind: git.Tag}, tag)
	}
	w.finish()
}
