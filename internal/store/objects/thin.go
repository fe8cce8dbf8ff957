package objects

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
)

// A thin pack is one file that only grows. Each fold appends the objects' zlib
// streams as they were pushed, and an index of them. A new index may take in
// the last few, so a lookup has few to search and no stream is ever copied again.
//
// An index is its records, in order of id, and then its summary:
//
//	record:  id, base's id or zeros, kind (1), depth (1), size (6), offset (6), length (4), CRC (4)
//	summary: for each bucket, the number of records up to its end (4) and its CRC (4); a pack.Filter
//
// Numbers are little-endian. The database has each index's place, and its summary's CRC.
const (
	recordNumberBytes = 22
	bucketBytes       = 8
	// recordsPerBucket is about how many a lookup reads.
	recordsPerBucket = 16
	maxIndexes       = 6
)

// The next pushes to a busy repository build on the objects of its last fold, so their places stay in memory if there are this many.
// Fewer are a quiet repository's, which the cleaning of the log has folded.
const minKeptFold, maxKeptFold = 512, 4096

// FullThinPack is the most that a thin pack holds before it takes no more folds. It bounds
// the memory in which an index is made, and the wait for a pack that stock Git can read.
var FullThinPack = Size{Objects: 1 << 17, Bytes: 256 << 20}

// IsFull reports whether the pack is thin, and takes no more folds.
func (p Pack) IsFull() bool { return p.Thin() && p.Size().Exceeds(p.capacity()) }

// capacity is from three quarters of FullThinPack to all of it, by the pack's name, which is random. The replicas of a repository fold
// the same objects. With one capacity they would all complete their packs after the same push, and no quick majority would be left.
func (p Pack) capacity() Size {
	const parts = 1 << 10
	less := xxhash.Sum64String(p.Name) % (parts / 4)
	return Size{FullThinPack.Objects - FullThinPack.Objects*less/parts, FullThinPack.Bytes - FullThinPack.Bytes*less/parts}
}

type thinIndex struct {
	*db.StoredIndex
	file   *disk.File
	format git.Format
	// summary is read on first need.
	summary atomic.Pointer[summary]
	// table, unless nil, is all the records, checked. Only a reader of the whole pack has it.
	table []byte
}

type summary []byte

func buckets(objects uint64) int { return int(objects/recordsPerBucket + 1) }

func bucketOf(id []byte, objects uint64) int {
	bucket, _ := bits.Mul64(binary.BigEndian.Uint64(id), uint64(buckets(objects)))
	return int(bucket)
}

func summaryBytes(objects uint64) int {
	return bucketBytes*buckets(objects) + pack.FilterBytes(int(objects))
}

func (s summary) filter(objects uint64) pack.Filter {
	return pack.Filter(s[bucketBytes*buckets(objects):])
}

// end counts the records up to the end of a bucket.
func (s summary) end(bucket int) int {
	if bucket < 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(s[bucketBytes*bucket:]))
}

func (s summary) sum(bucket int) uint32 { return binary.LittleEndian.Uint32(s[bucketBytes*bucket+4:]) }

func recordBytes(format git.Format) int { return 2*format.Size() + recordNumberBytes }

func appendRecord(b []byte, o *Single) []byte {
	b = o.base.Append(o.id.Append(b))
	if o.base.IsZero() {
		b = append(b, make([]byte, len(o.id.Bytes()))...)
	}
	b = append(b, byte(o.kind), byte(min(o.depth, math.MaxUint8)))
	for _, n := range [...]uint64{o.size, o.Address} {
		b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(n)), uint16(n>>32))
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, o.length), o.sum)
}

func parseRecord(b []byte) Single {
	size := (len(b) - recordNumberBytes) / 2
	id, base, numbers := b[:size], b[size:2*size], b[2*size:]
	const sixBytes = 1<<48 - 1
	o := Single{
		id: git.IDOf(id), kind: git.Kind(numbers[0]), depth: uint32(numbers[1]),
		size: binary.LittleEndian.Uint64(numbers[2:]) & sixBytes, Address: binary.LittleEndian.Uint64(numbers[8:]) & sixBytes,
		length: binary.LittleEndian.Uint32(numbers[14:]), sum: binary.LittleEndian.Uint32(numbers[18:]),
	}
	if len(bytes.TrimLeft(base, "\x00")) > 0 {
		o.base = git.IDOf(base)
	}
	return o
}

func (x *thinIndex) memoryBytes() int {
	bytes := 128
	if s := x.summary.Load(); s != nil {
		bytes += len(*s)
	}
	return bytes
}

func (x *thinIndex) read(offset, length int, sum uint32) ([]byte, error) {
	data, err := pack.Extent{File: x.file, Offset: x.Offset + uint64(offset), Length: uint32(length), Sum: sum}.Read()
	if err != nil {
		return nil, fmt.Errorf("an index of a thin pack: %w", err)
	}
	return data, nil
}

