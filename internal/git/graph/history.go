package graph

import (
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/git"
)

// addedCommitBytes is what a commit outside the file takes, with its place in the map.
const addedCommitBytes = 208

// Commit is a commit's number in one History.
type Commit uint32

// Generation is one for a root, and otherwise one more than the highest of a commit's parents.
type Generation uint32

// History is the shape of a repository's commits, in memory: Git's commit-graph file, if there
// is one, and the commits that have been read since. It is safe for concurrent use.
//
// Invariants:
//   - With a commit it holds all of that commit's ancestors, so generations are exact.
//   - It only grows, and what it holds follows from the commits' ids, so it is never out of date.
//   - That it holds a commit says nothing of whether the commit is stored, or may be shown.
type History struct {
	file      file
	fileBytes int
	// added is read without the lock. Its items never change.
	added   atomic.Pointer[[]addedCommit]
	mu      sync.RWMutex
	numbers map[git.ID]Commit
	// trunk is the last answer of Ancestors.
	trunk atomic.Pointer[ancestors]
}

type addedCommit struct {
	id, tree   git.ID
	generation Generation
	time       int64
	parents    []Commit
}

// NewHistory returns a history that starts from the contents of a commit-graph file.
// One that is absent or damaged is left out, which costs only time.
func NewHistory(format git.Format, commitGraph []byte) *History {
	h := &History{numbers: map[git.ID]Commit{}}
	h.added.Store(new([]addedCommit))
	if parsed, err := parseFile(commitGraph, format); err == nil {
		h.file, h.fileBytes = parsed, len(commitGraph)
	}
	return h
}

// Len counts the commits.
func (h *History) Len() int { return int(h.file.count) + len(*h.added.Load()) }

// MemoryBytes estimates the memory held.
func (h *History) MemoryBytes() int64 {
	return int64(h.fileBytes + len(*h.added.Load())*addedCommitBytes + h.Len()/8)
}

// Find returns the number of a commit that the history holds.
func (h *History) Find(id git.ID) (Commit, bool) {
	if c, found := h.file.find(id); found {
		return c, true
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	c, found := h.numbers[id]
	return c, found
}

// Add returns the number of a stored commit, and reads whichever of its ancestors the history lacks.
func (h *History) Add(source git.Source, id git.ID) (Commit, error) {
	// Each frame is a parent of the one before. The first stands for a child of id.
	type frame struct {
		addedCommit
		unnumbered []git.ID
	}
	if c, found := h.Find(id); found {
		return c, nil
	}
	for stack := []frame{{unnumbered: []git.ID{id}}}; ; {
		top := &stack[len(stack)-1]
		if len(top.unnumbered) == 0 {
			if len(stack) == 1 {
				return top.parents[0], nil
			}
			h.insert(top.addedCommit)
			stack = stack[:len(stack)-1]
			continue
		}
		parent := top.unnumbered[0]
		if c, found := h.Find(parent); found {
			top.parents, top.unnumbered = append(top.parents, c), top.unnumbered[1:]
			continue
		}
		header, err := git.ReadCommit(source, parent)
		if err != nil {
			return 0, err
		}
		stack = append(stack, frame{addedCommit{id: parent, tree: header.Tree, time: header.Time()}, slices.Collect(header.Parents())})
	}
}

func (h *History) insert(commit addedCommit) {
	for _, parent := range commit.parents {
		commit.generation = max(commit.generation, h.Generation(parent))
	}
	commit.generation++
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, found := h.numbers[commit.id]; !found {
		h.numbers[commit.id] = Commit(h.Len())
		added := append(*h.added.Load(), commit)
		h.added.Store(&added)
	}
}

func (h *History) inFile(c Commit) bool { return uint32(c) < h.file.count }

func (h *History) addedAt(c Commit) *addedCommit { return &(*h.added.Load())[uint32(c)-h.file.count] }

// ID returns a commit's id.
func (h *History) ID(c Commit) git.ID {
	if h.inFile(c) {
		return git.IDOf(h.file.id(c))
	}
	return h.addedAt(c).id
}

// Tree returns a commit's tree.
func (h *History) Tree(c Commit) git.ID {
	if h.inFile(c) {
		return git.IDOf(h.file.tree(c))
	}
	return h.addedAt(c).tree
}

// Time returns a commit's date in seconds. Like Git's own file, it keeps 34 bits, which last until the year 2514.
func (h *History) Time(c Commit) int64 {
	if h.inFile(c) {
		return h.file.time(c)
	}
	return h.addedAt(c).time & maxTime
}

// Generation returns a commit's generation.
func (h *History) Generation(c Commit) Generation {
	if h.inFile(c) {
		return h.file.generation(c)
	}
	return h.addedAt(c).generation
}

// AppendParents appends a commit's parents in order.
func (h *History) AppendParents(parents []Commit, c Commit) []Commit {
	if h.inFile(c) {
		return h.file.appendParents(parents, c)
	}
	return append(parents, h.addedAt(c).parents...)
}

// MayChange reports false only if a commit has the same at a path as its first parent has.
func (h *History) MayChange(c Commit, p Path) bool { return !h.inFile(c) || h.file.mayChange(c, p) }
