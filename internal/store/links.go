package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
)

// A fork's folder has hard links to the packs of a relative, its donor. A pack of
// Git's is replaced and never overwritten, so neither repository can harm the other.
//
// Invariants:
//   - Only a fork has linked packs. They may hold anything of its relatives', so it
//     shows and accepts only what its own history reaches (confine.go).
//   - A fork takes all of a donor's objects or none, so it has all that they refer to.
//   - When a prune or a purge ends, every repository that links to the
//     destroyed packs has a purge of its own due, which replaces the links.

const (
	// maxCopiedBytes of a donor's objects that are in no pack of Git's are copied. More are packed first.
	maxCopiedBytes = 64 << 10
	// maxDonorsTried bounds the search for a donor among the forks of a parent that is gone.
	maxDonorsTried = 16
)

// family orders the making of links in some families and the search for them that ends a purge.
type family struct {
	mu sync.RWMutex
	// searches counts the searches. A donor that was read before one may have had destroyed packs.
	searches uint64
}

// familyLocks is how many locks the families share.
const familyLocks = 64

func (s *Store) familyOf(repo string) *family {
	return &s.families[protocol.GroupOf(repo, familyLocks)]
}

func (f *family) mark() uint64 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.searches
}

// unlessSearched commits links to the donor's packs, unless there has been a search since it was read.
func (d *donor) unlessSearched(commit func() error) error {
	if d == nil {
		return commit()
	}
	f := d.s.familyOf(d.r.name)
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.searches != d.mark {
		return errOvertaken
	}
	return commit()
}

// donor is a relative whose objects a fork takes. It must be closed.
type donor struct {
	*View
	mark uint64
	// pruning says that a prune of it was due before it was read, so its packs may hold destroyed objects.
	pruning bool
}

// Link gives a fork the objects of a relative, on meta's storage id, which need not be the published
// one. It reports whether there was such a relative, and returns commits that the fork then has.
func (s *Store) Link(repo string, meta *pb.Meta) (linked bool, commits [][]byte, err error) {
	if err := s.space.Admit(0); err != nil {
		return false, nil, err
	}
	from, err := s.donorFor(repo, meta, func(*View) (bool, error) { return true, nil })
	if from == nil {
		return false, nil, err
	}
	defer from.Close()
	if err := from.giveTo(repo, meta.StorageId); err != nil {
		return false, nil, err
	}
	commits, err = from.state.tips()
	return true, append(commits, from.state.ancestors.GetIds()...), err
}

// giveTo durably lists links to the donor's objects on a storage id of a fork, unless that is published and has objects.
func (d *donor) giveTo(repo string, storageID uint64) error {
	// The row comes first, so that a purge finds the links that a failure or a crash leaves unlisted.
	if err := d.s.update(repo, durably, func(c *change) error { c.ensureListed(); return nil }); err != nil {
		return err
	}
	return d.unlessSearched(func() error {
		return d.s.update(repo, durably, func(c *change) error {
			if c.storageID() == storageID && c.published().Size().Objects > 0 {
				return nil
			}
			packs, err := d.linkInto(&c.objects, storageID, c.objectsOn(storageID).Packs)
			for _, p := range packs {
				p.BorrowedMs = time.Now().UnixMilli()
				c.objectChange.AddPack(p)
			}
			if d.pruning {
				c.inheritPurge()
			}
			c.r.pruning.spoil()
			c.ensureListed() // The node may have left the group since.
			return err
		})
	})
}

// linkInto makes durable links to all of the donor's objects, but for the packs that present has.
func (d *donor) linkInto(set *objects.Set, storageID uint64, present []objects.Pack) (made []objects.Pack, _ error) {
	add := func(origin, originName string, write func(base string) error) error {
		p, err := set.NewPack(storageID, d.state.format(), write)
		if err == nil {
			p.Origin, p.OriginName = origin, originName
			made = append(made, p)
		}
		return err
	}
	published := d.state.published()
	for _, p := range published.Packs {
		origin, name := cmp.Or(p.Origin, d.r.name), cmp.Or(p.OriginName, p.Name)
		if p.Thin() || slices.ContainsFunc(present, func(q objects.Pack) bool { return q.OriginName == name }) {
			continue
		}
		if err := add(origin, name, func(base string) error { return objects.Link(d.r.folder.Base(p), base, d.linkForFork) }); err != nil {
			return made, err
		}
	}
	if rest := published.Where(objects.Pack.Thin); rest.Size().Objects > 0 {
		source := d.state.source()
		source.Cache = pack.NewCache(privateCacheBytes)
		err := add(d.r.name, "", func(base string) error { return rest.WritePack(base, source) })
		if errors.Is(err, git.ErrDamaged) { // It is the donor's damage, and not the fork's.
			d.s.options.Unsound(d.r.name)
			err = errOvertaken
		}
		return made, err
	}
	return made, nil
}

