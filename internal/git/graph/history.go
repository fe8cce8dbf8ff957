package graph

import (
	"slices"
	"sync/atomic"

	"quorate/internal/git"
)

// Commit is a commit's number in one History.
type Commit uint32

// Generation is one for a root, and otherwise one more than the highest of a commit's parents.
type Generation uint32

// History is the shape of a repository's commits, in memory: Git's commit-graph file or the start of another
// History, if there is either, and the commits that have been read since. It is safe for concurrent use.
//
// Invariants:
//   - With a commit it holds all of that commit's ancestors, so generations are exact.
//   - It only grows, and what it holds follows from the commits' ids, so it is never out of date.
//   - That it holds a commit says nothing of whether the commit is stored, or may be shown.
type History struct {
	file      file
	fileBytes int
	base      *History
	// The commits before firstAdded are those of the file or of the base.
	firstAdded Commit
	added      added
	// trunk is the last answer of Ancestors.
	trunk atomic.Pointer[ancestors]
}

// NewHistory returns a history that starts from the contents of a commit-graph file.
// One that is absent or damaged is left out, which costs only time.
func NewHistory(format git.Format, commitGraph []byte) *History {
	h := &History{}
	h.added.init(format)
	if parsed, err := parseFile(commitGraph, format); err == nil {
		h.file, h.fileBytes, h.firstAdded = parsed, len(commitGraph), Commit(parsed.count)
	}
	return h
}

// Fork returns a history that starts with the commits which h has now, and shares their memory. Neither sees what the other adds later.
func (h *History) Fork() *History {
	trunk := h.trunk.Load() // First, so that its commits are counted.
	fork := &History{base: h, firstAdded: Commit(h.Len())}
	fork.added.init(h.added.format)
	fork.trunk.Store(trunk)
	return fork
}

// Shares reports whether a commit is one of those that a fork started with. It has the same number in the history that was forked.
func (h *History) Shares(c Commit) bool { return c < h.Shared() }

// Shared counts those commits.
func (h *History) Shared() Commit {
	if h.base == nil {
		return 0
	}
	return h.firstAdded
}

// Len counts the commits.
func (h *History) Len() int { return int(h.firstAdded) + int(h.added.count.Load()) }

// MemoryBytes estimates the memory held, apart from the base's.
func (h *History) MemoryBytes() int64 {
	return int64(h.fileBytes + h.added.memoryBytes() + h.Len()/8)
}

// Find returns the number of a commit that the history holds.
func (h *History) Find(id git.ID) (Commit, bool) {
	if c, found := h.file.find(id); found {
		return c, true
	}
	if h.base != nil {
		if c, found := h.base.Find(id); found && c < h.firstAdded {
			return c, true
		}
	}
	if place, found := h.added.find(id); found {
		return h.firstAdded + Commit(place), true
	}
	return 0, false
}

// Add returns the number of a stored commit, and reads whichever of its ancestors the history lacks.
func (h *History) Add(source git.Source, id git.ID) (Commit, error) {
	if c, found := h.Find(id); found {
		return c, nil
	}
	// A frame is a commit that waits for its parents' numbers. There may be one for nearly every commit, so it is small.
	type frame struct {
		time                int64
		parents, unnumbered int32
		tree                git.ID
	}
	var (
		frames stack[frame]
		// ids has each frame's commit, and above it those of its parents that are not yet in numbers.
		ids     stack[git.ID]
		numbers []Commit
		parents []git.ID
	)
	frames.push(frame{unnumbered: 1}) // It stands for a child of id.
	ids.push(id)
	for {
		top, next := frames.top(), *ids.top()
		if top.unnumbered == 0 {
			first := len(numbers) - int(top.parents)
			h.insert(newCommit{id: next, tree: top.tree, time: top.time, parents: numbers[first:]})
			numbers = numbers[:first]
			frames.pop()
		} else if c, found := h.Find(next); !found {
			header, err := git.ReadCommit(source, next)
			if err != nil {
				return 0, err
			}
			parents = slices.AppendSeq(parents[:0], header.Parents())
			frames.push(frame{header.Time(), int32(len(parents)), int32(len(parents)), header.Tree})
			for _, parent := range slices.Backward(parents) {
				ids.push(parent)
			}
		} else if next == id {
			return c, nil
		} else {
			numbers = append(numbers, c)
			top.unnumbered--
			ids.pop()
		}
	}
}

func (h *History) insert(commit newCommit) {
	for _, parent := range commit.parents {
		commit.generation = max(commit.generation, h.Generation(parent))
	}
	commit.generation++
	h.added.insert(commit)
}

// holder returns the history that has a commit itself, and whether that is in its file.
func (h *History) holder(c Commit) (_ *History, inFile bool) {
	for h.base != nil && c < h.firstAdded {
		h = h.base
	}
	return h, c < h.firstAdded
}

func (h *History) row(c Commit) row {
	h, inFile := h.holder(c)
	if inFile {
		return h.file.row(c)
	}
	return h.added.row(uint32(c - h.firstAdded))
}

// ID returns a commit's id.
func (h *History) ID(c Commit) git.ID {
	h, inFile := h.holder(c)
	if inFile {
		return git.IDOf(h.file.id(c))
	}
	return git.IDOf(h.added.id(uint32(c - h.firstAdded)))
}

// Tree returns a commit's tree.
func (h *History) Tree(c Commit) git.ID { return git.IDOf(h.row(c).tree()) }

// Time returns a commit's date in seconds. Like Git's own file, it keeps 34 bits, which last until the year 2514.
func (h *History) Time(c Commit) int64 { return h.row(c).time() }

// Generation returns a commit's generation.
func (h *History) Generation(c Commit) Generation { return h.row(c).generation() }

// AppendParents appends a commit's parents in order.
func (h *History) AppendParents(parents []Commit, c Commit) []Commit {
	h, inFile := h.holder(c)
	if inFile {
		return h.row(c).appendParents(parents, h.file.edges)
	}
	return h.row(c).appendParents(parents, h.added.tables.Load().edges)
}

// MayChange reports false only if a commit has the same at a path as its first parent has.
func (h *History) MayChange(c Commit, p Path) bool {
	h, inFile := h.holder(c)
	return !inFile || h.file.mayChange(c, p)
}
