package fetch

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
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
	// last lists the commits whose parents are left out, and inner holds those whose parents are not.
	last  []git.ID
	inner map[git.ID]bool
}

// refusal is a fault in the request.
type refusal string

func (r refusal) Error() string { return string(r) }

// deepen notes in answer how the reader's shallow commits change, and returns a request
// for the same objects that deepens nothing. Its haves begin with answer.Unshallow.
// It returns no request if answer is a refusal.
func deepen(source git.Source, request *pb.Fetch, refs Refs, budget Budget, answer *pb.Fetched) (*pb.Fetch, error) {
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
		b, err = findBoundary(source, request, theirs, refs, budget)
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
		if !b.inner[id] {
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

// commitsAmong returns, once each, those of a reader's shallow commits that are stored.
func commitsAmong(source git.Source, ids [][]byte) (commits []git.ID, _ error) {
	seen := map[git.ID]bool{}
	for _, raw := range ids {
		id := git.IDOf(raw)
		switch kind, err := kindOf(source, id); {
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
func peeledCommits(source git.Source, ids [][]byte) (commits []git.ID, _ error) {
	for _, raw := range ids {
		id := git.IDOf(raw)
		kind, err := kindOf(source, id)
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

func findBoundary(source git.Source, request *pb.Fetch, theirs []git.ID, refs Refs, budget Budget) (boundary, error) {
	asked := request.Deepen
	if asked.Depth == wholeHistory {
		b := boundary{inner: map[git.ID]bool{}}
		for _, id := range theirs {
			b.inner[id] = true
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
	excluded, err := resolve(source, refs, asked.Excluded)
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
	b, seen := boundary{inner: map[git.ID]bool{}}, map[git.ID]bool{}
	add := func(id git.ID) {
		if !seen[id] {
			seen[id], b.last = true, append(b.last, id)
		}
	}
	for _, id := range starts {
		add(id)
	}
	for depth := 1; len(b.last) > 0 && !isLast(depth, b.last); depth++ {
		level := b.last
		b.last = nil
		if len(b.inner)+len(level) > budget.commits() {
			return boundary{}, git.ErrLarge
		}
		for _, id := range level {
			commit, err := git.ReadCommit(source, id)
			if err != nil {
				return boundary{}, err
			}
			b.inner[id] = true
			for parent := range commit.Parents() {
				add(parent)
			}
		}
	}
	return b, nil
}

// slopCommits is how many more commits Git reads in case their dates are wrong.
const slopCommits = 5

// outside finds the history that excluded does not reach and that is no older than since.
func outside(source git.Source, wanted, excluded []git.ID, since int64, budget Budget) (boundary, error) {
	// Given both, Git excludes what a commit that is too old reaches, whatever the dates there. A date alone only ends the walk.
	if len(excluded) == 0 {
		source = youngerThan{source, since}
	}
	walk := graph.NewWalk(source)
	for i, id := range slices.Concat(wanted, excluded) {
		if err := walk.Add(id, i >= len(wanted)); err != nil {
			return boundary{}, err
		}
	}
	// An excluded commit may lead to any that is not newer, so the walk goes on until those left are older than all that it has shown.
	limit, oldest, spare := walk.Len()+budget.commits(), int64(math.MaxInt64), slopCommits
	for next := walk.Next(); next != nil && spare > 0; next = walk.Next() {
		if !next.Hidden && next.Time() < since {
			excluded = append(excluded, next.ID)
			if err := walk.Add(next.ID, true); err != nil {
				return boundary{}, err
			}
		}
		if !next.Hidden {
			oldest = min(oldest, next.Time())
		}
		if spare--; !walk.Done() || next.Time() >= oldest {
			spare = slopCommits
		}
		if walk.Len() > limit {
			return boundary{}, git.ErrLarge
		}
		if err := walk.Step(); err != nil {
			return boundary{}, err
		}
	}
	behind := metBehind(walk, excluded)
	leftOut := func(id git.ID) bool { return behind[id] || walk.Node(id).Time() < since }
	b, seen := boundary{inner: map[git.ID]bool{}}, map[git.ID]bool{}
	for queue := slices.Clone(wanted); len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if seen[id] || leftOut(id) {
			continue
		}
		parents := slices.Collect(walk.Node(id).Parents())
		seen[id], queue = true, append(queue, parents...)
		if slices.ContainsFunc(parents, leftOut) {
			b.last = append(b.last, id)
		} else {
			b.inner[id] = true
		}
	}
	if len(seen) == 0 {
		return boundary{}, refusal("no commits selected for shallow requests")
	}
	return b, nil
}

// metBehind returns starts, and what they reach among the commits that a walk has met. One that ends early has not hidden all of those.
func metBehind(walk *graph.Walk, starts []git.ID) map[git.ID]bool {
	behind := map[git.ID]bool{}
	for queue := slices.Clone(starts); len(queue) > 0; queue = queue[1:] {
		if node := walk.Node(queue[0]); node != nil && !behind[node.ID] {
			behind[node.ID], queue = true, slices.AppendSeq(queue, node.Parents())
		}
	}
	return behind
}

// resolve returns the commits that short names of references stand for, by the rules of gitrevisions(7).
func resolve(source git.Source, refs Refs, names []string) ([]git.ID, error) {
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
	return peeledCommits(source, ids)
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
