package model_test

// This file makes the commits and the files of Git LFS that the steps send. One local repository has them all.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// commit has one text that no other has, and may point to a file.
type commit struct {
	number int
	id     string
	parent *commit
	file   *file
	// secret is the id of the pointer, or else of the text.
	secret string
}

func (c *commit) String() string { return fmt.Sprintf("c%d", c.number) }

// file is one of Git LFS.
type file struct {
	number       int
	id, contents string
}

func (f *file) String() string { return fmt.Sprintf("f%d", f.number) }

type history struct {
	work *gittest.Repo
	// commits is by id.
	commits  map[string]*commit
	allFiles []*file
	noise    *rand.ChaCha8
	failer   *testing.T
}

func newHistory(t *testing.T, seed uint64) *history {
	noise := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	return &history{work: gittest.New(t, git.SHA1), commits: map[string]*commit{}, noise: noise, failer: t}
}

// newFile also puts it where Git LFS would, and so where an import looks.
func (h *history) newFile() *file {
	data := make([]byte, fileBytes)
	_, _ = h.noise.Read(data)
	f := &file{number: len(h.allFiles) + 1, id: harness.LFSID(string(data)), contents: string(data)}
	h.allFiles = append(h.allFiles, f)
	folder := filepath.Join(h.work.Dir, ".git/lfs/objects", f.id[:2], f.id[2:4])
	require.NoError(h.failer, os.MkdirAll(folder, 0o700))
	require.NoError(h.failer, os.WriteFile(filepath.Join(folder, f.id), data, 0o600))
	return f
}

// newCommit takes nil for no parent, and for no file.
func (h *history) newCommit(parent *commit, f *file) *commit {
	c := &commit{number: len(h.commits) + 1, parent: parent, file: f}
	blob := gittest.Blob(fmt.Sprintf("the text of %s\n", c))
	if f != nil {
		blob = gittest.Blob(harness.LFSPointer(f.contents))
	}
	tree := gittest.Tree(gittest.Entry("100644 file", gittest.Hash(git.SHA1, blob)))
	var parents []git.ID
	if parent != nil {
		id, ok := git.SHA1.ParseID([]byte(parent.id))
		require.True(h.failer, ok)
		parents = append(parents, id)
	}
	object := gittest.Commit(gittest.Hash(git.SHA1, tree), 1700000000+c.number, c.String(), parents...)
	h.work.Pipe(gittest.Pack(git.SHA1, blob, tree, object), "unpack-objects", "-q")
	c.id, c.secret = gittest.Hash(git.SHA1, object).String(), gittest.Hash(git.SHA1, blob).String()
	h.commits[c.id] = c
	return c
}

// source gives the local repository exactly those references, and returns its folder.
func (h *history) source(refs map[string]*commit) string {
	var updates []byte
	for _, ref := range branches {
		if tip := refs[ref]; tip != nil {
			updates = fmt.Appendf(updates, "update %s %s\n", ref, tip.id)
		} else {
			updates = fmt.Appendf(updates, "delete %s\n", ref)
		}
	}
	h.work.Pipe(updates, "update-ref", "--stdin")
	return h.work.Dir
}
