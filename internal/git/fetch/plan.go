package fetch

import (
	"bufio"
	"errors"
	"hash/crc32"
	"io"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

var errPoolDamaged = errors.New("an entry of the pool of checkouts does not match its checksum")

// Plan is a pack whose entries are all in a pool's file. It can be written while the pool serves others.
type Plan struct {
	file    PoolFile
	format  git.Format
	entries []planned
	// Encoded counts the entries that the pool lacked.
	Encoded int
}

type planned struct {
	span
	// base is an earlier one of the plan's entries, which this one is to name by its offset, or none.
	base pack.Number
}

// Objects counts the objects of the pack.
func (p *Plan) Objects() int { return len(p.entries) }

// Write writes the pack, and calls yield between its pieces. It checks each entry, as the pack's own checksum would hide a fault of the disk.
func (p *Plan) Write(out io.Writer, yield func() error) error {
	sum := p.format.Checksum()
	c := copier{
		from: bufio.NewReaderSize(&spanReader{file: p.file, left: p.entries, yield: yield}, copyBytes),
		to:   bufio.NewWriterSize(io.MultiWriter(out, sum), copyBytes),
	}
	c.write(pack.AppendHeader(nil, len(p.entries)))
	offsets := make([]uint64, len(p.entries))
	for i, e := range p.entries {
		offsets[i], c.crc, c.left = c.offset, 0, int(e.length)
		if e.base != none {
			c.rebase(p.format, offsets[e.base])
		}
		if c.copyRest(); c.err != nil {
			return c.err
		}
		if c.crc != e.crc {
			return errPoolDamaged
		}
	}
	if err := c.to.Flush(); err != nil {
		return err
	}
	_, err := out.Write(sum.Sum(nil))
	return err
}

// copier copies entries to a pack. Its first error stays.
type copier struct {
	from   *bufio.Reader
	to     *bufio.Writer
	offset uint64
	// left is the unread bytes of the present entry, and crc the sum of the others.
	left int
	crc  uint32
	// header has room for that of any entry.
	header [64]byte
	err    error
}

func (c *copier) write(data []byte) {
	if c.err == nil {
		_, c.err = c.to.Write(data)
		c.offset += uint64(len(data))
	}
}

// peek returns up to so many of the entry's next bytes.
func (c *copier) peek(most int) (data []byte) {
	if c.err == nil {
		data, c.err = c.from.Peek(min(most, c.left))
	}
	return data
}

// pass moves past the bytes that peek has shown.
func (c *copier) pass(data []byte) {
	_, _ = c.from.Discard(len(data)) // They are in the buffer.
	c.crc, c.left = crc32.Update(c.crc, crc32.IEEETable, data), c.left-len(data)
}

// rebase replaces the header of a delta with one that names the base by its offset.
func (c *copier) rebase(format git.Format, base uint64) {
	data := c.peek(len(c.header))
	if c.err != nil {
		return
	}
	e, err := pack.ParseEntryAlone(data, format)
	if err != nil {
		c.err = errPoolDamaged
		return
	}
	c.write(pack.AppendOffsetEntry(c.header[:0], c.offset-base, e.Size))
	c.pass(data[:e.Start])
}

func (c *copier) copyRest() {
	for c.left > 0 && c.err == nil {
		data := c.peek(max(c.from.Buffered(), 1))
		c.write(data)
		c.pass(data)
	}
}

// spanReader reads entries one after another, with one call of the file for those that lie together.
type spanReader struct {
	file  io.ReaderAt
	yield func() error
	left  []planned
	// at and end are what is unread of the entries that have been taken from left.
	at, end int64
}

func (r *spanReader) Read(p []byte) (int, error) {
	for len(r.left) > 0 && (r.at == r.end || r.left[0].at == r.end) {
		if r.at == r.end {
			r.at = r.left[0].at
		}
		r.end, r.left = r.left[0].at+int64(r.left[0].length), r.left[1:]
	}
	if r.at == r.end {
		return 0, io.ErrUnexpectedEOF
	}
	if err := r.yield(); err != nil {
		return 0, err
	}
	n, err := r.file.ReadAt(p[:min(int64(len(p)), r.end-r.at)], r.at)
	r.at += int64(n)
	return n, err
}
