package gittest

import (
	"bytes"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Store keeps objects in memory, as a replica keeps those of recent pushes.
type Store struct {
	pack.Source
	// Lookups counts the questions asked of the store.
	Lookups atomic.Int64
	records map[git.ID]git.Packed
	t       testing.TB
}

// NewStore returns an empty store with a cache.
func NewStore(t testing.TB, format git.Format) *Store {
	s := &Store{records: map[git.ID]git.Packed{}, t: t}
	s.Source = pack.Source{ObjectFormat: format, Cache: pack.NewCache(128 << 20), Scratch: pack.Scratch{Dir: t.TempDir()}}
	s.Recent = func(id git.ID) (git.Packed, bool) {
		s.Lookups.Add(1)
		packed, found := s.records[id]
		return packed, found
	}
	return s
}

// Store returns a store that holds, in one pack, all that revisions reach.
func (r *Repo) Store(revisions ...string) *Store {
	s, prefix := NewStore(r.t, r.Format), filepath.Join(r.t.TempDir(), "pack")
	name := r.Pipe(lines(revisions), "pack-objects", "--quiet", "--revs", "--delta-base-offset", prefix)
	s.Open(fmt.Sprintf("%s-%s.pack", prefix, bytes.TrimSpace(name)))
	return s
}

// Open adds a pack on disk.
func (s *Store) Open(path string) *pack.File {
	file, err := pack.Open(path, s.ObjectFormat)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, file.Close()) })
	s.Files = append(s.Files, file)
	return file
}

// Publish adds the objects that the store lacks.
func (s *Store) Publish(objects iter.Seq2[git.ID, git.Packed]) {
	for id, packed := range objects {
		if _, found := s.records[id]; !found {
			s.records[id] = packed
		}
	}
}

// Add stores an object without checking it.
func (s *Store) Add(object git.Object) git.ID {
	id := Hash(s.ObjectFormat, object)
	s.records[id] = git.Packed{Kind: object.Kind, Size: uint64(len(object.Data)), Deflated: pack.Deflate(object.Data)}
	return id
}

// Hash returns the id of an object that is no attack on SHA-1.
func Hash(format git.Format, object git.Object) git.ID {
	id, err := format.Hash(object.Kind, object.Data)
	if err != nil {
		panic(err)
	}
	return id
}

// Pack returns a pack of whole objects.
func Pack(format git.Format, objects ...git.Object) []byte {
	return WritePack(format, len(objects), func(w *pack.Writer) {
		for _, object := range objects {
			w.Object(Hash(format, object), object.Kind, object.Data)
		}
	})
}

// WritePack returns the pack of the count entries that write adds.
func WritePack(format git.Format, count int, write func(*pack.Writer)) []byte {
	var out bytes.Buffer
	w := pack.NewWriter(&out, format, count)
	write(w)
	if _, err := w.Close(); err != nil {
		panic(err)
	}
	return out.Bytes()
}

// Blob returns a blob.
func Blob(content string) git.Object { return git.Object{Kind: git.Blob, Data: []byte(content)} }

// Entry returns an entry of a tree, given as its mode, a space and its name.
func Entry(modeAndName string, id git.ID) []byte { return id.Append([]byte(modeAndName + "\x00")) }

// Tree returns a tree of those entries, in that order.
func Tree(entries ...[]byte) git.Object {
	return git.Object{Kind: git.Tree, Data: slices.Concat(entries...)}
}

// Commit returns a commit with that date.
func Commit(tree git.ID, seconds int, message string, parents ...git.ID) git.Object {
	data := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		data = fmt.Appendf(data, "parent %s\n", parent)
	}
	const who = "Ada <ada@example.com>"
	return git.Object{Kind: git.Commit, Data: fmt.Appendf(data, "author %s 1 +0000\ncommitter %[1]s %d +0000\n\n%s\n", who, seconds, message)}
}
