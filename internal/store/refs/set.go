// Package refs keeps a repository's references, at a cost that follows the
// ones that are read or changed.
//
// A Set is the references after one write, and never changes. A small one is
// in memory whole. A large one reads the database, which may be behind it or
// ahead of it, and corrects what it finds.
//
// Invariants of a large set:
//   - Its tree has every change that the database may lack, and may have older ones.
//   - Before a later change can reach the database, the values that it replaces
//     are on the set's undo chain. So a reader looks at the database first, and
//     at the chain after that.
package refs

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

const (
	// maxSmall is the most references that are kept in memory whole. It bounds the cost of loading a repository.
	maxSmall = 256
	// maxKept is the most references that a large set keeps in memory once the database has them. They were the last to change,
	// so they are the next to be read.
	maxKept = 8 * maxSmall
	// A scan reads pages that grow between these sizes, and holds no iterator while its caller works.
	firstPage, lastPage = 8, 2048
)

// ErrReplaced says that all the references were replaced after the set was taken.
var ErrReplaced = errors.New("the repository was replaced during the read: try again")

// Set is safe for concurrent use. The zero Set is empty, and cannot be changed.
type Set struct {
	db   *db.DB
	keys db.Contents
	// tree holds all of a small set. In a large one, a reference without an id is deleted.
	tree tree
	// since is nil for a small set. For a large one it is the change that led to it.
	since *undo
}

// undo is one change on a chain that runs forward in time, so only old readers keep it alive.
type undo struct {
	// old has the values before the change. Replaced stands for too many to list.
	old      tree
	replaced atomic.Bool
	next     atomic.Pointer[undo]
	// mu guards old, which grows while readers can see it.
	mu sync.RWMutex
}

// New returns a set that is empty until Load has been given the stored references.
func New(database *db.DB, keys db.Contents) Set { return Set{db: database, keys: keys} }

// Stored returns a set that reads the database as it is at each call, and keeps nothing in memory.
func Stored(database *db.DB, keys db.Contents) Set {
	return Set{db: database, keys: keys, since: &undo{}}
}

// Load takes in a stored reference. It returns db.ErrStop once the set proves to be large.
func (s *Set) Load(key, value []byte) error {
	if s.tree.len() == maxSmall {
		s.tree, s.since = tree{}, &undo{}
		return db.ErrStop
	}
	name := key[len(s.keys)+1:]
	s.tree.add(recordOf(unsafe.String(unsafe.SliceData(name), len(name)), value)) // The tree copies it.
	return nil
}

// LoadAll is Load for all that the database has.
func (s *Set) LoadAll() error {
	prefix := s.keys.Part(db.RefPart)
	return s.db.Between(prefix, db.PrefixEnd(prefix), s.Load)
}

// recordOf reads a stored value in place: an id, and then the peeled id if there is one.
func recordOf(name string, value []byte) record {
	if size := len(value) / 2; size == git.SHA1.Size() || size == git.SHA256.Size() {
		return record{name, value[:size:size], value[size:]}
	}
	return record{name: name, id: value}
}

// parse is recordOf for a caller that keeps the reference.
func parse(name string, value []byte) *pb.Ref {
	r := recordOf(name, slices.Clone(value))
	return &pb.Ref{Name: name, Id: r.id, Peeled: r.peeled}
}

// Applied says that the database has every change up to this set, which may then need less memory.
func (s *Set) Applied() {
	if s.since == nil && s.tree.len() > maxSmall {
		s.since = &undo{}
	}
	if s.tree.len() > maxKept {
		s.tree = tree{}
	}
}

func (s *Set) awaitsDatabase() bool {
	return s.since == nil && s.tree.len() > maxSmall || s.tree.len() > maxKept
}

// Prefetch keeps a reference of a large set in memory, like one that has changed. No reader may have the set yet.
func (s *Set) Prefetch(name string) {
	if s.since == nil {
		return
	}
	if _, kept := s.tree.lookUp(name); kept {
		return
	}
	if ref, err := s.Get(name); err == nil { // Whoever reads the reference meets any error again.
		s.tree = s.tree.with(records{1, func(int) record { return record{name, ref.GetId(), ref.GetPeeled()} }}, false)
	}
}

// MemoryBytes estimates the memory held.
func (s *Set) MemoryBytes() int { return s.tree.bytes * 3 / 2 }

// ID returns a reference's value, or nil.
func (s *Set) ID(name string) ([]byte, error) {
	if r, found := s.tree.lookUp(name); found || s.since == nil {
		return r.id, nil
	}
	ref, err := s.Get(name)
	return ref.GetId(), err
}

