package pack

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"quorate/internal/base/loop"
	"quorate/internal/git"
)

const (
	// maxOrderedObjects bounds the packs for which the order of entries is worth
	// its sort and its memory. An entry of a larger one must be inflated to be copied.
	maxOrderedObjects = 1 << numberBits
	numberBits        = 21
	// The order is made once inflating has cost about as much: one entry for this many objects.
	objectsPerCopy = 64
)

// Reader reads a file that does not change.
type Reader interface {
	io.ReaderAt
	Size() (int64, error)
}

// File is a pack on disk with its index. It reads them by system calls, and
// only when it must, so a hung disk stops nobody but its readers, and a pack
// that is not in use costs nothing. It is safe for concurrent use.
type File struct {
	path   string
	format git.Format
	// serial tells the file's entries in a Cache from all others.
	serial          uint64
	data, indexData Reader
	close           func() error

	// These are read on first need. Entries end at dataEnd.
	index   atomic.Pointer[index]
	dataEnd atomic.Int64
	// order has each entry's offset above its number in the index, sorted. It is made after enough copies.
	order  atomic.Pointer[[]uint64]
	copies atomic.Int64
	// filter is made after enough misses.
	filter atomic.Pointer[Filter]
	misses atomic.Int64
}

var serials atomic.Uint64

// Sibling returns the path of the file that belongs to the pack at path and has that extension.
func Sibling(path, extension string) string { return strings.TrimSuffix(path, ".pack") + extension }

// NewFile returns the pack at path, to be read from data and index. It reads nothing yet.
func NewFile(path string, format git.Format, data, index Reader) *File {
	return &File{path: path, format: format, serial: serials.Add(1), data: data, indexData: index, close: func() error { return nil }}
}

type osReader struct{ *os.File }

func (r osReader) Size() (int64, error) { return r.Seek(0, io.SeekEnd) }

// Open opens NAME.pack, at path, and NAME.idx, and keeps both open until Close.
func Open(path string, format git.Format) (*File, error) {
	data, dataErr := os.Open(path)
	index, indexErr := os.Open(Sibling(path, ".idx"))
	f := NewFile(path, format, osReader{data}, osReader{index})
	f.close = func() error { return errors.Join(data.Close(), index.Close()) }
	err := errors.Join(dataErr, indexErr)
	if err == nil {
		_, err = f.Len()
	}
	if err != nil {
		_ = f.Close() // The first error says more.
		return nil, err
	}
	return f, nil
}

// Close closes what Open opened.
func (f *File) Close() error { return f.close() }

// Path returns the path of the pack.
func (f *File) Path() string { return f.path }

// Format returns the format of the pack's ids.
func (f *File) Format() git.Format { return f.format }

func (f *File) damaged(err error) error { return fmt.Errorf("%w: %s: %w", git.ErrDamaged, f.path, err) }

// Unreadable reports whether the device or the file system could not give stored bytes back.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorrupted)
}

// AsDamage marks the errors of a read which show that a stored file is missing, short or unreadable.
func AsDamage(err error) error {
	if !errors.Is(err, git.ErrDamaged) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || Unreadable(err)) {
		return fmt.Errorf("%w: %w", git.ErrDamaged, err)
	}
	return err
}

// ReadFull returns length bytes of a stored file. Its errors have been through AsDamage.
func ReadFull(file io.ReaderAt, offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	if n, err := file.ReadAt(data, offset); n < length {
		return nil, AsDamage(err)
	}
	return data, nil
}

func (f *File) tables() (*index, error) {
	if x := f.index.Load(); x != nil {
		return x, nil
	}
	x, err := readIndex(f.indexData, f.format, maxKeptIndexBytes)
	if err != nil {
		return nil, f.inIndex(err)
	}
	f.index.Store(x)
	return x, nil
}

// KeepIndex reads the whole index into memory, unless it is over maxBytes. That suits work which looks up each object several times.
func (f *File) KeepIndex(maxBytes int64) error {
	x, err := readIndex(f.indexData, f.format, maxBytes)
	if err == nil {
		f.index.Store(x)
	}
	return f.inIndex(err)
}

func (f *File) inIndex(err error) error {
	if err != nil {
		return fmt.Errorf("the index of %s: %w", f.path, err)
	}
	return nil
}

// end returns where the entries end, once the pack is known to match its index.
func (f *File) end() (int, error) {
	if end := f.dataEnd.Load(); end != 0 {
		return int(end), nil
	}
	x, err := f.tables()
	if err != nil {
		return 0, err
	}
	size, err := f.data.Size()
	if err != nil {
		return 0, AsDamage(err)
	}
	header, err := ReadFull(f.data, 0, HeaderBytes+f.format.Size())
	if err != nil {
		return 0, err
	}
	end := size - int64(f.format.Size())
	checksum, err := ReadFull(f.data, end, f.format.Size())
	if err != nil {
		return 0, err
	}
	if count, err := ParseHeader(header, f.format); err != nil || int(count) != x.count || !bytes.Equal(checksum, x.packChecksum) {
		return 0, f.damaged(errors.New("pack does not match its index"))
	}
	f.dataEnd.Store(end)
	return int(end), nil
}

// Len returns the number of objects, if the pack matches its index.
func (f *File) Len() (int, error) {
	if _, err := f.end(); err != nil {
		return 0, err
	}
	return f.index.Load().count, nil
}

// Checksum returns the hash that ends the pack.
func (f *File) Checksum() ([]byte, error) {
	x, err := f.tables()
	if err != nil {
		return nil, err
	}
	return x.packChecksum, nil
}

