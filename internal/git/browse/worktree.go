package browse

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/attr"
	"quorate/internal/git/stock"
)

const (
	// MaxAttributesBytes bounds the .gitattributes files that one run of Git is given.
	MaxAttributesBytes = 32 << 20
	// blockBytes is what each of them, and each folder on the way to it, counts for besides.
	blockBytes = 4 << 10
)

// workTree is a folder with nothing but a tree's .gitattributes files. Before version 2.41 that is the only way to have Git read them.
type workTree struct {
	// path is empty if there are no such files.
	path  string
	files map[string]git.ID
}

// useAttributes has the next runs of Git heed the attributes that a checkout of tree gives to the paths where it differs from other.
func (r *reader) useAttributes(tree, other git.ID) error { return r.useAttributesIn(nil, tree, other) }

// useAttributesIn is useAttributes for only some folders, unless that is nil.
func (r *reader) useAttributesIn(folders map[string]bool, tree, other git.ID) error {
	if r.small {
		return git.ErrLarge
	}
	search := &attributesSearch{r: r, only: folders, found: map[string]git.ID{}}
	if err := search.visit(tree, other, ""); err != nil || maps.Equal(search.found, r.workTree.files) {
		return err
	}
	return r.layOutAttributes(search.found, MaxAttributesBytes-search.bytes)
}

// enter has a command run in the work tree, if there is one.
func (w workTree) enter(cmd *stock.Cmd) {
	if w.path != "" {
		cmd.Dir, cmd.Env = w.path, append(cmd.Env, "GIT_WORK_TREE=.")
	}
}

// layOutAttributes replaces the work tree with one of those files, which may have so many bytes.
func (r *reader) layOutAttributes(files map[string]git.ID, room int) error {
	r.removeWorkTree()
	if len(files) == 0 {
		return nil
	}
	dir, err := os.MkdirTemp(r.source.Scratch.Dir, "attributes-")
	if err != nil {
		return err
	}
	r.workTree = workTree{dir, files}
	return r.fillWorkTree(room)
}

var errAttributesTooLarge = overLimit("the .gitattributes files of the changed folders take more than %d MiB", MaxAttributesBytes>>20)

func (r *reader) fillWorkTree(room int) error {
	root, err := os.OpenRoot(r.workTree.path)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, id := range r.workTree.files {
		data, err := r.keepMade(object{id, git.Blob})
		room -= len(data)
		if err == nil && room < 0 {
			err = errAttributesTooLarge
		}
		if take := r.source.Scratch.Take; err == nil && take != nil {
			err = take(uint64(len(data) + blockBytes*(1+strings.Count(name, "/"))))
		}
		if err == nil {
			err = cmp.Or(root.MkdirAll(filepath.Dir(name), 0o700), root.WriteFile(name, data, 0o600))
		}
		r.drop(len(data))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) removeWorkTree() {
	if r.workTree.path != "" {
		_ = os.RemoveAll(r.workTree.path) // What stays is removed at the next start.
	}
	r.workTree = workTree{}
}

// attributesSearch finds the .gitattributes files in the folders in which one tree differs from another.
type attributesSearch struct {
	r              *reader
	only           map[string]bool
	found          map[string]git.ID
	folders, bytes int
}

func (s *attributesSearch) visit(tree, other git.ID, prefix string) error {
	if s.only != nil && !s.only[prefix] {
		return nil
	}
	s.folders++
	if s.folders > 2*MaxChanges {
		return overLimit("the two sides differ in more than %d files and folders", 2*MaxChanges)
	}
	own, others, err := s.r.keepTrees(tree, other)
	defer s.r.drop(len(own) + len(others))
	if err != nil {
		return err
	}
	file := s.r.entryIn(own, []byte(attr.FileName))
	if file.isFile() {
		s.found[prefix+attr.FileName], s.bytes = file.id, s.bytes+blockBytes*(1+strings.Count(prefix, "/"))
	}
	if s.bytes > MaxAttributesBytes {
		return errAttributesTooLarge
	}
	for was, now := range s.r.Format().Changes(others, own) {
		// An imported tree may have one name twice.
		if now.Kind() != git.Tree || !canCheckOut(prefix, now.Name()) || file.isFile() && string(now.Name()) == attr.FileName {
			continue
		}
		if err := s.visit(now.ID(), was.ID(), prefix+string(now.Name())+"/"); err != nil {
			return err
		}
	}
	return nil
}

// canCheckOut reports whether a folder of a work tree can have an entry of that name.
func canCheckOut(prefix string, name []byte) bool {
	return len(name) <= MaxNameBytes && len(prefix)+len(name) <= MaxCheckoutPathBytes && !bytes.Contains(name, []byte("/")) &&
		string(name) != "." && string(name) != ".." && string(name) != ".git"
}
