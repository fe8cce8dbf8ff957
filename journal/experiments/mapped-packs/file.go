//go:build ignore

package pack

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/git"
)

// File is a pack on disk with its index, both mapped. It is safe for concurrent use.
type File struct {
	path   string
	format git.Format
	// serial tells the file's entries in a Cache from all others.
	serial          uint64
	data, indexData *Mapping
	index           index
	// byOffset is made when an entry is first copied.
	byOffset atomic.Pointer[[]uint32]
	// filter is made after enough misses.
	filter atomic.Pointer[filter]
	misses atomic.Int64
}

// MaxOrderedObjects bounds the packs for which byOffset is worth its sort and
// its memory. An entry of a larger one must be inflated to be copied.
const MaxOrderedObjects = 1 << 16

var serials atomic.Uint64

// Sibling returns the path of the file that belongs to the pack at path and has that extension.
func Sibling(path, extension string) string { return strings.TrimSuffix(path, ".pack") + extension }

// Open opens NAME.pack, at path, and NAME.idx. It keeps no file descriptor.
func Open(path string, format git.Format) (*File, error) {
	f := &File{path: path, format: format, serial: serials.Add(1)}
	if err := f.open(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *File) open() (err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	if f.data, err = Map(f.path); err != nil {
		return err
	}
	if f.indexData, err = Map(Sibling(f.path, ".idx")); err != nil {
		return err
	}
	if f.index, err = parseIndex(f.indexData, f.format); err != nil {
		return f.damaged(err)
	}
	count, err := ParseHeader(f.data.NeedEnds(f.data.Data), f.format)
	if err != nil {
		return f.damaged(err)
	}
	if int(count) != f.index.count || !bytes.HasSuffix(f.data.Data, f.index.packChecksum) {
		return f.damaged(errors.New("pack does not match its index"))
	}
	return nil
}

func (f *File) damaged(err error) error { return fmt.Errorf("%w: %s: %w", git.ErrDamaged, f.path, err) }

// Close unmaps the pack. Nothing that Packed returned from it may be used after.
func (f *File) Close() error {
	f.index = index{}
	f.data.Free()
	f.indexData.Free()
	return nil
}

// Path returns the path at which the pack was opened.
func (f *File) Path() string { return f.path }

// Checksum returns the hash that ends the pack, valid while it is open.
func (f *File) Checksum() []byte { return f.index.packChecksum }

// Format returns the format of the pack's ids.
func (f *File) Format() git.Format { return f.format }

// ReadAt implements io.ReaderAt over the whole pack.
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	rest := f.data.Data[min(offset, int64(len(f.data.Data))):]
	if n = copy(p, f.data.Need(rest[:min(len(rest), len(p))])); n < len(p) {
		err = io.EOF
	}
	return n, err
}

// Len returns the number of objects.
func (f *File) Len() int { return f.index.count }

// Has reports whether the pack holds an object.
func (f *File) Has(id git.ID) bool {
	_, found := f.find(id)
	return found
}

// order returns the objects' numbers in the order of the pack.
func (f *File) order() []uint32 {
	if kept := f.byOffset.Load(); kept != nil {
		return *kept
	}
	order := f.index.byOffset()
	if len(order) <= MaxOrderedObjects {
		f.byOffset.Store(&order)
	}
	return order
}

// entryAt returns the id and the bytes of the entry at offset, which it has
// checked against the index. In a large pack it returns nothing.
func (f *File) entryAt(offset int) (id git.ID, entry []byte, err error) {
	if f.index.count > MaxOrderedObjects {
		return id, nil, nil
	}
	order, end := f.order(), len(f.data.Data)-f.format.Size()
	at, found := slices.BinarySearchFunc(order, offset, func(i uint32, offset int) int { return f.index.offset(int(i)) - offset })
	if at+1 < len(order) {
		end = min(end, f.index.offset(int(order[at+1])))
	}
	if !found || end <= offset || crc32.ChecksumIEEE(f.data.Need(f.data.Data[offset:end])) != f.index.crc(int(order[at])) {
		return id, nil, f.damaged(fmt.Errorf("the entry at offset %d does not match the index", offset))
	}
	return git.IDOf(f.index.id(int(order[at]))), f.data.Data[offset:end], nil
}

// IDs yields the objects' ids in the order of the pack.
func (f *File) IDs() iter.Seq[git.ID] {
	return func(yield func(git.ID) bool) {
		for _, i := range f.order() {
			if !yield(git.IDOf(f.index.id(int(i)))) {
				return
			}
		}
	}
}
