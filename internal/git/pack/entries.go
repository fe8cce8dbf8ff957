package pack

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"quorate/internal/git"
)

// This file reads the entries of a MultiIndex's files in the order of their packs, without inflating them.

const (
	// stretchReadBytes of a pack are read at a time.
	stretchReadBytes = 256 << 10
	// A bucket has the entries that begin within one stretch of the pack, which is long enough for about entriesPerBucket.
	entriesPerBucket = 8
	// The buckets of a group are sorted together, within the processor's cache, and only once an entry of theirs is needed.
	groupBits = 9
	// gatheredCRCs are looked up in one loop, in which their cache misses overlap.
	gatheredCRCs = 256
)

// entries is the order of a file's entries.
type entries struct {
	// order has each entry's offset above the placeBits of its place in the index. It is sorted by group, and within the groups in sorted.
	// The others have only their first entry in its place, which is where the one before it ends.
	order     []uint64
	placeBits int
	end       int
	// buckets has where in order each bucket begins, and where the last ends. An offset without its low bucketBits names its bucket.
	buckets    []uint32
	bucketBits int
	sorted     Marks
	spare      []uint64
}

func (x *entries) bucket(number int) []uint64 { return x.order[x.buckets[number]:x.buckets[number+1]] }

func (x *entries) groups() int { return len(x.buckets) >> groupBits }

// group returns where in order a group begins and ends.
func (x *entries) group(number int) (from, to int) {
	return int(x.buckets[number<<groupBits]), int(x.buckets[(number+1)<<groupBits])
}

// deal puts each place in its group, given their offsets.
func (x *entries) deal(offsets []uint64) {
	x.bucketBits = bits.Len(uint(x.end / (1 + len(offsets)/entriesPerBucket)))
	shift := x.bucketBits + groupBits
	free := make([]uint32, x.end>>shift+2)
	for _, offset := range offsets {
		free[offset>>shift]++
	}
	for i := 1; i < len(free); i++ {
		free[i] += free[i-1]
	}
	x.order, x.buckets = make([]uint64, len(offsets)), make([]uint32, (len(free)-1)<<groupBits+1)
	for place, offset := range offsets {
		free[offset>>shift]--
		x.order[free[offset>>shift]] = offset<<x.placeBits | uint64(place)
	}
	for number, from := range free {
		x.buckets[number<<groupBits] = from
	}
	for number := range x.groups() {
		if from, to := x.group(number); from < to {
			first := from + slices.Index(x.order[from:to], slices.Min(x.order[from:to]))
			x.order[from], x.order[first] = x.order[first], x.order[from]
		}
	}
}

// sort deals a group's entries to their buckets, and then sorts each of those.
func (x *entries) sort(group int) {
	if !x.sorted.Add(Number(group)) {
		return
	}
	from, to := x.group(group)
	first, shift := group<<groupBits, x.placeBits+x.bucketBits
	x.spare = append(x.spare[:0], x.order[from:to]...)
	for _, entry := range x.spare {
		x.buckets[entry>>shift]++
	}
	for i := first + 1; i < first+1<<groupBits; i++ {
		x.buckets[i] += x.buckets[i-1]
	}
	for _, entry := range x.spare {
		x.buckets[entry>>shift]--
		x.order[x.buckets[entry>>shift]] = entry
	}
	for i := range 1 << groupBits {
		slices.Sort(x.bucket(first + i))
	}
}

func (x *entries) place(i int) Number { return Number(x.order[i] & (1<<x.placeBits - 1)) }

// offset returns where the pack's entry i begins, or where the last ends.
func (x *entries) offset(i int) int {
	if i == len(x.order) {
		return x.end
	}
	return int(x.order[i] >> x.placeBits)
}

func (f *numberedFile) loadEntries() error {
	if f.entries != nil {
		return nil
	}
	end, err := f.end()
	if err != nil {
		return err
	}
	x := &entries{placeBits: bits.Len(uint(f.table.count)), end: end}
	if x.placeBits+bits.Len(uint(end)) > 64 {
		return git.ErrLarge
	}
	offsets, err := f.table.offsets()
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		if offset < HeaderBytes || offset >= uint64(end) {
			return f.mismatch(int(offset))
		}
	}
	x.deal(offsets)
	f.entries = x
	return nil
}

// baseOf returns the object to which an entry of a file is a delta.
func (f *numberedFile) baseOf(id git.ID, offset int) (Number, error) {
	if offset == 0 {
		at, found, err := f.findBase(id)
		if !found {
			return 0, cmp.Or(err, f.damaged(fmt.Errorf("delta base %s is missing", id)))
		}
		return f.numbers.At(Number(at.number)), nil
	}
	i, err := f.entryAt(offset)
	if err != nil {
		return 0, err
	}
	return f.numbers.At(f.entries.place(i)), nil
}

// findBase is find. A pack whose deltas name their bases by id needs a search for each, so after a few it reads the index whole.
func (f *numberedFile) findBase(id git.ID) (_ indexed, found bool, err error) {
	const objectsPerSearch, maxKeptBytes = 256, 16 << 20
	if f.searches++; f.searches == f.table.count/objectsPerSearch {
		table, err := readIndex(f.indexData, f.format, maxKeptBytes)
		if err != nil {
			return indexed{}, false, f.inIndex(err)
		}
		if table.count == f.table.count { // It is, unless the file has been damaged meanwhile.
			f.table = table
		}
	}
	return f.table.find(id)
}

