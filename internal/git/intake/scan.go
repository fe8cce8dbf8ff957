package intake

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"hash/crc32"
	"runtime/debug"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// maxKeptBytes is how much of a pack stays inflated between the scan and the resolving.
const maxKeptBytes = 4 << 20

// arenaBytes holds all the objects of most packs. Memory that is used again stays in the processor's cache.
const arenaBytes = 1 << 20

// item is one entry of a pack. Item zero is never used, so zero means none.
type item struct {
	offset int
	crc    uint32
	slot   int32
	// deltas is the first entry that names this one as its base by offset.
	// Sibling is the next with the same base as this one.
	deltas, sibling int32
	// tree is the slot of a commit's or a tag's tree, and parent that of a commit's first parent.
	tree, parent int32
	// firstLink is the slot of the first object that it was found to refer to, if any.
	firstLink int32
	whole     bool
	// wide says that the entry is a tree which has added many links.
	wide bool
}

// job is the checking of one pack, in three steps: scan finds the entries and
// holds them against the limits, resolve makes, hashes and checks each object,
// and finish looks at how they refer to each other.
type job struct {
	ctx    context.Context
	source *pack.Source
	format git.Format
	limits limits
	// data is the pack without its checksum.
	data []byte
	// mapping has data, unless that is on the heap.
	mapping *pack.Mapping
	items   pack.Array[item]
	// blobIDs has, for each item, the id that a Scan has found for it, or zero. It is empty after any other scan.
	blobIDs pack.Array[git.ID]
	// kept holds the first entries inflated, in arena if they fit, apart from blobs in blobIDs. Nothing may refer to the arena after free.
	kept  [][]byte
	arena []byte
	// room is what is left of the arena.
	room []byte
	// checksums has a hash for each format that has been met, and sum is room for its result.
	checksums [git.SHA256 + 1]hash.Hash
	sum       [sha256.Size]byte
	// into, unless nil, is given each object, after its base. Only the worker solo then runs.
	into *Checked
	solo worker
	// span is set if a majority has accepted the pack.
	span *Span
	// own holds the objects that must come from the pack, though the repository has them.
	own map[git.ID]bool
	// comparedBytes is the work that sameAsStored has done.
	comparedBytes uint64
	// taken is the last number that a worker has taken, and depthBytes the work that checkDepth has done.
	taken      atomic.Int32
	depthBytes atomic.Uint64

	// mu guards the rest while workers run.
	mu sync.Mutex
	table
	nestings pack.Array[nesting]
}

var idleJobs = sync.Pool{New: func() any { return &job{arena: make([]byte, arenaBytes)} }}

// newJob returns a job that must be freed. It has the tables of an earlier one, so a small pack needs no new ones.
func newJob(ctx context.Context, source *pack.Source) *job {
	j := idleJobs.Get().(*job)
	j.ctx, j.source = ctx, source
	return j
}

func (j *job) free() {
	j.reset()
	*j = job{
		items: j.items, nestings: j.nestings, table: table{slots: j.slots, buckets: j.buckets}, kept: j.kept, arena: j.arena,
		solo: worker{links: j.solo.links, folders: j.solo.folders}, checksums: j.checksums,
	}
	idleJobs.Put(j)
}

// reset forgets all that was learned from the pack.
func (j *job) reset() {
	j.items.Reset()
	j.blobIDs.Reset()
	j.slots.Reset()
	j.buckets.Reset()
	j.nestings.Reset()
	clear(j.kept)
	j.kept, j.room = emptied(j.kept), j.arena
	j.solo = worker{job: j, ctx: j.ctx, links: emptied(j.solo.links), folders: j.solo.folders}
}

// emptied returns a slice of no length, which has the memory of s if that is little.
func emptied[T any](s []T) []T {
	if cap(s) > pack.MaxReused {
		return nil
	}
	return s[:0]
}

