//go:build ignore

package pack

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"

	"quorate/internal/git"
)

const (
	// MaxChain is the longest chain of deltas that is not taken for a cycle.
	MaxChain = 1 << 16
	// MaxObjectBytes is the largest size that is not taken for damage.
	MaxObjectBytes = 1 << 40
)

// Source is a git.Source over single objects and packs. It is as safe for
// concurrent use as its functions are.
type Source struct {
	ObjectFormat git.Format
	// Recent, unless nil, finds a single object, whose base may be here or in
	// Files. If it leaves Deflated nil, Stream reads that when it is needed.
	Recent func(id git.ID) (git.Packed, bool)
	Stream func(id git.ID) ([]byte, error)
	Files  []*File
	// Cache may be nil: then every read comes from the disk.
	Cache   *Cache
	Scratch Scratch
	// MaxBytes, unless zero, makes the reading of a larger object fail with git.ErrLarge.
	MaxBytes uint64
}

// link is one entry on a chain of deltas. In a file, Deflated runs on to the
// file's end, and Kind is known only for a whole object.
type link struct {
	git.Packed
	file       *File
	baseOffset int
	key        cacheKey
}

func (l *link) found() bool { return l.file != nil || l.Kind != git.None }
func (l *link) whole() bool { return l.Base.IsZero() && l.baseOffset == 0 }

func (l *link) damaged(err error) error {
	if l.file != nil {
		return l.file.damaged(fmt.Errorf("at offset %d: %w", l.key.offset, err))
	}
	return fmt.Errorf("%w: object %s: %w", git.ErrDamaged, l.key.id, err)
}

// With returns s with more single objects, which come with their streams.
func (s *Source) With(more func(id git.ID) (git.Packed, bool)) Source {
	wider, recent := *s, s.Recent
	wider.Recent = func(id git.ID) (git.Packed, bool) {
		if packed, found := more(id); found || recent == nil {
			return packed, found
		}
		return recent(id)
	}
	return wider
}

// Format implements git.Source.
func (s *Source) Format() git.Format { return s.ObjectFormat }

func (s *Source) find(id git.ID) (link, error) {
	if s.Recent != nil {
		if packed, found := s.Recent(id); found {
			return link{Packed: packed, key: cacheKey{id: id}}, nil
		}
	}
	for _, file := range s.Files {
		if offset, found := file.find(id); found {
			return s.entry(file, offset)
		}
	}
	return link{}, nil
}

func (s *Source) entry(file *File, offset int) (link, error) {
	e, err := file.data.Entry(file.data.Data, offset, s.ObjectFormat)
	l := link{
		Packed: git.Packed{Kind: e.Kind, Base: e.BaseID, Size: e.Size, Deflated: file.data.Data[e.Start:]},
		file:   file, baseOffset: e.BaseOffset, key: cacheKey{serial: file.serial, offset: uint64(offset)},
	}
	if err != nil {
		return link{}, l.damaged(err)
	}
	return l, nil
}

// base returns the entry to which l, the one at that depth of a chain, is a delta.
func (s *Source) base(l *link, depth int) (link, error) {
	switch {
	case depth > MaxChain:
		return link{}, l.damaged(errors.New("deltas form a cycle"))
	case l.baseOffset != 0:
		return s.entry(l.file, l.baseOffset)
	case l.file != nil:
		if offset, found := l.file.index.find(l.Base); found {
			return s.entry(l.file, offset)
		}
	default:
		if base, err := s.find(l.Base); base.found() || err != nil {
			return base, err
		}
	}
	return link{}, l.damaged(fmt.Errorf("delta base %s is missing", l.Base))
}

// Kind implements git.Source.
func (s *Source) Kind(id git.ID) (kind git.Kind, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	l, err := s.find(id)
	if err != nil {
		return git.None, err
	}
	return s.kind(l)
}