func (x *thinIndex) readSummary() (summary, error) {
	if s := x.summary.Load(); s != nil {
		return *s, nil
	}
	data, err := x.read(int(x.Objects)*recordBytes(x.format), summaryBytes(x.Objects), x.SummarySum)
	if err == nil {
		x.summary.Store(new(summary(data)))
	}
	return data, err
}

func (x *thinIndex) find(id git.ID) (o Single, found bool, err error) {
	raw := id.Bytes()
	s, err := x.readSummary()
	if err != nil || !s.filter(x.Objects).MayHave(raw) {
		return Single{}, false, err
	}
	records, err := x.readBucket(s, bucketOf(raw, x.Objects))
	for record := range slices.Chunk(records, recordBytes(x.format)) {
		if bytes.Equal(record[:x.format.Size()], raw) {
			return parseRecord(record), true, nil
		}
	}
	return Single{}, false, err
}

// findThin returns an object and the index that has it, or nil. A pack of Git's has none.
func (p *Pack) findThin(id git.ID) (Single, *thinIndex, error) {
	if p.folded != nil {
		if found := p.folded.find(id); found != nil {
			return found.single(), p.indexes[len(p.indexes)-1], nil
		}
	}
	for _, x := range slices.Backward(p.indexes) {
		if o, found, err := x.find(id); found || err != nil {
			return o, x, err
		}
	}
	return Single{}, nil, nil
}

// extent returns the place of one of the index's objects. The rest of its pages was pushed at about the same time.
func (x *thinIndex) extent(o *Single) pack.Extent {
	if o.length < pageBytes && o.end() <= x.Offset {
		o.before, o.after = uint16(o.Address%pageBytes), uint16(min(-o.end()%pageBytes, x.Offset-o.end()))
	}
	return o.extent(x.file)
}

func (x *thinIndex) readBucket(s summary, bucket int) ([]byte, error) {
	size := recordBytes(x.format)
	from, to := size*s.end(bucket-1), size*s.end(bucket)
	if x.table != nil {
		return x.table[from:to], nil
	}
	return x.read(from, to-from, s.sum(bucket))
}

// readTable returns all the records, checked.
func (x *thinIndex) readTable() ([]byte, error) {
	if x.table != nil {
		return x.table, nil
	}
	s, err := x.readSummary()
	if err != nil {
		return nil, err
	}
	size := recordBytes(x.format)
	data, err := pack.ReadFull(x.file, int64(x.Offset), int(x.Objects)*size)
	if err != nil {
		return nil, err
	}
	var steps loop.Steps
	for bucket := range buckets(x.Objects) {
		steps.Take()
		if pack.Sum(data[size*s.end(bucket-1):size*s.end(bucket)]) != s.sum(bucket) {
			return nil, fmt.Errorf("%w: an index of a thin pack does not match its checksum", git.ErrDamaged)
		}
	}
	return data, nil
}

func recordsOf(indexes []*thinIndex) (all [][]byte, err error) {
	for _, x := range indexes {
		table, err := x.readTable()
		if err != nil {
			return nil, err
		}
		all = slices.AppendSeq(slices.Grow(all, int(x.Objects)), slices.Chunk(table, recordBytes(x.format)))
	}
	return all, nil
}

// WriteCompleted is WritePack for one of the set's thin packs, whose bases may be anywhere in the set.
// Meter, unless nil, is told of each step of the work, and its error ends it.
func (s Set) WriteCompleted(base string, thin Pack, cache *pack.Cache, meter func(uint64) error) error {
	// Most searches are for its own objects, so it is tried first, with its indexes in memory.
	loaded := Pack{StoredPack: thin.StoredPack}
	for _, x := range thin.indexes {
		table, err := x.readTable()
		if err != nil {
			return s.explain(err)
		}
		loaded.indexes = append(loaded.indexes, &thinIndex{StoredIndex: x.StoredIndex, file: x.file, format: x.format, table: table})
	}
	s.Packs = append(slices.DeleteFunc(slices.Clone(s.Packs), Among([]Pack{thin})), loaded)
	source := s.Source(git.Format(thin.Format))
	source.Cache, source.Meter = cache, meter
	return s.Only(loaded).writePack(base, source, meter)
}

// idsWithBases is IDs, followed by the objects outside the set to which its own are deltas.
func (s Set) idsWithBases() ([]git.ID, error) {
	ids, err := s.IDs()
	if err != nil {
		return nil, err
	}
	var steps loop.Steps
	listed := map[git.ID]bool{} // To make room for all would be one long step.
	for _, id := range ids {
		steps.Take()
		listed[id] = true
	}
	add := func(base git.ID) {
		steps.Take()
		if !base.IsZero() && !listed[base] {
			listed[base], ids = true, append(ids, base)
		}
	}
	for _, p := range s.Packs {
		records, err := recordsOf(p.indexes)
		if err != nil {
			return nil, s.explain(err)
		}
		for _, record := range records {
			add(parseRecord(record).base)
		}
	}
	for o := range s.recents.each {
		add(o.base)
	}
	return ids, nil
}

