// Package pack reads and writes Git's packs and their indexes.
package pack

import (
	"errors"
	"io"
	"iter"

	"quorate/internal/git"
)

var errPending = errors.New("not written yet")

// Writer writes a pack. Its first error stays, and Close returns it.
type Writer struct{}

// NewWriter starts a pack of count objects.
func NewWriter(out io.Writer, format git.Format, count int) *Writer { return &Writer{} }

// Object adds a whole object.
func (w *Writer) Object(id git.ID, kind git.Kind, data []byte) {}

// Delta adds an object as a delta to base, which need not be in the pack.
func (w *Writer) Delta(id, base git.ID, delta []byte) {}

// Packed adds an object without compressing it again.
func (w *Writer) Packed(id git.ID, p git.Packed) {}

// Close ends the pack and returns its checksum.
func (w *Writer) Close() ([]byte, error) { return nil, errPending }

// WriteIndex writes the index of a closed pack.
func (w *Writer) WriteIndex(out io.Writer) error { return errPending }

// Diff returns a delta that makes target from base.
func Diff(base, target []byte) []byte { return nil }

// Fold writes those objects of source as a pack that needs no other, and its
// index, and returns the pack's checksum. Deltas among them are kept.
func Fold(source git.Source, ids []git.ID, pack, index io.Writer) ([]byte, error) {
	return nil, errPending
}

// File is a pack on disk with its index, both mapped. It is safe for concurrent use.
type File struct{}

// Open opens NAME.pack, at path, and NAME.idx. It keeps no file descriptor.
func Open(path string, format git.Format) (*File, error) { return nil, errPending }

// Close unmaps the pack. Nothing that Packed returned from it may be used after.
func (f *File) Close() error { return nil }

// Len returns the number of objects.
func (f *File) Len() int { return 0 }

// Has reports whether the pack holds an object.
func (f *File) Has(id git.ID) bool { return false }

// IDs yields the objects' ids in order.
func (f *File) IDs() iter.Seq[git.ID] { return nil }

// Cache keeps inflated objects, for all repositories of a process.
type Cache struct{}

// NewCache returns a cache of that many bytes.
func NewCache(bytes int) *Cache { return &Cache{} }

// Source is a git.Source over single objects and packs.
type Source struct {
	ObjectFormat git.Format
	// Recent returns what git.Packed.Append wrote for an object, or nil. The
	// caller keeps the bytes. A delta's base may be here or in Files. Recent may be nil.
	Recent func(id git.ID) ([]byte, error)
	Files  []*File
	// Cache may be nil: then every read comes from the disk.
	Cache *Cache
}

// Format implements git.Source.
func (s *Source) Format() git.Format { return s.ObjectFormat }

// Kind implements git.Source.
func (s *Source) Kind(id git.ID) (git.Kind, error) { return 0, errPending }

// Read implements git.Source.
func (s *Source) Read(id git.ID) (git.Object, error) { return git.Object{}, errPending }

// Packed implements git.Source.
func (s *Source) Packed(id git.ID) (git.Packed, error) { return git.Packed{}, errPending }
