package land

// Nodes store summaries, so whatever changes one needs another key in the database.

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/diff"
	"quorate/internal/git/graph"
)

// maxMergedCommits is the most that one merge since the base may have brought to the branch.
const maxMergedCommits = 10_000

// summarizer works out the summaries of a branch's commits.
type summarizer struct {
	objects Stored
	// headers serves the walk for each merge. Each goes back to where its topic began, so they overlap.
	headers graph.Headers
}

func newSummarizer(objects Stored) summarizer {
	return summarizer{objects: objects, headers: graph.Headers{Source: objects}}
}

// summarize returns the summary of one of the branch's first parents.
func (s *summarizer) summarize(id git.ID) (graph.Summary, error) {
	header, err := git.ReadBrief(s.objects, id)
	if err != nil {
		return graph.Summary{}, err
	}
	summary, err := s.alone(header)
	if err == nil && header.IsMerge() {
		summary.Merge, err = s.merged(slices.Collect(header.Parents()))
	}
	return summary, err
}

func (s *summarizer) alone(c git.CommitHeader) (graph.Summary, error) {
	paths, err := pathsHash(s.objects, c)
	return graph.Summary{Paths: paths, Origin: shortID(originOf(s.objects.Format(), c))}, err
}

func (s *summarizer) merged(parents []git.ID) (*graph.Merge, error) {
	nodes, whole, err := graph.Difference(&s.headers, parents[1:], parents[:1], maxMergedCommits)
	if !whole {
		return &graph.Merge{TooLarge: true}, err
	}
	brought, err := s.stopsOf(nodes)
	return &graph.Merge{Brought: brought}, err
}

// stopsOf summarizes each of some commits alone.
func (s *summarizer) stopsOf(nodes []*graph.Node) (stops []graph.Stop, err error) {
	stops = make([]graph.Stop, len(nodes))
	for i, node := range nodes {
		stops[i].ID = node.ID
		if stops[i].Summary, err = s.alone(node.CommitHeader); err != nil {
			return nil, err
		}
	}
	return stops, nil
}

func shortID(id git.ID) uint32 {
	if id.IsZero() {
		return 0
	}
	return binary.BigEndian.Uint32(id.Bytes())
}

// noPatch is the paths hash of a merge, and of a commit that changes nothing. Git takes neither for a copy of another.
const noPatch = 1

// PathsHash works out Landing.HeadPaths. It depends on the commit alone, so it need not wait for earlier landings.
func PathsHash(objects Stored, id git.ID) (uint32, error) {
	header, err := git.ReadCommit(objects, id)
	if err != nil {
		return 0, err
	}
	return pathsHash(objects, header)
}

// pathsHash is equal for commits that change the same paths. It follows only the first of them down, so it is cheap.
func pathsHash(objects Stored, c git.CommitHeader) (uint32, error) {
	before, err := parentTree(objects, c)
	if err != nil {
		return 0, err
	}
	if c.IsMerge() || before == c.Tree {
		return noPatch, nil
	}
	var sum uint32
	for after, depth := c.Tree, 0; before != after && depth < maxHashedDepth; depth++ {
		r := reader{objects: objects}
		trees, err := r.read(before, after)
		if err != nil {
			return 0, err
		}
		before, after = git.ID{}, git.ID{}
		for was, now := range objects.Format().Changes(trees[0], trees[1]) {
			key := either(was, now)
			sum = crc32.Update(sum, crc32.IEEETable, key.Name())
			if before == after && key.Kind() == git.Tree {
				before, after = was.ID(), now.ID()
			}
		}
	}
	return max(sum, noPatch+1), nil
}

// maxHashedDepth is enough folders to tell most paths apart.
const maxHashedDepth = 16

func parentTree(objects git.Source, c git.CommitHeader) (git.ID, error) {
	if c.FirstParent().IsZero() {
		return git.ID{}, nil
	}
	parent, err := git.ReadCommit(objects, c.FirstParent())
	return parent.Tree, err
}

type patchID [sha256.Size]byte

func (p patchID) short() uint32 { return cmp.Or(binary.BigEndian.Uint32(p[:]), 1) }

// patchOf hashes a commit's change as git patch-id sees it. A file that cannot be compared
// by lines counts by its ids, and a change too large to read by the ids of its two trees.
func patchOf(objects Stored, id git.ID) (patchID, error) {
	c, err := git.ReadCommit(objects, id)
	if err != nil {
		return patchID{}, err
	}
	before, err := parentTree(objects, c)
	if err != nil {
		return patchID{}, err
	}
	// The limit on depth is not the push's, as the result is kept for other pushes.
	r, hash := reader{objects: objects, maxDepth: maxPatchDepth}, sha256.New()
	err = r.eachFile(before, c.Tree, func(was, now git.Entry) (bool, error) {
		patch, err := r.filePatch(was, now)
		hash.Write(append(patch, 0))
		return true, err
	})
	if _, overLimit := errors.AsType[*git.Rejection](err); overLimit {
		return sha256.Sum256(c.Tree.Append(before.Append(nil))), nil
	}
	return patchID(hash.Sum(nil)), err
}

const maxPatchDepth = 2048

func (r *reader) filePatch(was, now git.Entry) ([]byte, error) {
	header := append([]byte(r.pathTo(either(was, now).Name())), 0)
	if modeOf(was) != modeOf(now) {
		header = append(header, modeOf(was)+">"+modeOf(now)...)
	}
	byIDs := now.ID().Append(was.ID().Append(slices.Clip(header)))
	if was.Exists() && was.Kind() != git.Blob || now.Exists() && now.Kind() != git.Blob {
		return byIDs, nil
	}
	texts, err := r.readFiles(was, now)
	if texts == nil || slices.ContainsFunc(texts, diff.IsBinary) {
		return byIDs, err
	}
	if patch, err := diff.AppendPatch(header, texts[0], texts[1]); err == nil {
		return patch, nil
	}
	return byIDs, nil
}
