package pack

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"quorate/internal/git"
)

// This file looks at a pack's entries by their offsets, with no need to know whose they are.

// Offset returns where an object's entry begins, if the pack holds it.
func (f *File) Offset(id git.ID) (offset int, found bool, _ error) {
	at, found, err := f.find(id)
	return at.offset, found, err
}

// VerifyEntries returns nil only if the entries at some offsets, and all their bases, have the checksums that the index gives them.
// The index must be sound. Meter is told of each entry's bytes, and its error ends the check.
func (f *File) VerifyEntries(offsets []int, meter func(bytes uint64) error) error {
	crcs, in := map[uint64]uint32{}, bufio.NewReader(nil)
	for _, offset := range offsets {
		for offset != 0 {
			if _, done := crcs[uint64(offset)]; done {
				break
			}
			e, err := f.headerAt(offset)
			if err := cmp.Or(err, meter(stepWorkBytes+e.Size)); err != nil {
				return err
			}
			if crcs[uint64(offset)], err = f.crcOfEntry(in, offset, e); err != nil {
				return err
			}
			offset = e.BaseOffset
		}
	}
	err := f.eachOffset(func(at indexed) error {
		crc, wanted := crcs[uint64(at.offset)]
		if !wanted {
			return nil
		}
		delete(crcs, uint64(at.offset))
		return f.checkCRC(at, crc)
	})
	if err == nil && len(crcs) > 0 {
		err = f.damaged(errors.New("a delta's base is no entry"))
	}
	return err
}

var errLateBase = errors.New("a delta comes before its base")

// HasLateBase reports whether a delta comes before its base, as in a thin pack that was completed.
func (f *File) HasLateBase() (bool, error) {
	err := f.eachOffset(func(at indexed) error {
		e, err := f.headerAt(at.offset)
		if e.BaseOffset > at.offset {
			return errLateBase
		}
		return err
	})
	if errors.Is(err, errLateBase) {
		return true, nil
	}
	return false, err
}

// headerAt gives a delta its BaseOffset, however it names its base.
func (f *File) headerAt(offset int) (Entry, error) {
	var header [maxEntryHeaderBytes]byte
	n, err := f.data.ReadAt(header[:], int64(offset))
	if n == 0 {
		return Entry{}, AsDamage(err)
	}
	e, err := parseEntry(header[:n], offset, f.format)
	if err != nil {
		return Entry{}, f.damaged(err)
	}
	if e.BaseID.IsZero() {
		return e, nil
	}
	base, found, err := f.find(e.BaseID)
	if !found {
		return Entry{}, cmp.Or(err, git.Absent(e.BaseID))
	}
	e.BaseOffset = base.offset
	return e, nil
}

// crcOfEntry inflates an entry, as nothing else says where it ends. In is only a buffer.
func (f *File) crcOfEntry(in *bufio.Reader, offset int, e Entry) (uint32, error) {
	end, err := f.end()
	if err != nil {
		return 0, err
	}
	read := counted{Reader: io.NewSectionReader(f.data, int64(e.Start), int64(max(end-e.Start, 0)))}
	in.Reset(&read)
	z := inflaters.Get().(*inflater)
	defer z.release()
	if err := z.run(in, copying(io.Discard, e.Size)); err != nil {
		return 0, err
	}
	length, sum := e.Start-offset+read.bytes-in.Buffered(), crc32.NewIEEE()
	in.Reset(io.NewSectionReader(f.data, int64(offset), int64(length)))
	_, err = in.WriteTo(sum)
	return sum.Sum32(), err
}

// eachOffset goes through the index in the order of the ids.
func (f *File) eachOffset(each func(indexed) error) error {
	const atOnce = 16 << 10
	x, err := f.tables()
	for first := 0; err == nil && first < x.count; first += atOnce {
		var table []byte
		table, err = x.read(x.offsetsAt()+4*first, 4*min(atOnce, x.count-first))
		for i := 0; err == nil && 4*i < len(table); i++ {
			var offset uint64
			if offset, err = x.widen(binary.BigEndian.Uint32(table[4*i:])); err == nil {
				err = each(indexed{first + i, int(offset)})
			}
		}
	}
	return err
}
