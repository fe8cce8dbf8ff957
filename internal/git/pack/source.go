package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"quorate/internal/git"
)

const (
	// MaxChain is the longest chain of deltas that a pack may bring.
	MaxChain = 1 << 16
	// A chain longer than maxStoredChain is taken for a cycle. Older releases let small pushes add to one chain without end.
	maxStoredChain = 1 << 18
	// MaxObjectBytes is the largest size that is not taken for damage.
	MaxObjectBytes = 1 << 40
	// peekBytes are read with an entry's header. Most deltas and commits are no longer.
	peekBytes = 512
	// keptBaseEvery spaces the bases that are cached along a chain.
	keptBaseEvery = 4
	// Git makes no chain longer than longChain by default. Reading all of one costs the square of its length, unless some bases are cached.
	longChain = 50
)

// ErrOutdated says that a source's objects were moved or removed while it was in use.
var ErrOutdated = errors.New("the repository was repacked during the read: try again")

// Source is a git.Source over single objects and packs. It is as safe for
// concurrent use as its functions are.
type Source struct {
	ObjectFormat git.Format
	// Recent, unless nil, finds a single object in memory, and Singles one on
	// the disk. The base of either may be anywhere in the source.
	Recent  func(id git.ID) (git.Packed, bool)
	Singles Singles
	Files   []*File
	// Cache may be nil: then every read comes from the disk.
	Cache   *Cache
	Scratch Scratch
	// MaxBytes, unless zero, makes the reading of a larger object fail with git.ErrLarge.
	MaxBytes uint64
	// KeepBases caches some of the trees on the way to each. A walk of history reads many from each chain of deltas.
	KeepBases bool
	// LookedUp, unless nil, is set at each lookup, which shows another goroutine that the reader is not stuck.
	LookedUp *atomic.Bool
	// Masks, unless nil, makes the objects for which it holds seem absent. They still serve as the bases of stored deltas.
	Masks func(id git.ID) bool
	// Unconfirmed lets a damaged index make an object seem absent. It spares the first lookup in vain a pass over the indexes.
	// It is for the check of a push, which other replicas repeat.
	Unconfirmed bool
	// Meter, unless nil, is told of each step of a read before it is taken, in bytes or their equal in work. Its error ends the read.
	Meter func(bytes uint64) error
}

// Singles is the stored objects that are in no pack of Git's.
type Singles interface {
	// Find returns an object without its stream, and where that is. Its Kind is None if it is not there.
	Find(id git.ID) (git.Packed, Extent, error)
	// Outdated reports whether objects of the source have been moved or removed, which then looks like damage.
	Outdated() bool
}

// link is one entry on a chain of deltas. In a file, Deflated is only the first
// bytes from start on, and Kind is known only for a whole object.
type link struct {
	git.Packed
	extent            Extent
	file              *File
	start, baseOffset int
	// number is the entry's in the index, if it was found there. Header is the entry's bytes before start.
	number int
	header []byte
	key    cacheKey
	// knownIn is set in place of all but Kind if a cache knows that this file has the object. KnownAt may have its offset.
	knownIn *File
	knownAt int
}

func (l *link) found() bool { return l.file != nil || l.Kind != git.None }
func (l *link) whole() bool { return l.Base.IsZero() && l.baseOffset == 0 }

func (l *link) damaged(err error) error {
	if l.file != nil {
		return l.file.damaged(fmt.Errorf("at offset %d: %w", l.key.offset, err))
	}
	return fmt.Errorf("%w: object %s: %w", git.ErrDamaged, l.key.id, err)
}

// With returns s with more single objects in memory.
func (s *Source) With(more func(id git.ID) (git.Packed, bool)) Source {
	wider, recent := *s, s.Recent
	wider.Recent = more
	if recent != nil {
		wider.Recent = func(id git.ID) (git.Packed, bool) {
			if packed, found := more(id); found {
				return packed, true
			}
			return recent(id)
		}
	}
	return wider
}

// Format implements git.Source.
func (s *Source) Format() git.Format { return s.ObjectFormat }

// Explain returns err, or ErrOutdated in place of damage that may be no more than that.
func (s *Source) Explain(err error) error {
	if err != nil && s.Singles != nil && errors.Is(err, git.ErrDamaged) && s.Singles.Outdated() {
		return ErrOutdated
	}
	return err
}

