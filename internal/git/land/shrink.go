package land

import (
	"math"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// Shrinks reports whether moving references from the old values to the new takes files out of their
// history, of at least twice the size of those that it puts in. It counts each version of a file once, by its
// inflated size, so the answer follows from the ids alone. Values that are not commits or their tags count for nothing.
func Shrinks(objects Objects, olds, news []git.ID) (bool, error) {
	olds, err := commitsOf(objects, olds)
	if err != nil {
		return false, err
	}
	news, err = commitsOf(objects, news)
	if err != nil {
		return false, err
	}
	removed, err := filesOf(objects, olds, news)
	if err != nil || len(removed) == 0 {
		return false, err
	}
	added, err := filesOf(objects, news, olds)
	if err != nil {
		return false, err
	}
	lost, err := sizeOfOnly(objects, removed, added)
	if err != nil {
		return false, err
	}
	gained, err := sizeOfOnly(objects, added, removed)
	return lost > 0 && gained <= lost/2, err
}

func commitsOf(objects Objects, values []git.ID) (commits []git.ID, _ error) {
	for _, id := range values {
		kind, err := objects.Kind(id)
		if err == nil {
			id, kind, err = git.Peel(objects, id, kind, nil)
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

// filesOf returns the blobs that are added or changed by the commits which shown reach and hidden do not.
func filesOf(objects Objects, shown, hidden []git.ID) (map[git.ID]bool, error) {
	commits, _, err := graph.Difference(objects, shown, hidden, math.MaxInt)
	if err != nil {
		return nil, err
	}
	// A stack in place of recursion, as nothing here limits the depth of a stored tree.
	type change struct{ before, after git.ID }
	var stack []change
	for _, c := range commits {
		before, err := parentTree(objects, c.CommitHeader)
		if err != nil {
			return nil, err
		}
		stack = append(stack, change{before, c.Tree})
	}
	blobs, visited := map[git.ID]bool{}, map[git.ID]bool{}
	for len(stack) > 0 {
		next := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if visited[next.after] || next.before == next.after {
			continue
		}
		visited[next.after] = true
		trees, err := (&reader{objects: objects}).read(next.before, next.after)
		if err != nil {
			return nil, err
		}
		for was, now := range objects.Format().Changes(trees[0], trees[1]) {
			if now.Exists() && now.Kind() == git.Tree {
				stack = append(stack, change{was.ID(), now.ID()})
			} else if now.Exists() && now.Kind() == git.Blob {
				blobs[now.ID()] = true
			}
		}
	}
	return blobs, nil
}

// sizeOfOnly adds up the blobs that are not among others.
func sizeOfOnly(objects Objects, blobs, others map[git.ID]bool) (sum uint64, _ error) {
	for id := range blobs {
		if others[id] {
			continue
		}
		size, err := objects.Size(id)
		if err != nil {
			return 0, err
		}
		sum += size
	}
	return sum, nil
}
