package fetch

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// This file finds where a shallow reader's history ends. It gives the answers of Git's upload-pack.

// wholeHistory is the depth that git fetch --unshallow asks for.
const wholeHistory = math.MaxInt32

// Unshallowed returns the shallow commits whose history a request asks for, whether its wants reach them or not.
func Unshallowed(request *pb.Fetch) [][]byte {
	if request.Deepen.GetDepth() != wholeHistory {
		return nil
	}
	return request.Shallows
}

// boundary is the end of a history.
type boundary struct {
	// last lists the commits whose parents are left out, and marks says of which they are not.
	last  []git.ID
	marks map[git.ID]mark
}

// mark is what is known of a commit. A history may have millions, so nothing else is kept of one.
type mark uint8

const (
	// taken commits are in the reader's history, and inner ones with their parents.
	taken mark = 1 << iota
	inner
	// The rest are those of a datedWalk.
	met
	queued
	hidden
	tooOld
	behindExcluded
)

// refusal is a fault in the request.
type refusal string

func (r refusal) Error() string { return string(r) }

// deepen notes in answer how the reader's shallow commits change, and returns a request
// for the same objects that deepens nothing. Its haves begin with answer.Unshallow.
// It returns no request if answer is a refusal.
func deepen(source *pack.Source, request *pb.Fetch, refs Refs, budget Budget, answer *pb.Fetched) (*pb.Fetch, error) {
	rest := &pb.Fetch{
		Wants: request.Wants, Haves: request.Haves, Done: true,
		Thin: request.Thin, Offsets: request.Offsets, Filter: request.Filter,
		IncludeTag: request.IncludeTag, IncludeVisibleTags: request.IncludeVisibleTags,
	}
	if request.Deepen == nil && len(request.Shallows) == 0 {
		return rest, nil
	}
	theirs, err := commitsAmong(source, request.Shallows)
	var b boundary
	if err == nil && request.Deepen != nil {
		b, err = findBoundary(source, request, theirs, refs, budget, answer)
	}
	if why, refused := err.(refusal); refused { //nolint:errorlint // It is never wrapped.
		answer.Refusal = string(why)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	wasShallow := map[git.ID]bool{}
	for _, id := range theirs {
		wasShallow[id], rest.Shallows = true, append(rest.Shallows, id.Bytes())
		if b.marks[id]&inner == 0 {
			continue
		}
		commit, err := git.ReadCommit(source, id)
		if err != nil {
			return nil, err
		}
		answer.Unshallow = append(answer.Unshallow, id.Bytes())
		for parent := range commit.Parents() {
			rest.Wants = append(slices.Clip(rest.Wants), parent.Bytes())
		}
	}
	for _, id := range b.last {
		if !wasShallow[id] {
			answer.Shallow = append(answer.Shallow, id.Bytes())
		}
	}
	rest.Shallows, rest.Haves = append(rest.Shallows, answer.Shallow...), slices.Concat(answer.Unshallow, request.Haves)
	return rest, nil
}

// verifiedKind is kindOf for an object that is read, and so checked, only if it is of an expected kind.
func verifiedKind(source *pack.Source, id git.ID, expected ...git.Kind) (git.Kind, error) {
	kind, err := kindOf(source, id)
	if kind != git.None && !slices.Contains(expected, kind) {
		err = source.Verify(id)
	}
	return kind, err
}

// commitsAmong returns, once each, those of a reader's shallow commits that are stored.
func commitsAmong(source *pack.Source, ids [][]byte) (commits []git.ID, _ error) {
	seen := map[git.ID]bool{}
	for _, raw := range ids {
		id := git.IDOf(raw)
		switch kind, err := verifiedKind(source, id, git.Commit); {
		case err != nil:
			return nil, err
		case kind == git.Commit && !seen[id]:
			seen[id], commits = true, append(commits, id)
		case kind != git.Commit && kind != git.None:
			return nil, refusal("invalid shallow object " + id.String())
		}
	}
	return commits, nil
}

// peeledCommits returns the commits that ids name, through any tags. It leaves out all else.
func peeledCommits(source *pack.Source, ids [][]byte) (commits []git.ID, _ error) {
	for _, raw := range ids {
		id := git.IDOf(raw)
		kind, err := verifiedKind(source, id, git.Commit, git.Tag)
		if err == nil {
			id, kind, err = git.Peel(source, id, kind, nil)
		}
		if err != nil {
			return nil, err
		}
		if kind == git.Commit {
			commits = append(commits, id)
		}
	}
	return commits, nil
}

func findBoundary(source *pack.Source, request *pb.Fetch, theirs []git.ID, refs Refs, budget Budget, answer *pb.Fetched) (boundary, error) {
	asked := request.Deepen
	if asked.Depth == wholeHistory {
		b := boundary{marks: map[git.ID]mark{}}
		for _, id := range theirs {
			b.marks[id] = inner
		}
		return b, nil
	}
	wanted, err := peeledCommits(source, request.Wants)
	switch {
	case err != nil:
		return boundary{}, err
	case asked.Depth > 0 && asked.Relative:
		return deeperBy(source, wanted, theirs, int(asked.Depth), budget)
	case asked.Depth > 0:
		return descend(source, wanted, budget, func(depth int, _ []git.ID) bool { return depth == int(asked.Depth) })
	}
	if answer.ExcludedIds = asked.ExcludedIds; len(answer.ExcludedIds) == 0 {
		if answer.ExcludedIds, err = resolve(refs, asked.Excluded); err != nil {
			return boundary{}, err
		}
	}
	excluded, err := peeledCommits(source, answer.ExcludedIds)
	if err != nil {
		return boundary{}, err
	}
	return outside(source, wanted, excluded, asked.Since, budget)
}

// deeperBy goes on for some commits past the nearest of the reader's shallow ones, as Git does from version 2.55.
// Before that it counted from each of them, which could cut off history that the reader had.
func deeperBy(source git.Source, wanted, theirs []git.ID, more int, budget Budget) (boundary, error) {
	if len(theirs) == 0 {
		return boundary{}, nil
	}
	shallow, nearest := map[git.ID]bool{}, 0
	for _, id := range theirs {
		shallow[id] = true
	}
	b, err := descend(source, wanted, budget, func(depth int, level []git.ID) bool {
		if nearest == 0 && slices.ContainsFunc(level, func(id git.ID) bool { return shallow[id] }) {
			nearest = depth
		}
		return nearest > 0 && depth == nearest+more
	})
	if nearest == 0 {
		return boundary{}, err
	}
	return b, err
}

// descend takes the commits by their shortest way from any start, which has depth 1, until it is told that a level is the last.
func descend(source git.Source, starts []git.ID, budget Budget, isLast func(depth int, level []git.ID) bool) (boundary, error) {
	b := boundary{marks: map[git.ID]mark{}}
	add := func(id git.ID) {
		if b.marks[id] == 0 {
			b.marks[id], b.last = taken, append(b.last, id)
		}
	}
	for _, id := range starts {
		add(id)
	}
	for depth := 1; len(b.last) > 0 && !isLast(depth, b.last); depth++ {
		level := b.last
		b.last = nil
		if len(b.marks) > budget.commits() {
			return boundary{}, git.ErrLarge
		}
		for _, id := range level {
			commit, err := git.ReadCommit(source, id)
			if err != nil {
				return boundary{}, err
			}
			b.marks[id] |= inner
			for parent := range commit.Parents() {
				add(parent)
			}
		}
	}
	return b, nil
}

// resolve returns the values of the references that short names stand for, by the rules of gitrevisions(7).
func resolve(refs Refs, names []string) ([][]byte, error) {
	var ids [][]byte
	for _, name := range names {
		before := len(ids)
		head, err := headIfNamed(refs, name)
		if err != nil {
			return nil, err
		}
		if head != nil {
			ids = append(ids, head)
		}
		for _, rule := range []string{"%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"} {
			id, err := refs.Ref(fmt.Sprintf(rule, name))
			if err != nil {
				return nil, err
			}
			if id != nil {
				ids = append(ids, id)
			}
		}
		if len(ids) != before+1 {
			return nil, refusal(fmt.Sprintf("deepen-not %.100q is ambiguous, or is not a reference", name))
		}
	}
	return ids, nil
}

// headIfNamed returns the value of HEAD, which is not stored as a reference, if name is that.
func headIfNamed(refs Refs, name string) ([]byte, error) {
	if name != "HEAD" {
		return nil, nil
	}
	branch, err := refs.HeadBranch()
	if err != nil {
		return nil, err
	}
	return refs.Ref(branch)
}

// grafted is a source in which some commits have no parents, as in a shallow repository.
type grafted struct {
	git.Source
	shallow map[git.ID]bool
}

func withoutParents(source git.Source, commits [][]byte) git.Source {
	if len(commits) == 0 {
		return source
	}
	g := grafted{source, make(map[git.ID]bool, len(commits))}
	for _, id := range commits {
		g.shallow[git.IDOf(id)] = true
	}
	return g
}

func (g grafted) Read(id git.ID) (git.Object, error) {
	return readOrphaned(g.Source, id, func(git.CommitHeader) bool { return g.shallow[id] })
}

// youngerThan is a source in which history ends at each commit from before a time.
type youngerThan struct {
	git.Source
	since int64
}

func (y youngerThan) Read(id git.ID) (git.Object, error) {
	return readOrphaned(y.Source, id, func(commit git.CommitHeader) bool { return commit.Time() < y.since })
}

// readOrphaned reads an object, without its parents if it is a commit for which orphan holds.
func readOrphaned(source git.Source, id git.ID, orphan func(git.CommitHeader) bool) (git.Object, error) {
	object, err := source.Read(id)
	if object.Kind != git.Commit {
		return object, err
	}
	if commit, ok := source.Format().ParseCommit(object.Data); ok && orphan(commit) {
		object.Data = slices.Concat(hex.AppendEncode([]byte("tree "), commit.Tree.Bytes()), []byte("\n"), commit.Rest)
	}
	return object, err
}
