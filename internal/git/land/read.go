package land

import (
	"bytes"

	"quorate/internal/git"
)

const (
	// maxReadBytes bounds what one landing reads, as a small tree can name one folder a million times.
	maxReadBytes = 1 << 30
	// treeCostBytes is what the smallest tree counts for.
	treeCostBytes = 16 << 10
	// MaxFileBytes is the largest file that is compared by lines.
	MaxFileBytes = 2 << 20
	// textCost is what a byte of such a file counts for, which allows a landing 64 MiB of them.
	textCost = 16
)

// reader reads trees and files within a budget. It counts what it is asked
// for, cached or not, so that every replica gives up at the same point.
type reader struct {
	objects   Stored
	maxDepth  int
	readBytes int
	// path leads to the folder being read.
	path [][]byte
}

func (r *reader) pathTo(name []byte) string {
	return string(bytes.Join(append(r.path, name), []byte("/")))
}

func (r *reader) spend(bytes int) error {
	r.readBytes += bytes
	if r.readBytes > maxReadBytes {
		return conflict("a change to so many folders and files lands only by fast-forward")
	}
	return nil
}

func (r *reader) read(ids ...git.ID) (trees [3][]byte, err error) {
	if len(r.path) > r.maxDepth {
		return trees, git.Invalid("the depth of a tree is over the limit of %d (max_tree_depth)", r.maxDepth)
	}
	for i, id := range ids {
		trees[i], err = git.ReadAs(r.objects, id, git.Tree)
		if err != nil {
			return trees, err
		}
	}
	return trees, r.spend(treeCostBytes + len(trees[0]) + len(trees[1]) + len(trees[2]))
}

// readFiles returns the contents of entries, of which a missing one is empty. It returns nil if one is over MaxFileBytes.
func (r *reader) readFiles(entries ...git.Entry) ([][]byte, error) {
	contents := make([][]byte, len(entries))
	for i, entry := range entries {
		if !entry.Exists() {
			continue
		}
		size, err := r.objects.Size(entry.ID())
		if err != nil || size > MaxFileBytes {
			return nil, err
		}
		if err := r.spend(textCost * int(size)); err != nil {
			return nil, err
		}
		contents[i], err = git.ReadAs(r.objects, entry.ID(), git.Blob)
		if err != nil {
			return nil, err
		}
	}
	return contents, nil
}

// eachFile calls each, until it returns false, for all but folders in which two trees differ.
func (r *reader) eachFile(before, after git.ID, each func(was, now git.Entry) (bool, error)) error {
	_, err := r.visit(before, after, each)
	return err
}

func (r *reader) visit(before, after git.ID, each func(was, now git.Entry) (bool, error)) (more bool, err error) {
	trees, err := r.read(before, after)
	if err != nil {
		return false, err
	}
	for was, now := range r.objects.Format().Changes(trees[0], trees[1]) {
		if key := either(was, now); key.Kind() == git.Tree {
			r.path = append(r.path, key.Name())
			more, err = r.visit(was.ID(), now.ID(), each)
			r.path = r.path[:len(r.path)-1]
		} else {
			more, err = each(was, now)
		}
		if !more || err != nil {
			return false, err
		}
	}
	return true, nil
}

// either returns whichever of a change's two entries exists.
func either(was, now git.Entry) git.Entry {
	if now.Exists() {
		return now
	}
	return was
}

// modeOf returns an entry's mode as the tree spells it, or nothing if there is no entry.
func modeOf(e git.Entry) string {
	mode, _, _ := bytes.Cut(e.Raw, []byte(" "))
	return string(mode)
}