func (s *Source) kind(l link) (kind git.Kind, err error) {
	for depth := 0; l.found() && l.Kind == git.None; depth++ {
		l, err = s.base(&l, depth)
	}
	return l.Kind, err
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

// Load is Read for an object that may be too large for the heap.
func (s *Source) Load(id git.ID) (object Loaded, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	l, err := s.find(id)
	if err != nil || !l.found() {
		return Loaded{}, err
	}
	return s.load(l)
}

func (s *Source) load(l link) (object Loaded, err error) {
	key, depth := l.key, l.Depth
	var chain []link
	cached, shared := s.Cache.get(key, l.Kind)
	for !shared && !l.whole() {
		chain = append(chain, l)
		if l, err = s.base(&l, len(chain)); err != nil {
			return Loaded{}, err
		}
		cached, shared = s.Cache.get(l.key, l.Kind)
	}
	object = Loaded{Kind: cached.Kind, Buffer: Buffer{Data: cached.Data}, Depth: depth}
	if shared && len(chain) == 0 {
		return object, nil
	}
	if !shared {
		object.Kind = l.Kind
		if object.Buffer, err = s.inflate(&l); err != nil {
			return Loaded{}, err
		}
	}
	var spare []byte // Two buffers serve a whole chain.
	for i := range slices.Backward(chain) {
		base := object.Buffer
		object.Buffer, err = s.patch(base.Data, &chain[i], spare)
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
	s.Cache.add(key, git.Object{Kind: object.Kind, Data: object.Data})
	return object, nil
}

func (s *Source) allow(l *link, size uint64) error {
	switch {
	case l.Size/maxDeflateRatio > uint64(len(l.Deflated)) || size > MaxObjectBytes:
		return l.damaged(errStream)
	case s.MaxBytes != 0 && size > s.MaxBytes:
		return git.ErrLarge
	default:
		return nil
	}
}

// open makes the stream of an entry ready to inflate.
func (s *Source) open(l *link) (err error) {
	if l.Deflated == nil {
		if l.Deflated, err = s.Stream(l.key.id); err != nil {
			return err
		}
	}
	if err = s.allow(l, l.Size); err == nil && l.file != nil {
		l.file.data.NeedStream(l.Deflated, l.Size)
	}
	return err
}

func (s *Source) inflate(l *link) (out Buffer, err error) {
	if err := s.open(l); err != nil {
		return Buffer{}, err
	}
	if l.Size > MaxHeapBytes {
		out, err = s.Scratch.Inflate(l.Size, l.Deflated)
	} else {
		out.Data = make([]byte, l.Size)
		_, err = Inflate(out.Data, l.Deflated)
	}
	return out, l.blame(err)
}

// blame takes a failure to inflate or patch for damage, unless it is the scratch folder's.
func (l *link) blame(err error) error {
	if err == nil || errors.Is(err, ErrScratch) {
		return err
	}
	return l.damaged(err)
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

// Packed returns an object as it is kept, valid for as long as the source's files are open.
func (s *Source) Packed(id git.ID) (packed git.Packed, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	l, err := s.find(id)
	if err != nil || !l.found() {
		return git.Packed{}, err
	}
	if err := s.open(&l); err != nil || l.file == nil {
		return l.Packed, err
	}
	length, err := l.streamLength()
	if err != nil {
		return git.Packed{}, err
	}
	packed = l.Packed
	packed.Deflated = l.Deflated[:length]
	if packed.Kind, err = s.kind(l); err == nil && l.baseOffset != 0 {
		packed.Base, err = s.baseID(&l)
	}
	return packed, err
}

// streamLength finds where an entry of a file ends, in a way that keeps damage from spreading.
func (l *link) streamLength() (int, error) {
	_, entry, err := l.file.entryAt(int(l.key.offset))
	if header := len(l.file.data.Data) - int(l.key.offset) - len(l.Deflated); err != nil || len(entry) > header {
		return len(entry) - header, err
	}
	length, err := InflateTo(io.Discard, l.Size, l.Deflated)
	if err != nil {
		return 0, l.damaged(err)
	}
	return length, nil
}

// baseID returns the id of the base that l names by its offset.
func (s *Source) baseID(l *link) (git.ID, error) {
	if id, entry, err := l.file.entryAt(l.baseOffset); entry != nil || err != nil {
		return id, err
	}
	entry, err := s.base(l, 0)
	if err != nil {
		return git.ID{}, err
	}
	base, err := s.load(entry)
	if err != nil {
		return git.ID{}, err
	}
	defer base.Free()
	return s.ObjectFormat.Hash(base.Kind, base.Data)
}