// Has reports whether the source holds an object. It reads only indexes.
func (s *Source) Has(id git.ID) (bool, error) {
	l, err := s.recall(id, s.Cache)
	return l.found(), s.Explain(err)
}

func (s *Source) signal() {
	if s.LookedUp != nil && !s.LookedUp.Load() {
		s.LookedUp.Store(true)
	}
}

// locate is find without the header of an entry in a file.
func (s *Source) locate(id git.ID) (link, error) { return s.recall(id, nil) }

// recall is locate, but returns only the kind of an object if a cache knows that.
func (s *Source) recall(id git.ID, kinds *Cache) (link, error) {
	s.signal()
	if s.Masks != nil && s.Masks(id) {
		return link{}, nil
	}
	return s.recallStored(id, kinds)
}

func (s *Source) locateStored(id git.ID) (link, error) { return s.recallStored(id, nil) }

func (s *Source) recallStored(id git.ID, kinds *Cache) (link, error) {
	if s.Recent != nil {
		if packed, found := s.Recent(id); found {
			return link{Packed: packed, key: cacheKey{id: id}}, nil
		}
	}
	if s.Singles != nil {
		if packed, extent, err := s.Singles.Find(id); packed.Kind != git.None || err != nil {
			return link{Packed: packed, extent: extent, key: cacheKey{id: id}}, err
		}
	}
	for _, file := range s.Files {
		if kind, offset := kinds.kindIn(file, id); kind != git.None {
			return link{Packed: git.Packed{Kind: kind}, knownIn: file, knownAt: offset}, nil
		}
		if at, found, err := file.find(id); err != nil {
			return link{}, err
		} else if found {
			l := linkAt(file, at.offset)
			l.number = at.number
			return l, nil
		}
	}
	return link{}, s.confirmAbsent(id)
}

func linkAt(file *File, offset int) link {
	return link{file: file, key: cacheKey{serial: file.serial, offset: uint64(offset)}}
}

func (s *Source) find(id git.ID) (link, error) {
	l, err := s.locate(id)
	if err == nil {
		err = l.readHeader()
	}
	return l, err
}

// readHeader fills in a link in a file.
func (l *link) readHeader() error {
	if l.file == nil || l.start != 0 {
		return nil
	}
	end, err := l.file.end()
	if err != nil {
		return err
	}
	offset := int(l.key.offset)
	if offset < HeaderBytes || offset >= end {
		return l.damaged(errEntry)
	}
	peeked, err := ReadFull(l.file.data, int64(offset), min(peekBytes, end-offset))
	if err != nil {
		return err
	}
	e, err := parseEntry(peeked, offset, l.file.format)
	if err != nil {
		return l.damaged(err)
	}
	l.Packed = git.Packed{Kind: e.Kind, Base: e.BaseID, Size: e.Size, Deflated: peeked[e.Start-offset:]}
	l.start, l.baseOffset, l.header = e.Start, e.BaseOffset, peeked[:e.Start-offset]
	return nil
}

// base locates the entry to which l, the one at that depth of a chain, is a delta.
func (s *Source) base(l *link, depth int) (link, error) {
	switch {
	case depth > maxStoredChain:
		return link{}, l.damaged(errors.New("deltas form a cycle"))
	case l.baseOffset != 0:
		return linkAt(l.file, l.baseOffset), nil
	case l.file != nil:
		if at, found, err := l.file.find(l.Base); found || err != nil {
			return linkAt(l.file, at.offset), err
		}
	default:
		if base, err := s.locateStored(l.Base); base.found() || err != nil {
			return base, err
		}
	}
	return link{}, l.damaged(fmt.Errorf("delta base %s is missing", l.Base))
}

// Kind implements git.Source.
func (s *Source) Kind(id git.ID) (git.Kind, error) {
	l, err := s.recall(id, s.Cache)
	if err == nil && l.file != nil {
		if l.Kind, err = s.kind(l); err == nil {
			s.Cache.addKind(l.file, id, l.Kind, 0)
		}
	}
	return l.Kind, s.Explain(err)
}

func (s *Source) kind(l link) (kind git.Kind, err error) {
	for depth := 0; l.file != nil && l.Kind == git.None; depth++ {
		if object, found := s.Cache.get(l.key, git.None); found {
			return object.Kind, nil
		}
		err = l.readHeader()
		if err == nil && !l.whole() {
			l, err = s.base(&l, depth)
		}
		if err != nil {
			return git.None, err
		}
	}
	return l.Kind, nil
}

