// Package objects keeps a repository's objects. Each is in one of three places,
// through which it moves in this order:
//
//   - the log, where a small push put it (a recent object);
//   - a thin pack, to which folds append it as it came;
//   - a pack of Git's, once stock Git needs it. A large push starts here.
//
// A Set is the objects after one write, and never changes.
//
// Invariants:
//   - A file is durable before a set lists it, and belongs to the repository only while the newest set does.
//   - A pack of Git's has the bases of all its deltas. Any other object's base
//     was stored before it, and it is stored only if it was nowhere, so deltas form no cycle.
//   - Loading a set opens no file, and reads no more than what awaits a fold.
package objects

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/space"
)

// Shared is what the repositories of a store have in common.
type Shared struct {
	Disk *disk.Disk
	// Log is read by address, and cleaned in zones of ZoneBytes.
	Log       io.ReaderAt
	ZoneBytes uint64
	Cache     *pack.Cache
	// Scratch counts what is written against each floor.
	Scratch [space.Floors]pack.Scratch
}

// Folder is the place of one repository's packs, which exists only once it has one.
type Folder struct {
	Path   string
	shared *Shared
	// version is the newest set's.
	version atomic.Uint64

	mu sync.Mutex
	// readers counts the holds on each version.
	readers []readers
	room    [1]readers
	// heldPacks has what HoldPacks was given.
	heldPacks []*[]Pack
}

type readers struct {
	version uint64
	count   int
}

// NewFolder returns a repository's folder. There is one at a time for a path.
func (s *Shared) NewFolder(path string) *Folder {
	f := &Folder{}
	f.Init(s, path)
	return f
}

// Init is NewFolder for a Folder that is part of something else.
func (f *Folder) Init(s *Shared, path string) { f.Path, f.shared, f.readers = path, s, f.room[:0] }

// Hold asks that the files which the folder has now stay until Release is given the result.
func (f *Folder) Hold() (version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	version = f.version.Load()
	if last := len(f.readers) - 1; last >= 0 && f.readers[last].version == version {
		f.readers[last].count++
	} else {
		f.readers = append(f.readers, readers{version, 1})
	}
	return version
}

// Release undoes Hold.
func (f *Folder) Release(version uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.readers, func(r readers) bool { return r.version == version })
	f.readers[i].count--
	if f.readers[i].count == 0 {
		f.readers = slices.Delete(f.readers, i, i+1)
	}
}

// HoldPacks keeps the files of only those packs, which the caller holds already. Hold keeps all that come later too.
func (f *Folder) HoldPacks(packs []Pack) (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heldPacks = append(f.heldPacks, &packs)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.heldPacks = slices.DeleteFunc(f.heldPacks, func(held *[]Pack) bool { return held == &packs })
	}
}

func (f *Folder) holds(r Retired) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.readers) > 0 && f.readers[0].version < r.version || slices.ContainsFunc(f.heldPacks, func(held *[]Pack) bool {
		return slices.ContainsFunc(*held, func(p Pack) bool { return f.Base(p) == r.base })
	})
}

// Set is safe for concurrent use.
type Set struct {
	// Packs is in the order in which they came.
	Packs   []Pack
	recents recents
	folder  *Folder
	// version rises whenever objects leave a place.
	version uint64
	// floor is how far work on the set may fill the disk.
	floor space.Floor
	// loan, unless nil, holds the packs that are written of the set.
	loan *memory.Loan
}

// InMemory returns the set for work whose packs must take no room on the disk.
func (s Set) InMemory(loan *memory.Loan) Set {
	s.loan = loan
	return s
}

// DownTo returns the set for work that may fill the disk down to a floor. The default is space.Maintenance.
func (s Set) DownTo(floor space.Floor) Set {
	s.floor = floor
	return s
}

// Floor returns what DownTo was given.
func (s Set) Floor() space.Floor { return s.floor }

// Scratch counts the writes of work on the set.
func (s Set) Scratch() pack.Scratch { return s.folder.shared.Scratch[s.floor] }

// NewSet returns a set that is empty until it is given what the database has.
func (f *Folder) NewSet() Set { return Set{folder: f, recents: newRecents(0)} }

// LoadPacks takes in the stored list of packs.
func (s *Set) LoadPacks(stored *db.StoredPacks) {
	for _, one := range stored.Packs {
		s.Packs = append(s.Packs, s.folder.packOf(one))
	}
}

// RecentsLoader gathers a set's stored lists of recent objects, so that the set takes its memory once.
type RecentsLoader struct {
	recents recents
	list    []Single
}

var loaders = sync.Pool{New: func() any { return &RecentsLoader{} }}

// NewRecentsLoader returns a loader, whose use ends with Fill.
func NewRecentsLoader() *RecentsLoader { return loaders.Get().(*RecentsLoader) }

// Add takes in a stored list, after those with lower numbers.
func (l *RecentsLoader) Add(number uint64, list []byte) error {
	var ok bool
	if l.list, ok = parseRecents(l.list[:0], list); !ok {
		return errors.New("a list of recent objects is malformed")
	}
	l.recents.add(number, l.list)
	return nil
}

// Fill gives the objects to a set that has none, with room for those of the next push.
func (l *RecentsLoader) Fill(s *Set) {
	const spareBytes = 512
	if loaded := l.recents.items; l.recents.next > 0 {
		l.recents.items, l.recents.index = append(make(items, 0, len(loaded)+spareBytes), loaded...), s.recents.index
		s.recents, l.recents = l.recents, recents{items: loaded[:0]}
	}
	loaders.Put(l)
}