// entryAt returns how many of the pack's entries come before the one at an offset.
func (f *numberedFile) entryAt(offset int) (int, error) {
	if err := f.loadEntries(); err != nil {
		return 0, err
	}
	x := f.entries
	bucket := min(max(offset, 0), x.end) >> x.bucketBits
	x.sort(bucket >> groupBits)
	i, _ := slices.BinarySearch(x.bucket(bucket), uint64(offset)<<x.placeBits)
	if i += int(x.buckets[bucket]); i == len(x.order) || x.offset(i) != offset {
		return 0, f.mismatch(offset)
	}
	return i, nil
}

// storedBase returns the object to which an object's first copy is a delta, if it is one.
func (m *MultiIndex) storedBase(n Number) (base Number, isDelta bool, err error) {
	var l link
	f := m.fileOf(n)
	if f == nil {
		l, err = m.Source.locateStored(m.singles[int(n)-len(m.firstCopy)])
	} else {
		var offset int
		offset, err = f.table.offset(int(n - f.first))
		l = linkAt(f.File, offset)
	}
	if err = cmp.Or(err, l.readHeader()); err != nil || l.whole() {
		return 0, false, err
	}
	if f == nil {
		base, err = m.Number(l.Base)
	} else {
		base, err = f.baseOf(l.Base, l.baseOffset)
	}
	return base, err == nil, err
}

// rawEntry is an entry whose header has been read.
type rawEntry struct {
	Entry
	// base is set if Kind is not.
	number, base Number
	offset, end  int
	crc          uint32

	file *numberedFile
	// data is the bytes of the pack from dataAt on. It is kept from one entry to the next.
	data   []byte
	dataAt int
	source *Source
}

// eachEntry visits, in the order of the pack, those entries of a file whose numbers are wanted, or all if that is nil.
func (m *MultiIndex) eachEntry(f *numberedFile, wanted Marks, visit func(*rawEntry) error) error {
	if err := f.loadEntries(); err != nil {
		return err
	}
	crcs, err := f.table.read(f.table.crcsAt(), 4*f.table.count)
	if err != nil {
		return err
	}
	x := f.entries
	e := &rawEntry{file: f, source: m.Source, data: make([]byte, 0, min(x.end, stretchReadBytes))}
	isWanted := func(i int) bool { return wanted == nil || wanted.Has(f.first+x.place(i)) }
	var gathered [gatheredCRCs]uint32
	var chosen []int
	for group := range x.groups() {
		from, to := x.group(group)
		i := from
		for i < to && !isWanted(i) {
			i++
		}
		if i == to {
			continue
		}
		x.sort(group)
		for chosen, i = chosen[:0], from; i < to; i++ {
			if isWanted(i) {
				chosen = append(chosen, i)
			}
		}
		for batch := range slices.Chunk(chosen, gatheredCRCs) {
			for k, i := range batch {
				gathered[k] = binary.BigEndian.Uint32(crcs[4*int(x.place(i)):])
			}
			for k, i := range batch {
				e.number, e.offset, e.end, e.crc = f.first+x.place(i), x.offset(i), x.offset(i+1), gathered[k]
				if err := e.readHeader(); err != nil {
					return err
				}
				if err := visit(e); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// entry returns one entry of a file, out of the pack's order.
func (m *MultiIndex) entry(f *numberedFile, n Number) (e *rawEntry, err error) {
	e = &rawEntry{number: n, file: f, source: m.Source}
	if e.offset, err = f.table.offset(int(n - f.first)); err != nil {
		return nil, err
	}
	if e.crc, err = f.table.crc(int(n - f.first)); err != nil {
		return nil, err
	}
	i, err := f.entryAt(e.offset)
	if err != nil {
		return nil, err
	}
	e.end = f.entries.offset(i + 1)
	e.data = make([]byte, 0, min(e.end-e.offset, stretchReadBytes))
	return e, e.readHeader()
}

// read returns the entry's bytes from an offset on, or as many of them as are read at a time.
func (e *rawEntry) read(from int) ([]byte, error) {
	to := min(e.end, from+cap(e.data))
	if from < e.dataAt || to > e.dataAt+len(e.data) {
		e.data, e.dataAt = e.data[:min(cap(e.data), e.file.entries.end-from)], from
		if err := e.source.spend(uint64(len(e.data))); err != nil {
			return nil, err
		}
		if n, err := e.file.ReadAt(e.data, int64(from)); n < len(e.data) {
			return nil, err
		}
	}
	return e.data[from-e.dataAt : to-e.dataAt], nil
}

func (e *rawEntry) readHeader() error {
	if e.offset == e.end {
		return e.file.mismatch(e.offset)
	}
	data, err := e.read(e.offset)
	if err != nil {
		return err
	}
	if e.Entry, err = parseEntry(data, e.offset, e.file.format); err != nil || e.Start == e.end {
		return e.file.mismatch(e.offset)
	}
	if e.Kind == git.None {
		e.base, err = e.file.baseOf(e.BaseID, e.BaseOffset)
	}
	return err
}

// copyStream writes the entry without its header. It writes the last bytes only if all of it matches the index's CRC.
func (e *rawEntry) copyStream(out io.Writer) error {
	var crc uint32
	for at := e.offset; at < e.end; {
		data, err := e.read(at)
		if err != nil {
			return err
		}
		if crc = crc32.Update(crc, crc32.IEEETable, data); at+len(data) == e.end && crc != e.crc {
			return e.file.mismatch(e.offset)
		}
		if _, err := out.Write(data[max(0, e.Start-at):]); err != nil {
			return err
		}
		at += len(data)
	}
	return nil
}