// Loaded is an object's content, which must be freed.
type Loaded struct {
	Kind git.Kind
	Buffer
	// Depth is as in git.Packed.
	Depth uint32
}

// Read implements git.Source.
func (s *Source) Read(id git.ID) (git.Object, error) {
	object, err := s.Load(id)
	if object.Mapped {
		defer object.Free()
		return git.Object{Kind: object.Kind, Data: slices.Clone(object.Data)}, nil
	}
	return git.Object{Kind: object.Kind, Data: object.Data}, err
}

// Reached is a Source that is asked to read only objects known to be stored, such
// as those that a stored object refers to. So it asks the cache before any index.
type Reached struct{ *Source }

// Read implements git.Source.
func (r Reached) Read(id git.ID) (git.Object, error) {
	if object, found := r.Cache.Get(id); found {
		r.signal()
		return object, nil
	}
	return r.Source.Read(id)
}

// Load is Read for an object that may be too large for the heap.
func (s *Source) Load(id git.ID) (object Loaded, err error) {
	l, err := s.locate(id)
	if err == nil && l.found() {
		object, err = s.load(l, id)
	}
	return object, s.Explain(err)
}

// LoadOften is Load for a reader that comes back to the same objects, as do many pushes that build on one commit.
// It remembers their places in the files, each of which otherwise takes three system calls to find.
func (s *Source) LoadOften(id git.ID) (object Loaded, err error) {
	l, err := s.recall(id, s.Cache)
	isNew := l.knownAt == 0
	if !isNew {
		l = linkAt(l.knownIn, l.knownAt)
	} else if l.knownIn != nil {
		l, err = s.locate(id)
	}
	if err == nil && l.found() {
		object, err = s.load(l, id)
	}
	if err == nil && isNew && l.file != nil {
		s.Cache.addKind(l.file, id, object.Kind, l.key.offset)
	}
	return object, s.Explain(err)
}

// load checks what it makes of a file's entries against id, unless that is zero.
func (s *Source) load(top link, id git.ID) (object Loaded, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err) // Scratch files are mapped.
	chain, object, from, err := s.descend(top)
	if err != nil {
		return Loaded{}, err
	}
	shared, mark := from.shared, from.markFor(id)
	made := !shared || len(chain) > 0 || mark != 0 && mark != from.verified
	var spare []byte // Two buffers serve a whole chain.
	var work Work
	for left := len(chain); left > 0; {
		base := object.Buffer
		work.Add(uint64(len(base.Data)) / 8) // Copying is quicker than inflating.
		if !shared && !base.Mapped {
			shared = s.keepBase(chain, left, object, from)
		}
		object.Buffer, left, err = s.apply(object, chain[:left], spare)
		spare = nil
		if !shared && !base.Mapped {
			spare = base.Data
		}
		shared = false
		base.Free()
		if err != nil {
			return Loaded{}, err
		}
	}
	if made && mark != 0 {
		if err := from.file.verifyHash(id, object); err != nil {
			object.Free()
			return Loaded{}, err
		}
	}
	if top.file == nil {
		object.Depth = top.Depth // What the cache has under an id may be another repository's.
	} else {
		object.Depth += uint32(len(chain))
	}
	if made && !object.Mapped {
		s.Cache.add(top.key, cached{git.Object{Kind: object.Kind, Data: object.Data}, object.Depth, mark})
	}
	return object, nil
}

// keepBase reports whether it has given the cache the base to which the first deltas of a chain have yet to be applied.
func (s *Source) keepBase(chain []link, left int, base Loaded, from origin) bool {
	object := cached{git.Object{Kind: base.Kind, Data: base.Data}, base.Depth + uint32(len(chain)-left), 0}
	switch delta := &chain[left-1]; {
	case s.KeepBases && base.Kind == git.Tree && delta.baseOffset != 0 && object.depth%keptBaseEvery == 0:
		s.Cache.add(linkAt(delta.file, delta.baseOffset).key, object)
	case left < len(chain) && len(chain) > longChain && object.depth%longChain == 0:
		// What is cached under an id is shared by all repositories, and is not checked again.
		if id := chain[left].key.id; from.markFor(id) != 0 && from.file.verifyHash(id, base) != nil {
			return false
		}
		s.Cache.add(chain[left].key, object)
	default:
		return false
	}
	return true
}

