package content

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"

	"quorate/internal/git"
)

// appendIDs adds the ids of the folders, or else of the files, at and below n.
func (n *node) appendIDs(ids []ID, folders bool) []ID {
	if folders == (n.children != nil) {
		ids = append(ids, n.id)
	}
	for _, child := range n.children {
		ids = child.appendIDs(ids, folders)
	}
	return ids
}

// Skeleton returns the ids of c and of its folders.
func (c *Commit) Skeleton() []ID { return c.root.appendIDs([]ID{c.ID}, true) }

// Blobs returns the ids of c's files.
func (c *Commit) Blobs() []ID { return c.root.appendIDs(nil, false) }

// BlobsOfPart returns the ids of the files under one entry of c's top folder.
func (c *Commit) BlobsOfPart(part int) []ID { return c.root.children[part].appendIDs(nil, false) }

// Skeleton returns the ids of the commit and of the folders that c made.
func (c *Change) Skeleton() []ID {
	path := c.Commit.root.path(c.File)
	ids := []ID{c.Commit.ID}
	for _, folder := range path[:len(path)-1] {
		ids = append(ids, folder.id)
	}
	return ids
}

// bulkFileBytes is what each file of a large push takes in its pack.
const bulkFileBytes = 4 << 20

// PackBulk fills out with a pack of about that size, of a commit on c whose files are all new. They are random bytes,
// or else text. It returns the ids of the objects, with the commit's first.
func (c *Commit) PackBulk(out *bytes.Buffer, rng *rand.Rand, packBytes int, isText bool, label string) []ID {
	files := make([]*node, (packBytes+bulkFileBytes-1)/bulkFileBytes)
	out.Reset()
	out.Grow(packBytes + packBytes/64)
	w := newPackWriter(out, len(files)+2)
	var seed [32]byte
	copy(seed[:], label)
	noise, room := rand.NewChaCha8(seed), make([]byte, bulkFileBytes)
	for i := range files {
		size := min(bulkFileBytes, packBytes-i*bulkFileBytes)
		head, tail := text{plain: room[:size]}, text{}
		if isText {
			head, tail = sharedCorpus().cut(rng, size)
		} else {
			_, _ = noise.Read(head.plain) // It cannot fail.
		}
		file := newFile(head, tail, label+"/"+strconv.Itoa(i))
		w.whole(file)
		files[i] = &node{id: file.id}
	}
	commit := newCommit(newFolder(files), c.unixTime+1, label, c.ID)
	w.whole(commit.root)
	w.commit(commit)
	w.finish()
	return slices.Concat(commit.Skeleton(), commit.Blobs())
}

// replaced returns an object that one of the changes replaced.
func replaced(changes []*Change, id ID) (git.Object, bool) {
	for _, change := range changes {
		if object, found := change.base(id); found {
			return object, true
		}
	}
	return git.Object{}, false
}