// donorFor returns the relative whose packs a fork should link to, or nil.
func (s *Store) donorFor(repo string, meta *pb.Meta, suits func(*View) (bool, error)) (*donor, error) {
	name, err := s.findDonor(repo, meta, suits)
	if name == "" {
		return nil, err
	}
	// In this order: a search that the mark does not notice has made the prune due already.
	mark := s.familyOf(repo).mark()
	pruning := s.purgeOf(name).GetPrune()
	v, err := s.Read(name)
	if err != nil {
		return nil, err
	}
	if v.state.published().Where(objects.Pack.Thin).Size().Bytes > maxCopiedBytes {
		v.Close()
		// If either fails, as during a repack, those objects are copied.
		_ = s.run("fold", name, func() error { return s.foldIf(name, func(*repoState) bool { return true }) })
		_ = s.run("complete", name, func() error { return s.complete(s.ctx, name, objects.Pack.Thin) })
		v, err = s.Read(name)
		if err != nil {
			return nil, err
		}
	}
	if !v.canGive(repo, meta) {
		v.Close()
		return nil, errOvertaken
	}
	return &donor{v, mark, pruning}, nil
}

// findDonor tries the fork's parent, the head of its family, and then other forks.
func (s *Store) findDonor(repo string, meta *pb.Meta, suits func(*View) (bool, error)) (found string, err error) {
	family := protocol.FamilyOf(repo)
	try := func(name string) bool {
		var v *View
		v, err = s.Read(name)
		if err != nil {
			return false
		}
		defer v.Close()
		ok := v.canGive(repo, meta)
		if ok {
			ok, err = suits(v)
		}
		if ok {
			found = name
		}
		return !ok && err == nil
	}
	if !try(meta.ForkOf) || family != meta.ForkOf && !try(family) {
		return found, err
	}
	tried := 0
	listing := s.Repos(family+"~", "", func(name string, row *pb.Row) bool {
		if !protocol.IsFork(row.State.Meta) { // A purged one is none.
			return true
		}
		tried++
		return try(name) && tried < maxDonorsTried
	})
	return found, errors.Join(err, listing)
}

// canGive reports whether a fork may link to the view's packs. It never takes back its own, which it may be destroying.
func (v *View) canGive(fork string, meta *pb.Meta) bool {
	return v.r.name != fork && !v.state.row.Diverged && v.state.format() == git.Format(meta.Format) &&
		v.state.published().Size().Objects > 0 && !v.state.linksTo(fork)
}

func (st *repoState) hasLinks() bool {
	return slices.ContainsFunc(st.objects.Packs, objects.Pack.Linked)
}

// unlinked returns the published objects that are not in linked packs.
func (st *repoState) unlinked() objects.Set {
	return st.published().Where(func(p objects.Pack) bool { return !p.Linked() })
}

func (st *repoState) linksTo(origin string) bool {
	return slices.ContainsFunc(st.objects.Packs, func(p objects.Pack) bool { return p.Origin == origin })
}

// eachFork calls each for the repositories of a family whose names have a ~.
func (s *Store) eachFork(family string, each func(*View) error) error {
	var names []string
	err := s.Repos(family+"~", "", func(name string, _ *pb.Row) bool {
		names = append(names, name)
		return true
	})
	for _, name := range names {
		v, failed := s.Read(name)
		if failed != nil {
			return failed
		}
		err = errors.Join(err, each(v))
		v.Close()
	}
	return err
}

// purgeLinks has the forks that link to the packs which a family's purges destroy replace those links.
// It sweeps the other forks, which may have links that they do not list.
func (s *Store) purgeLinks(family string, due map[string]*db.StoredPurge) error {
	searched := false
	for origin, purge := range due {
		if !purge.Moved && !purge.Inherited {
			searched = true
			if err := s.searchLinks(origin); err != nil {
				return err
			}
		}
	}
	if !searched {
		return nil
	}
	return s.eachFork(family, func(v *View) error {
		if s.purgeOf(v.r.name) != nil { // That ends with a sweep.
			return nil
		}
		return s.sweepForPurge(v.r.name)
	})
}

func (s *Store) searchLinks(origin string) error {
	f := s.familyOf(origin)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.searches++
	return s.eachFork(protocol.FamilyOf(origin), func(v *View) error {
		if !v.state.linksTo(origin) {
			return nil
		}
		return s.update(v.r.name, lazily, func(c *change) error {
			c.inheritPurge()
			return nil
		})
	})
}

// inheritPurge has a repack replace the repository's links, and then the old ones deleted.
func (c *change) inheritPurge() {
	due := c.s.purgeOf(c.r.name)
	c.purgeNow(&db.StoredPurge{Prune: true, Inherited: due == nil || due.Inherited || due.Moved})
}

// isPurgingFamily reports whether a repository or any relative has a purge due. A fork may then still link to destroyed packs.
func (s *Store) isPurgingFamily(repo string) bool {
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	for name := range s.keeper.purges {
		if protocol.FamilyOf(name) == protocol.FamilyOf(repo) {
			return true
		}
	}
	return false
}

// suspectOrigins has the repositories checked whose packs a damaged fork links to, as the files are the same.
func (st *repoState) suspectOrigins(s *Store) {
	for _, p := range st.objects.Packs {
		if p.Linked() {
			s.options.Unsound(p.Origin)
		}
	}
}
