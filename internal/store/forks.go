package store

import (
	"slices"
	"time"

	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/forks"
	"quorate/internal/store/objects"
)

// Link is forks.Forks.Link, if there is room.
func (s *Store) Link(repo string, meta *pb.Meta, damaged bool) (linked bool, commits [][]byte, err error) {
	if err := s.space.Admit(0); err != nil {
		return false, nil, err
	}
	// A relative's purge may end meanwhile. In a vote that would count as objects that are missing.
	err = UnlessOvertaken(func() (err error) {
		linked, commits, err = s.forks.Link(repo, meta, damaged)
		return err
	})
	return linked, commits, err
}

// Adopt is forks.Forks.Adopt, if there is room.
func (s *Store) Adopt(repo string, meta *pb.Meta, generation uint64) error {
	if err := s.space.Admit(0); err != nil {
		return err
	}
	return UnlessOvertaken(func() error { return s.forks.Adopt(repo, meta, generation) })
}

// CommitsOfForks is forks.Forks.CommitsOfForks.
func (s *Store) CommitsOfForks(repo string) ([][]byte, error) { return s.forks.CommitsOfForks(repo) }

// unlinked returns the published objects that are not in linked packs.
func (st *repoState) unlinked() objects.Set {
	return st.published().Where(func(p objects.Pack) bool { return !p.Linked() })
}

// linkedOn returns the linked packs of a storage id.
func (st *repoState) linkedOn(storageID uint64) objects.Set {
	return st.objects.Only(st.objectsOn(storageID).Where(objects.Pack.Linked).Packs...)
}

// forksCore implements forks.Core.
type forksCore struct{ *Store }

func (s forksCore) Replica(name string) (forks.Replica, error) {
	v, err := s.Read(name)
	if err != nil {
		return nil, err
	}
	return relative{v}, nil
}

func (s forksCore) PackAll(name string) {
	_ = s.run("fold", name, func() error { return s.foldIf(name, always) })
	_ = s.run("complete", name, func() error { return s.complete(s.ctx, name, objects.Pack.Thin) })
}

func (s forksCore) Enlist(name string) error { return s.enlist(name) }

func (s forksCore) AddLinks(name string, storageID uint64, inherited bool, link forks.Linker) error {
	return s.update(name, durably, func(c *change) error {
		if c.storageID() == storageID && c.published().Size().Objects > 0 {
			return nil
		}
		return c.addLinks(storageID, inherited, time.Now().UnixMilli(), link)
	})
}

// AddAdopted does not mark the packs as borrowed, which would put off their repack. If a prune takes them first, they are adopted again.
func (s forksCore) AddAdopted(name string, storageID uint64, inherited bool, link forks.Linker) error {
	return s.update(name, durably, func(c *change) error { return c.addLinks(storageID, inherited, 0, link) })
}

func (c *change) addLinks(storageID uint64, inherited bool, borrowedMs int64, link forks.Linker) error {
	packs, err := link(&c.objects, storageID, c.objectsOn(storageID).Packs)
	for _, p := range packs {
		p.BorrowedMs = borrowedMs
		c.objectChange.AddPack(p)
	}
	if inherited {
		c.inheritPurge()
	}
	c.r.pruning.spoil()
	c.ensureListed() // The node may have left the group since.
	return err
}

// planAfterAdoption plans what addPack would have, once an entry has published packs that came from a stage.
func (c *change) planAfterAdoption(entry *pb.Entry) {
	if slices.ContainsFunc(entry.Pushes, func(v *pb.Voted) bool { return v.Push.Staging != nil }) {
		c.plan(relinkTask)
	}
}

func (s forksCore) InheritPurge(name string) error {
	return s.update(name, lazily, func(c *change) error { c.inheritPurge(); return nil })
}

func (c *change) inheritPurge() {
	due := c.s.purges.Of(c.r.name)
	c.purgeNow(&db.StoredPurge{Prune: true, Inherited: due == nil || due.Inherited || due.Moved})
}

func (s forksCore) PlanRelink(name string) error { return s.request(relinkTask, name) }
func (s forksCore) Repack(name string) error     { return s.repackIfDue(name, always) }
func (s forksCore) Unsound(name string)          { s.options.Unsound(name) }

func always(*repoState) bool { return true }

// relative implements forks.Replica.
type relative struct{ *View }

func (r relative) Name() string            { return r.r.name }
func (r relative) Objects() objects.Set    { return r.state.objects }
func (r relative) Published() objects.Set  { return r.state.published() }
func (r relative) Tips() ([][]byte, error) { return r.state.tips() }
func (r relative) Landmarks() [][]byte     { return r.state.ancestors.GetIds() }

func (r relative) HeadTip() ([]byte, error) {
	_, tip, err := r.state.headTip()
	return tip, err
}

func (r relative) LinkPack(p objects.Pack, base string) error {
	return objects.Link(r.r.folder.Base(p), base, r.linkForFork)
}

func (r relative) CopyThin(base string, scratch pack.Scratch) error {
	source := r.state.source()
	source.Cache, source.Scratch = pack.NewCache(privateCacheBytes), scratch
	return r.Published().Where(objects.Pack.Thin).WritePack(base, source)
}
