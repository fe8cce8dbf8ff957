package land

import (
	"bytes"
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

// upstream is what the branch has gained since a push's base. A commit of the push
// may be among that already: landed before, or as another commit with the same patch.
type upstream struct {
	landing   *Landing
	line      *graph.Line
	head, tip git.ID
	// firsts are head and its first parents, as far as tip does not reach them.
	firsts []commit
	// since is the line after the fork, or nil if that is out of reach.
	since []graph.Stop
	// direct says that the push is one line of commits that starts at the fork.
	direct bool
	// headers serves the walk for each merge since the fork. Each goes back to where its topic began, so they overlap.
	headers graph.Headers
}

// pushed is a commit of the push, with what the branch has of it.
type pushed struct {
	commit
	graph.Summary
	// landedAs is the commit that an earlier landing made of it, if any.
	landedAs commit
	// alike holds the branch's commits that may have the same patch.
	alike []*graph.Stop
}

// lookFor compares commits with all that the branch has gained, in one pass.
func (u *upstream) lookFor(commits []commit) ([]pushed, error) {
	if u.since == nil {
		return nil, conflict("the base of %s is too old to tell what has landed since (over %d commits): git pull --rebase, and land again", u.head, MaxBehind)
	}
	all := make([]pushed, len(commits))
	var wanted [1 << 12]bool
	for i, c := range commits {
		paths, err := u.pathsHash(c)
		if err != nil {
			return nil, err
		}
		all[i] = pushed{commit: c, Summary: graph.Summary{Paths: paths, Origin: shortID(c.id)}}
		wanted[paths%uint32(len(wanted))], wanted[all[i].Origin%uint32(len(wanted))] = true, true
	}
	return all, u.each(u.since, true, func(stop *graph.Stop) error {
		if !wanted[stop.Paths%uint32(len(wanted))] && !wanted[stop.Origin%uint32(len(wanted))] {
			return nil
		}
		for i := range all {
			if err := u.compare(&all[i], stop); err != nil {
				return err
			}
		}
		return nil
	})
}

func (u *upstream) pathsHash(c commit) (uint32, error) {
	if c.id == u.head && u.landing.HeadPaths != 0 {
		return u.landing.HeadPaths, nil
	}
	return u.landing.pathsHash(c)
}

func (u *upstream) compare(p *pushed, stop *graph.Stop) error {
	if stop.Paths == p.Paths && p.Paths != noPatch {
		p.alike = append(p.alike, stop)
	}
	if stop.Origin != p.Origin || !p.landedAs.id.IsZero() {
		return nil
	}
	c, err := u.landing.readCommit(stop.ID)
	if err == nil && originOf(u.landing.Objects.Format(), c.CommitHeader) == p.id {
		p.landedAs = c
	}
	return err
}

// each calls visit for stops and for what their merges brought in, with their summaries filled in.
func (u *upstream) each(stops []graph.Stop, onLine bool, visit func(*graph.Stop) error) error {
	for i := range stops {
		stop := &stops[i]
		if stop.Paths == 0 {
			if err := u.summarize(stop, onLine); err != nil {
				return err
			}
		}
		if stop.Merged != nil {
			if err := u.each(*stop.Merged, false, visit); err != nil {
				return err
			}
		}
		if err := visit(stop); err != nil {
			return err
		}
	}
	return nil
}

func (u *upstream) summarize(stop *graph.Stop, onLine bool) error {
	l := u.landing
	c, err := l.readCommit(stop.ID)
	if err != nil {
		return err
	}
	if onLine && c.IsMerge() {
		parents := slices.Collect(c.Parents())
		nodes, whole, err := graph.Difference(&u.headers, parents[1:], parents[:1], maxMergedCommits)
		if err != nil {
			return err
		}
		if !whole {
			return conflict("%s merged too many commits since your base to tell what has landed: git pull --rebase, and land again", c.id)
		}
		merged := make([]graph.Stop, len(nodes))
		for i, node := range nodes {
			merged[i].ID = node.ID
		}
		u.line.SetMerged(stop, merged)
	}
	stop.Origin = shortID(originOf(l.Objects.Format(), c.CommitHeader))
	stop.Paths, err = l.pathsHash(c)
	return err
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
func PathsHash(objects Objects, id git.ID) (uint32, error) {
	l := Landing{Objects: objects}
	c, err := l.readCommit(id)
	if err != nil {
		return 0, err
	}
	return l.pathsHash(c)
}

// pathsHash is equal for commits that change the same paths. It follows only the first of them down, so it is cheap.
func (l *Landing) pathsHash(c commit) (uint32, error) {
	before, err := l.parentTree(c)
	if err != nil {
		return 0, err
	}
	if c.IsMerge() || before == c.Tree {
		return noPatch, nil
	}
	var sum uint32
	for after, depth := c.Tree, 0; before != after && depth < maxHashedDepth; depth++ {
		r := reader{objects: l.Objects}
		trees, err := r.read(before, after)
		if err != nil {
			return 0, err
		}
		before, after = git.ID{}, git.ID{}
		for was, now := range l.Objects.Format().Changes(trees[0], trees[1]) {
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

func (l *Landing) parentTree(c commit) (git.ID, error) {
	if c.FirstParent().IsZero() {
		return git.ID{}, nil
	}
	parent, err := git.ReadCommit(l.Objects, c.FirstParent())
	return parent.Tree, err
}

// samePatch returns a commit that the branch has gained and that makes p's change, or the zero ID.
func (u *upstream) samePatch(p pushed) (git.ID, error) {
	if len(p.alike) == 0 {
		return git.ID{}, nil
	}
	mine, err := u.landing.patchID(p.id)
	if err != nil {
		return git.ID{}, err
	}
	for _, stop := range p.alike {
		if stop.Patch != 0 && stop.Patch != mine.short() {
			continue
		}
		theirs, err := u.landing.patchID(stop.ID)
		if err != nil {
			return git.ID{}, err
		}
		stop.Patch = theirs.short()
		if theirs != mine {
			continue
		}
		// A commit that the push builds on is no news to it: making its change again is deliberate.
		if known, err := u.buildsOn(stop.ID); !known || err != nil {
			return stop.ID, err
		}
	}
	return git.ID{}, nil
}

// buildsOn reports whether head reaches a commit that the branch has gained since the fork.
func (u *upstream) buildsOn(id git.ID) (bool, error) {
	if onLine, _ := u.line.Find(id); onLine && u.direct {
		return false, nil
	}
	return graph.Reaches(u.landing.Objects, u.head, id)
}

type patchID [sha256.Size]byte

func (p patchID) short() uint32 { return cmp.Or(binary.BigEndian.Uint32(p[:]), 1) }

// patchID hashes a commit's change as git patch-id sees it. A file that cannot be compared
// by lines counts by its ids, and a change too large to read by the ids of its two trees.
func (l *Landing) patchID(id git.ID) (patchID, error) {
	c, err := l.readCommit(id)
	if err != nil {
		return patchID{}, err
	}
	before, err := l.parentTree(c)
	if err != nil {
		return patchID{}, err
	}
	// The limit on depth is not the push's, as the result is kept for other pushes.
	r, hash := reader{objects: l.Objects, maxDepth: maxPatchDepth}, sha256.New()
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

// reachedBefore answers a push whose head the branch reaches: by fast-forward, or under a merge.
func (u *upstream) reachedBefore() (Result, error) {
	head, err := u.landing.readCommit(u.head)
	if err != nil {
		return Result{}, err
	}
	landedAs := head
	if onLine, _ := u.line.Find(u.head); !onLine {
		for i := 0; i < len(u.since) && landedAs.id == u.head; i++ {
			c, err := u.landing.readCommit(u.since[i].ID)
			if err != nil {
				return Result{}, err
			}
			if originOf(u.landing.Objects.Format(), c.CommitHeader) == u.head {
				landedAs = c
			}
		}
	}
	return u.firstAnswer([]pushed{{commit: head, landedAs: landedAs}}), nil
}

// firstAnswer answers a push whose commits, newest first, start with one that has landed.
func (u *upstream) firstAnswer(commits []pushed) Result {
	result, last := Result{Tip: u.tip}, commits[0].landedAs
	result.Before.New, result.Before.Old = last.id, cmp.Or(last.FirstParent(), last.id)
	committer, _ := last.Field("committer ")
	for _, p := range commits[1:] {
		if theirs, _ := p.landedAs.Field("committer "); p.landedAs.id == result.Before.Old && bytes.Equal(theirs, committer) {
			result.Before.Old = p.landedAs.FirstParent()
		}
	}
	return result
}