// Get returns a reference, or nil.
func (s *Set) Get(name string) (*pb.Ref, error) {
	if ref := s.tree.get(name); ref != nil {
		return existing(ref), nil
	}
	if s.since == nil {
		return nil, nil
	}
	var ref *pb.Ref
	_, err := s.db.Value(s.keys.Ref(name), func(value []byte) error {
		ref = parse(name, value)
		return nil
	})
	if err != nil {
		return nil, err
	}
	undone, err := s.undone(name, func(other string) bool { return other == name })
	if old, changed := undone[name]; changed {
		ref = existing(old)
	}
	return ref, err
}

// newestValues calls use with the values of count names, which are in order, but for those that are "". One that does not exist has no id.
// The bytes are valid only during the call. No later change may have reached the database.
func (s *Set) newestValues(count int, name func(i int) string, use func(i int, r record)) error {
	stored := s.db.NewSeeker()
	var key []byte
	for i := range count {
		name := name(i)
		if name == "" {
			continue
		}
		r, found := s.tree.lookUp(name)
		if !found && s.since != nil {
			key = append(append(append(key[:0], s.keys...), db.RefPart), name...)
			r = recordOf(name, stored.Value(key))
		}
		r.name = name
		use(i, r)
	}
	return stored.Close()
}

func existing(ref *pb.Ref) *pb.Ref {
	if len(ref.Id) == 0 {
		return nil
	}
	return ref
}

// undone returns this set's values of the references that later changes have touched, from one name on and while within holds.
func (s *Set) undone(from string, within func(name string) bool) (map[string]*pb.Ref, error) {
	var values map[string]*pb.Ref
	for change := s.since.next.Load(); change != nil; change = change.next.Load() {
		if change.replaced.Load() {
			return nil, ErrReplaced
		}
		change.mu.RLock()
		change.old.ascend(from, func(old *pb.Ref) bool {
			if !within(old.Name) {
				return false
			}
			if values == nil {
				values = map[string]*pb.Ref{}
			}
			values[old.Name] = cmp.Or(values[old.Name], old)
			return true
		})
		change.mu.RUnlock()
	}
	return values, nil
}

// Each calls each, in order of name and until it returns false, for the
// references that start with prefix and do not sort before from.
func (s *Set) Each(prefix, from string, each func(*pb.Ref) bool) error {
	from = max(from, prefix)
	if !strings.HasPrefix(from, prefix) {
		return nil
	}
	if s.since == nil {
		s.tree.ascend(from, func(ref *pb.Ref) bool { return strings.HasPrefix(ref.Name, prefix) && each(ref) })
		return nil
	}
	for size := firstPage; ; size = min(4*size, lastPage) {
		page, next, err := s.page(prefix, from, size)
		if err != nil {
			return err
		}
		for _, ref := range page {
			if !each(ref) {
				return nil
			}
		}
		if next == "" {
			return nil
		}
		from = next
	}
}

// page reads about size references of a large set, and returns the name at which the rest begin, if there is any.
func (s *Set) page(prefix, from string, size int) (page []*pb.Ref, next string, err error) {
	err = s.db.Between(s.keys.Ref(from), db.PrefixEnd(s.keys.Ref(prefix)), func(key, value []byte) error {
		name := string(key[len(s.keys)+1:])
		if len(page) == size {
			next = name
			return db.ErrStop
		}
		page = append(page, parse(name, value))
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	inPage := func(name string) bool {
		return strings.HasPrefix(name, prefix) && (next == "" || name < next)
	}
	kept := 0
	for r := range s.tree.from(from) { // The database may lack a great many changes.
		if kept++; !inPage(r.name) {
			break
		} else if kept > size {
			next = r.name
			break
		}
	}
	page = slices.DeleteFunc(page, func(ref *pb.Ref) bool { return !inPage(ref.Name) })
	corrections, err := s.undone(from, inPage)
	if err != nil {
		return nil, "", err
	}
	s.tree.ascend(from, func(ref *pb.Ref) bool {
		if !inPage(ref.Name) {
			return false
		}
		if corrections == nil {
			corrections = map[string]*pb.Ref{}
		}
		corrections[ref.Name] = ref
		return true
	})
	return corrected(page, corrections), next, nil
}

func corrected(page []*pb.Ref, corrections map[string]*pb.Ref) []*pb.Ref {
	if len(corrections) == 0 {
		return page
	}
	page = slices.DeleteFunc(page, func(ref *pb.Ref) bool { return corrections[ref.Name] != nil })
	page = slices.AppendSeq(page, maps.Values(corrections))
	page = slices.DeleteFunc(page, func(ref *pb.Ref) bool { return len(ref.Id) == 0 })
	slices.SortFunc(page, func(a, b *pb.Ref) int { return strings.Compare(a.Name, b.Name) })
	return page
}

// All returns every reference, in order of name.
func (s *Set) All() (all []*pb.Ref, err error) {
	err = s.Each("", "", func(ref *pb.Ref) bool {
		all = append(all, ref)
		return true
	})
	return all, err
}