// carve returns that many bytes of the arena, or nil.
func (j *job) carve(size uint64) (piece []byte) {
	if size <= uint64(len(j.room)) {
		piece, j.room = j.room[:size:size], j.room[size:]
	}
	return piece
}

// item is Array.At for an item.
func (j *job) item(i int32) *item { return j.items.At(int(i)) }

// entry returns the header and the zlib stream of an item that scan has accepted.
func (j *job) entry(i int32) (pack.Entry, []byte) {
	e, _ := j.mapping.Entry(j.data, j.item(i).offset, j.format)
	end := len(j.data)
	if int(i)+1 < j.items.Len {
		end = j.item(i + 1).offset
	}
	return e, j.mapping.Need(j.data[e.Start:end:end])
}

func (j *job) scan(data []byte) (err error) {
	j.reset()
	j.scratch = j.source.Scratch
	count, err := pack.ParseHeader(j.mapping.NeedEnds(data), j.format)
	if err != nil {
		return git.Invalid("%v", err)
	}
	if uint64(count) > j.limits.objects {
		return overLimit("the number of objects", j.limits.objects, "max_objects")
	}
	j.data = data[:len(data)-j.format.Size()]
	if j.span != nil { // The pack has matched a stronger hash.
		return j.scanEntries(int(count))
	}
	if len(data) < parallelAboveBytes {
		return cmp.Or(j.checksum(data), j.scanEntries(int(count)))
	}
	loop.Compute()
	var sum errgroup.Group
	sum.Go(func() error { return j.checksum(data) })
	defer func() { err = cmp.Or(sum.Wait(), err) }() // Also after a fault, as another pack may get the job.
	return j.scanEntries(int(count))
}

func (j *job) checksum(data []byte) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	if j.checksums[j.format] == nil {
		j.checksums[j.format] = j.format.Checksum()
	}
	sum := j.checksums[j.format]
	sum.Reset()
	for piece := range pack.Pieces(j.data) {
		sum.Write(j.mapping.Need(piece))
	}
	if !bytes.HasSuffix(data, sum.Sum(j.sum[:0])) {
		return git.Invalid("pack is cut short or corrupt, or has bytes after its end: its checksum does not match")
	}
	return nil
}

func (j *job) scanEntries(count int) error {
	const minEntryBytes = 9
	if count > len(j.data)/minEntryBytes {
		return git.Invalid("pack is cut short")
	}
	if err := cmp.Or(j.items.Reserve(j.scratch, count+1), j.slots.Reserve(j.scratch, count+8), j.spread(count+8)); err != nil {
		return err
	}
	j.items.Push(item{})
	j.slots.Push(slot{})
	j.kept = append(j.kept, nil)
	s := scanner{job: j, offset: pack.HeaderBytes}
	for range count {
		if err := cmp.Or(j.ctx.Err(), s.next()); err != nil {
			return err
		}
	}
	if s.offset != len(j.data) {
		return git.Invalid("pack has bytes after its last object")
	}
	return nil
}

type scanner struct {
	*job
	offset    int
	keptBytes uint64
	work      pack.Work
	// expandedBytes counts what the entries so far inflate to, and what their deltas make.
	expandedBytes uint64
	// baseBytes counts the bases that deltas name by id, which may have to be read from the repository.
	baseBytes uint64
}

func (s *scanner) next() error {
	e, err := s.mapping.Entry(s.data, s.offset, s.format)
	if err != nil {
		return corrupt(s.offset, err)
	}
	if err := s.expand(e.Size); err != nil {
		return err
	}
	s.mapping.NeedStream(s.data[e.Start:], e.Size)
	head, length, err := s.inflate(e)
	if err != nil {
		return corrupt(s.offset, err)
	}
	end := e.Start + length
	next := item{offset: s.offset, whole: e.Kind != git.None}
	if s.into == nil { // Only a staged pack gets an index.
		for piece := range pack.Pieces(s.data[s.offset:end]) {
			next.crc = crc32.Update(next.crc, crc32.IEEETable, piece)
		}
	}
	if !next.whole {
		next.sibling, err = s.delta(e, head)
		if err != nil {
			return err
		}
	}
	s.items.Push(next)
	s.offset = end
	return nil
}