// Rest drops the index of the recent objects, if that is quick to make again. No reader may have the set until Wake is called.
func (s *Set) Rest() {
	const quickObjects = 64
	if s.recents.size.Objects <= quickObjects {
		s.recents.index = nil
	}
}

// Wake undoes Rest.
func (s *Set) Wake() {
	if s.recents.index == nil {
		s.recents.index = &recentIndex{}
	}
}

// Where returns the set with only the packs for which keep holds.
func (s Set) Where(keep func(Pack) bool) Set {
	if drop := func(p Pack) bool { return !keep(p) }; slices.ContainsFunc(s.Packs, drop) {
		s.Packs = slices.DeleteFunc(slices.Clone(s.Packs), drop)
	}
	return s
}

// HasLinks reports whether any of the packs is another repository's.
func (s Set) HasLinks() bool { return slices.ContainsFunc(s.Packs, Pack.Linked) }

// Only returns a set of just those packs, with no recent objects.
func (s Set) Only(packs ...Pack) Set {
	s.Packs, s.recents = packs, recents{}
	return s
}

// Since returns a part of the set that has all that was stored after an older one.
func (s Set) Since(older *Set) Set {
	if s.recents.index == older.recents.index && s.recents.size == older.recents.size {
		s.recents = recents{}
	}
	packs, same := older.Packs, 0
	for same < min(len(packs), len(s.Packs)) && packs[same].StoredPack == s.Packs[same].StoredPack {
		same++
	}
	s.Packs, packs = s.Packs[same:], packs[same:]
	return s.Where(func(p Pack) bool {
		return !slices.ContainsFunc(packs, func(old Pack) bool { return old.StoredPack == p.StoredPack })
	})
}

// Size is an amount of objects, of which some may be counted twice.
type Size struct{ Objects, Bytes uint64 }

// Exceeds reports whether either number is over the limit's.
func (s Size) Exceeds(limit Size) bool { return s.Objects > limit.Objects || s.Bytes > limit.Bytes }

// RecentSize measures the recent objects.
func (s *Set) RecentSize() Size { return s.recents.size }

// Size measures all the objects.
func (s Set) Size() Size {
	size := s.RecentSize()
	for _, p := range s.Packs {
		size = Size{size.Objects + p.Objects, size.Bytes + p.Bytes}
	}
	return size
}

// MemoryBytes estimates the memory held, which grows as packs are read.
func (s *Set) MemoryBytes() int {
	bytes := s.recents.memoryBytes()
	for _, p := range s.Packs {
		bytes += p.memoryBytes()
	}
	return bytes
}

// Source returns the objects, which have that format.
func (s Set) Source(format git.Format) *pack.Source {
	// One allocation holds all that most sources need.
	all := &struct {
		source pack.Source
		set    Set
		files  [2]*pack.File
	}{set: s}
	source := &all.source
	*source = pack.Source{ObjectFormat: format, Singles: &all.set, Files: all.files[:0], Cache: s.folder.shared.Cache, Scratch: s.Scratch()}
	for _, p := range slices.Backward(s.Packs) {
		if !p.Thin() {
			source.Files = append(source.Files, p.file)
		}
	}
	source.Files = slices.Clip(source.Files)
	return source
}

// Has reports whether an object need not be stored again. A damaged index may hide one.
func (s *Set) Has(id git.ID) (bool, error) {
	if len(s.Packs) == 0 { // This spares the allocation of a source.
		return s.recents.find(id) != nil, nil
	}
	source := s.Source(git.Format(s.Packs[0].Format))
	source.Unconfirmed = true
	return source.Has(id)
}

// Find implements pack.Singles.
func (s *Set) Find(id git.ID) (git.Packed, pack.Extent, error) {
	if found := s.recents.find(id); found != nil {
		o := found.single()
		return o.header(), o.extent(s.folder.shared.Log), nil
	}
	for _, p := range slices.Backward(s.Packs) {
		if o, x, err := p.findThin(id); err != nil {
			return git.Packed{}, pack.Extent{}, err
		} else if x != nil {
			return o.header(), x.extent(&o), nil
		}
	}
	return git.Packed{}, pack.Extent{}, nil
}

// Outdated implements pack.Singles.
func (s *Set) Outdated() bool { return s.folder.version.Load() > s.version }

// explain is pack.Source.Explain for a read of the set.
func (s Set) explain(err error) error { return (&pack.Source{Singles: &s}).Explain(err) }

// IDs returns each object once, in the order in which they are stored.
func (s Set) IDs() ([]git.ID, error) {
	if len(s.Packs) == 1 && s.recents.size.Objects == 0 {
		ids, err := s.Packs[0].IDs()
		return ids, s.explain(err)
	}
	ids := make([]git.ID, 0, s.Size().Objects)
	for _, p := range s.Packs {
		own, err := p.IDs()
		if err != nil {
			return nil, s.explain(err)
		}
		ids = append(ids, own...)
	}
	for o := range s.recents.each {
		ids = append(ids, o.id)
	}
	if len(s.Packs) == 0 {
		return ids, nil
	}
	var steps loop.Steps
	seen := make(map[git.ID]bool, len(ids))
	return slices.DeleteFunc(ids, func(id git.ID) bool {
		steps.Take()
		again := seen[id]
		seen[id] = true
		return again
	}), nil
}
