package pack

import (
	"bufio"
	"cmp"
	"io"
	"runtime/debug"

	"quorate/internal/git"
)

// maxCopiedEntries bounds the memory of VerifyCopy.
const maxCopiedEntries = 1 << 18

// VerifyCopy reads a pack, which may be thin, and returns nil only if each of its entries makes an object of the source.
// An error proves no damage: it is git.ErrLarge if the check would handle more than budget bytes.
func (s *Source) VerifyCopy(copied io.Reader, budget uint64) (err error) {
	defer Guard(debug.SetPanicOnFault(true), &err) // A large base is mapped.
	c := copyCheck{Source: *s, read: counted{Reader: copied}, ids: map[int]git.ID{}}
	c.Meter = func(bytes uint64) error {
		if bytes > budget {
			return git.ErrLarge
		}
		budget -= bytes
		return nil
	}
	c.in = bufio.NewReaderSize(&c.read, 64<<10)
	header, _ := c.in.Peek(HeaderBytes + s.ObjectFormat.Size()) // ParseHeader refuses fewer.
	count, err := ParseHeader(header, s.ObjectFormat)
	if err != nil {
		return err
	}
	if count > maxCopiedEntries || c.Meter(uint64(count)*stepWorkBytes) != nil {
		return git.ErrLarge
	}
	_, _ = c.in.Discard(HeaderBytes) // It is buffered.
	for ; count > 0 && err == nil; count-- {
		err = c.next()
	}
	return err
}

type copyCheck struct {
	Source
	read counted
	in   *bufio.Reader
	// ids has the object that the entry at each offset makes.
	ids map[int]git.ID
}

type counted struct {
	io.Reader
	bytes int
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.bytes += n
	return n, err
}

func (c *copyCheck) next() error {
	offset := c.read.bytes - c.in.Buffered()
	header, err := c.in.Peek(maxEntryHeaderBytes)
	if len(header) == 0 {
		return err
	}
	e, err := parseEntry(header, offset, c.ObjectFormat)
	if err := cmp.Or(err, c.spend(e.Size)); err != nil {
		return err
	}
	_, _ = c.in.Discard(e.Start - offset) // It is buffered.
	hash := c.hashDelta
	if e.Kind != git.None {
		hash = c.hashWhole
	}
	id, err := hash(e)
	if err != nil {
		return err
	}
	c.ids[offset] = id
	if held, err := c.Has(id); !held {
		return cmp.Or(err, git.Absent(id))
	}
	return nil
}

func (c *copyCheck) inflateNext(read func(*inflater) error) error {
	z := inflaters.Get().(*inflater)
	defer z.release()
	return z.run(c.in, read)
}

func (c *copyCheck) hashWhole(e Entry) (git.ID, error) {
	sum := objectHash(c.ObjectFormat, e.Kind, e.Size)
	err := c.inflateNext(copying(sum, e.Size))
	return git.IDOf(sum.Sum(nil)), err
}

// hashDelta takes the base from the source, so nothing of the copy need be kept.
func (c *copyCheck) hashDelta(e Entry) (git.ID, error) {
	if e.Size > MaxHeapBytes {
		return git.ID{}, git.ErrLarge
	}
	delta := make([]byte, e.Size)
	if err := c.inflateNext(filling(delta)); err != nil {
		return git.ID{}, err
	}
	size, err := DeltaSize(delta)
	if err := cmp.Or(err, c.spend(size)); err != nil {
		return git.ID{}, err
	}
	base, err := c.Load(cmp.Or(e.BaseID, c.ids[e.BaseOffset]))
	if base.Kind == git.None {
		return git.ID{}, cmp.Or(err, errDelta)
	}
	defer base.Free()
	sum := objectHash(c.ObjectFormat, base.Kind, size)
	err = patchTo(sum, base.Data, delta)
	return git.IDOf(sum.Sum(nil)), err
}