// delta holds a delta that begins with head against the limits, and is chain.
func (s *scanner) delta(e pack.Entry, head []byte) (sibling int32, _ error) {
	baseSize, size, err := pack.DeltaSizes(head)
	if err != nil {
		return 0, corrupt(s.offset, err)
	}
	if err := s.expand(size); err != nil {
		return 0, err
	}
	sibling, err = s.chain(e)
	switch {
	case err != nil || !s.limits.guardsReaders:
		return sibling, err
	case size == 0 && !s.limits.lenient: // An old backup may have one, and Git cannot mend it. The store does, before Git sees it.
		return 0, corrupt(s.offset, errors.New("a delta makes an empty object, which Git cannot read"))
	case max(baseSize, size) > pack.MaxDeltaBytes:
		return 0, git.Invalid("an object over the fixed limit of %d is part of a delta: send it whole, as Git does by default", pack.MaxDeltaBytes)
	case e.BaseOffset == 0 && sibling == 0:
		s.baseBytes += baseSize
	}
	if s.baseBytes > s.limits.expandedBytes {
		return 0, overLimit("the size of the objects that the pack's deltas build on", s.limits.expandedBytes, "max_expanded_bytes")
	}
	return sibling, nil
}

// expand counts bytes before they are made, so that a bomb is refused unopened.
func (s *scanner) expand(size uint64) error {
	if size > s.limits.objectBytes {
		return overLimit("the size of an object", s.limits.objectBytes, "max_object_bytes")
	}
	s.work.Add(size)
	s.expandedBytes += size
	if s.expandedBytes > s.limits.expandedBytes {
		return overLimit("the size of the pack once expanded", s.limits.expandedBytes, "max_expanded_bytes")
	}
	return nil
}

// inflate returns at least the start of an entry's content, and the length of its stream.
func (s *scanner) inflate(e pack.Entry) (head []byte, length int, err error) {
	if head = s.keep(e.Size); head != nil {
		length, err = pack.Inflate(head, s.data[e.Start:])
		return head, length, err
	}
	var start deltaHead
	length, err = pack.InflateTo(&start, e.Size, s.data[e.Start:])
	return start, length, err
}

// keep returns room for the content of the next entry, or nil if enough is kept already.
func (s *scanner) keep(size uint64) (content []byte) {
	const overheadBytes = 32
	if s.keptBytes += size + overheadBytes; s.keptBytes > maxKeptBytes {
		return nil
	}
	if content = s.carve(size); content == nil {
		content = make([]byte, size)
	}
	s.kept = append(s.kept, content)
	return content
}

// chain makes e, which will be the next item, the first delta of its base, and returns the one that was.
func (s *scanner) chain(e pack.Entry) (sibling int32, _ error) {
	if e.BaseOffset == 0 {
		number, err := s.intern(e.BaseID)
		if err != nil {
			return 0, err
		}
		base := s.slot(number)
		sibling, base.deltas = base.deltas, int32(s.items.Len)
		s.slots.Put(int(number), base)
		return sibling, nil
	}
	i, found := sort.Find(s.items.Len, func(i int) int { return e.BaseOffset - s.items.At(i).offset })
	if !found {
		return 0, corrupt(s.offset, errors.New("no entry is at the offset of its base"))
	}
	base := s.items.At(i)
	sibling, base.deltas = base.deltas, int32(s.items.Len)
	s.items.Put(i, base)
	return sibling, nil
}

func corrupt(offset int, err error) error {
	return git.Invalid("pack is corrupt at offset %d: %v", offset, err)
}

// deltaHead keeps as much of what is written to it as a delta's header can take.
type deltaHead []byte

func (h *deltaHead) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), pack.DeltaHeaderBytes-len(*h))]...)
	return len(p), nil
}