// origin says where the object at the bottom of a chain came from.
type origin struct {
	// file is nil for a single object, whose checksum has vouched for it.
	file *File
	// shared says that the cache had it, with that mark.
	shared   bool
	verified uint32
}

// markFor returns the mark that an object made of this one has once it is checked against id. Zero means no check.
func (o origin) markFor(id git.ID) uint32 {
	if o.file == nil || id.IsZero() {
		return 0
	}
	return binary.BigEndian.Uint32(id.Bytes())>>8 | 1
}

// descend follows deltas down to an object that is whole, or is shared with the cache.
func (s *Source) descend(l link) (deltas []link, bottom Loaded, from origin, err error) {
	var work Work
	for {
		if object, found := s.Cache.get(l.key, l.Kind); found {
			return deltas, Loaded{object.Kind, Buffer{Data: object.Data}, object.depth}, origin{l.file, true, object.verified}, nil
		}
		if err := l.readHeader(); err != nil {
			return nil, Loaded{}, origin{}, err
		}
		work.Add(l.Size)
		if l.whole() {
			content, err := s.inflate(&l)
			return deltas, Loaded{Kind: l.Kind, Buffer: content}, origin{file: l.file}, err
		}
		deltas = append(deltas, l)
		l, err = s.base(&l, len(deltas))
		if err != nil {
			return nil, Loaded{}, origin{}, err
		}
	}
}

func (s *Source) allow(l *link, size uint64) error {
	room := len(l.Deflated)
	if l.file != nil {
		room = int(l.file.dataEnd.Load()) - l.start
	}
	switch {
	case l.Size/maxDeflateRatio > uint64(room) || size > MaxObjectBytes:
		return l.damaged(errStream)
	case s.MaxBytes != 0 && size > s.MaxBytes:
		return git.ErrLarge
	default:
		return nil
	}
}

func (s *Source) spend(bytes uint64) error {
	const stepBytes = 1 << 10
	if s.Meter == nil {
		return nil
	}
	return s.Meter(stepBytes + bytes)
}

// open makes the stream of an entry ready to inflate.
func (s *Source) open(l *link) (err error) {
	if l.Deflated == nil {
		l.Deflated, err = l.extent.Read()
		if err != nil {
			return fmt.Errorf("object %s: %w", l.key.id, err)
		}
	}
	return s.allow(l, l.Size)
}

// stream returns an open entry's stream.
func (l *link) stream() stream {
	in := stream{buffered: l.Deflated}
	if l.file != nil {
		in.file, in.next, in.end, in.guess = l.file.data, l.start+len(l.Deflated), int(l.file.dataEnd.Load()), l.Size/2
	}
	return in
}

func (s *Source) inflate(l *link) (out Buffer, err error) {
	if err := s.open(l); err != nil {
		return Buffer{}, err
	}
	if err := s.spend(l.Size); err != nil {
		return Buffer{}, err
	}
	in := l.stream()
	if l.Size > MaxHeapBytes {
		in := in // Only this copy goes to the heap.
		out, err = s.Scratch.keep(l.Size, func(out io.Writer) error {
			_, err := in.inflate(copying(out, l.Size))
			return err
		})
	} else {
		out.Data = make([]byte, l.Size)
		in.readAhead(l.Size)
		_, err = in.fill(out.Data)
	}
	return out, l.blame(err)
}

// blame takes a failure to inflate or patch for damage. Those of the disk and the scratch folder stay as they are.
func (l *link) blame(err error) error {
	if errors.Is(err, errStream) || errors.Is(err, errDelta) {
		return l.damaged(err)
	}
	return err
}

func (s *Source) patch(base []byte, l *link, spare []byte) (out Buffer, err error) {
	delta, err := s.inflate(l)
	if err != nil {
		return Buffer{}, err
	}
	defer delta.Free()
	size, _ := DeltaSize(delta.Data) // Patch reports a bad header.
	if err := s.allow(l, size); err != nil {
		return Buffer{}, err
	}
	if err := s.spend(size); err != nil {
		return Buffer{}, err
	}
	switch room := uint64(cap(spare)); {
	case size > MaxHeapBytes:
		out, err = s.Scratch.Patch(base, delta.Data)
		return out, l.blame(err)
	case size <= room && size >= room/2:
		out.Data = spare[:size]
	default:
		out.Data = make([]byte, size)
	}
	return out, l.blame(Patch(out.Data, base, delta.Data))
}