func (p Pack) thinIDs() ([]git.ID, error) {
	records, err := recordsOf(p.indexes)
	size := git.Format(p.Format).Size()
	offset := func(record []byte) uint64 { return binary.LittleEndian.Uint64(record[2*size+8:]) << 16 }
	loop.Sort(records, func(a, b []byte) int { return cmp.Compare(offset(a), offset(b)) })
	ids := make([]git.ID, len(records))
	var steps loop.Steps
	for i, record := range records {
		steps.Take()
		ids[i] = git.IDOf(record[:size])
	}
	return ids, err
}

// writeIndex sorts records, and writes them with their summary, which it returns.
func writeIndex(out io.Writer, records [][]byte) (summary, error) {
	loop.Sort(records, bytes.Compare)
	objects := uint64(len(records))
	s := make(summary, summaryBytes(objects))
	var run []byte
	var steps loop.Steps
	next := 0
	for bucket := range buckets(objects) {
		for run = run[:0]; next < len(records) && bucketOf(records[next], objects) == bucket; next++ {
			steps.Take()
			s.filter(objects).Add(records[next])
			run = append(run, records[next]...)
		}
		binary.LittleEndian.PutUint32(s[bucketBytes*bucket:], uint32(next))
		binary.LittleEndian.PutUint32(s[bucketBytes*bucket+4:], pack.Sum(run))
		if _, err := out.Write(run); err != nil {
			return nil, err
		}
	}
	_, err := out.Write(s)
	return s, err
}

// indexesThatStay returns how many of a pack's indexes a new one for the added objects does not take in.
func (p Pack) indexesThatStay(added Size) int {
	// A busy repository has many full thin packs, and each new object is looked for in every index.
	if (Size{p.Objects + added.Objects, p.Bytes + added.Bytes}).Exceeds(p.capacity()) {
		return 0
	}
	stay, objects := len(p.indexes), added.Objects
	if stay < maxIndexes {
		return stay
	}
	for stay == maxIndexes || stay > 0 && p.indexes[stay-1].Objects <= objects {
		stay--
		objects += p.indexes[stay].Objects
	}
	return stay
}

// Fold durably appends the recent objects, of which there are some, to a thin
// pack, and returns that pack, which Change.Fold lists. It is the newest thin
// pack of that storage id, unless that is full or sealed. A repository has one fold at a time.
func (s *Set) Fold(storageID uint64, format git.Format, sealed func(Pack) bool) (p Pack, err error) {
	for _, p := range slices.Backward(s.Packs) {
		if p.Thin() && p.StorageId == storageID && !p.IsFull() && !sealed(p) {
			return s.appendTo(p)
		}
	}
	p = Pack{StoredPack: newStoredPack(storageID, format)}
	err = s.addFiles(s.folder.Base(p), func() (err error) {
		p, err = s.appendTo(p)
		return err
	})
	return p, err
}

// appendTo overwrites whatever a fold that was never listed has left past the pack's end.
func (s *Set) appendTo(p Pack) (Pack, error) {
	d, path, format := s.folder.shared.Disk, s.folder.Base(p)+thinExt, git.Format(p.Format)
	recent := s.recents.all()
	stay := p.indexesThatStay(s.RecentSize())
	records, err := recordsOf(p.indexes[stay:])
	if err != nil {
		return Pack{}, err
	}
	placed := make([]Single, 0, len(recent))
	x := &thinIndex{StoredIndex: &db.StoredIndex{Offset: p.Bytes}, file: d.File(path), format: format}
	end, err := d.Extend(path, int64(p.Bytes), disk.KeepsPace, func(file io.Writer) error {
		out := s.Scratch().Metered(file)
		added := make([]byte, 0, len(recent)*recordBytes(format))
		err := eachStream(s.folder.shared.Log, recent, func(logged *Single, stream []byte) error {
			o := *logged
			o.Address, o.before, o.after, x.Offset = x.Offset, 0, 0, x.Offset+uint64(len(stream))
			added, placed = appendRecord(added, &o), append(placed, o)
			_, err := out.Write(stream)
			return err
		})
		if err != nil {
			return err
		}
		records = slices.AppendSeq(records, slices.Chunk(added, recordBytes(format)))
		summary, err := writeIndex(out, records)
		x.Objects, x.SummarySum = uint64(len(records)), pack.Sum(summary)
		x.summary.Store(&summary)
		return err
	})
	if errors.Is(err, io.EOF) {
		return Pack{}, pack.AsDamage(err)
	} else if err != nil {
		return Pack{}, err
	}
	grown := p.CloneVT()
	grown.Bytes, grown.Objects = uint64(end), p.Objects+uint64(len(recent))
	grown.Indexes = append(grown.Indexes[:stay], x.StoredIndex)
	p = Pack{StoredPack: grown, indexes: append(p.indexes[:stay:stay], x)}
	if len(placed) >= minKeptFold && len(placed) <= maxKeptFold {
		p.folded = recentsOf(placed)
	}
	return p, nil
}