// ReadAt implements io.ReaderAt over the whole pack.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.data.ReadAt(p, offset)
	return n, AsDamage(err)
}

// MemoryBytes estimates the memory held, which grows with use.
func (f *File) MemoryBytes() int {
	size := 512
	if x := f.index.Load(); x != nil {
		size += x.memoryBytes()
	}
	if order := f.order.Load(); order != nil {
		size += 8 * len(*order)
	}
	if filter := f.filter.Load(); filter != nil {
		size += len(*filter)
	}
	return size
}

// Has reports whether the pack holds an object.
func (f *File) Has(id git.ID) (bool, error) {
	_, found, err := f.find(id)
	return found, err
}

// IsMostlyIn reports whether another pack holds three quarters of a sample of the objects.
func (f *File) IsMostlyIn(other *File) (bool, error) {
	const samples = 32
	x, err := f.tables()
	if err != nil || x.count == 0 {
		return false, err
	}
	shared := 0
	for i := range samples {
		id, err := x.id(i * x.count / samples)
		if err != nil {
			return false, err
		}
		if held, err := other.Has(id); err != nil {
			return false, err
		} else if held {
			shared++
		}
	}
	return 4*shared >= 3*samples, nil
}

// Place returns where an object is in the index, if the pack holds it.
func (f *File) Place(id git.ID) (place int, found bool, _ error) {
	at, found, err := f.find(id)
	return at.number, found, err
}

// find returns an object's place.
func (f *File) find(id git.ID) (at indexed, found bool, err error) {
	filter := f.filter.Load()
	if filter != nil && !filter.MayHave(id.Bytes()) {
		return indexed{}, false, nil
	}
	x, err := f.tables()
	if err != nil {
		return indexed{}, false, err
	}
	at, found, err = x.find(id)
	if err != nil || found || filter != nil || x.count > maxFilteredObjects || int(f.misses.Add(1)) != x.count/objectsPerMiss+1 {
		return at, found, err
	}
	if x.count <= maxAwaitedObjects {
		return indexed{}, false, f.makeFilter(x)
	}
	go func() { _ = f.makeFilter(x) }() // Without it searches read the index, and report any damage.
	return indexed{}, false, nil
}

func (f *File) makeFilter(x *index) error {
	made := NewFilter(x.count)
	err := f.inIndex(x.scan(made.Add))
	if err == nil {
		f.filter.Store(&made)
	}
	return err
}

// ordered returns the order of the entries, or nil while that is not worth making.
func (f *File) ordered() ([]uint64, error) {
	if order := f.order.Load(); order != nil {
		return *order, nil
	}
	x, err := f.tables()
	if err != nil || x.count > maxOrderedObjects || int(f.copies.Add(1)) <= x.count/objectsPerCopy {
		return nil, err
	}
	const sortCostBytes = 64
	new(Work).Add(uint64(x.count) * sortCostBytes)
	order, err := x.offsets()
	if err == nil {
		err = f.VerifyIndex() // The order names the bases of deltas, and nothing else checks that.
	}
	if err != nil {
		return nil, err
	}
	for number, offset := range order {
		order[number] = offset<<numberBits | uint64(number)
	}
	slices.Sort(order)
	f.order.Store(&order)
	return order, nil
}

// span returns the number and the end of the entry at an offset.
func (f *File) span(order []uint64, offset int) (number, end int, err error) {
	end, err = f.end()
	if err != nil {
		return 0, 0, err
	}
	at, _ := slices.BinarySearch(order, uint64(offset)<<numberBits)
	if at+1 < len(order) {
		end = min(end, int(order[at+1]>>numberBits))
	}
	if at == len(order) || int(order[at]>>numberBits) != offset || end <= offset {
		return 0, 0, f.mismatch(offset)
	}
	return int(order[at] % maxOrderedObjects), end, nil
}

func (f *File) checkCRC(at indexed, found uint32) error {
	crc, err := f.index.Load().crc(at.number)
	if err == nil && crc != found {
		return f.mismatch(at.offset)
	}
	return err
}

func (f *File) mismatch(offset int) error {
	return f.damaged(fmt.Errorf("the entry at offset %d does not match the index", offset))
}

// IDs returns the objects' ids in the order of the pack.
func (f *File) IDs() ([]git.ID, error) {
	ids, _, err := f.inOrder()
	return ids, err
}

// inOrder is IDs, with the offset of each.
func (f *File) inOrder() (_ []git.ID, ordered []uint64, _ error) {
	x, err := f.tables()
	if err != nil {
		return nil, nil, err
	}
	offsets, err := x.offsets()
	if err != nil {
		return nil, nil, err
	}
	type numbered struct{ offset, number uint64 }
	sorted := make([]numbered, x.count) // To sort only the numbers would miss the processor's cache at each comparison.
	for number, offset := range offsets {
		sorted[number] = numbered{offset, uint64(number)}
	}
	loop.Sort(sorted, func(a, b numbered) int { return cmp.Compare(a.offset, b.offset) })
	ordered = make([]uint64, x.count)
	places := offsets // Of each id, in the result.
	for place, entry := range sorted {
		ordered[place], places[entry.number] = entry.offset, uint64(place)
	}
	ids := make([]git.ID, x.count)
	err = x.scan(func(id []byte) { ids[places[0]], places = git.IDOf(id), places[1:] })
	return ids, ordered, f.inIndex(err)
}
