// Package forks lets a family of repositories share packs. A fork's folder has hard links to the packs of a
// relative, its donor. A pack of Git's is replaced and never overwritten, so neither repository can harm the other.
//
// Invariants:
//   - Only a fork has linked packs. They may hold anything of its relatives', so the
//     store shows and accepts for it only what its own history reaches.
//   - A fork takes all of a donor's objects or none, so it has all that they refer to.
//   - When a prune or a purge ends, every repository that links to the
//     destroyed packs has a purge of its own due, which replaces the links.
package forks

import (
	"errors"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
	"quorate/internal/store/purge"
)

// Core is what forks need of their store.
type Core interface {
	// Replica returns a repository as it is now.
	Replica(name string) (Replica, error)
	// Repos calls each, in order of name and until it returns false, for the names that have a prefix and come after another.
	Repos(prefix, after string, each func(name string, row *pb.Row) bool) error
	// PackAll tries to move all of a repository's objects to packs of Git's.
	PackAll(name string)
	// Enlist durably gives a repository a row.
	Enlist(name string) error
	// AddLinks durably lists what link makes on a storage id of a fork, unless that is published and has objects.
	// If inherited is set, the same write does what InheritPurge does.
	AddLinks(name string, storageID uint64, inherited bool, link Linker) error
	// AddAdopted is AddLinks for packs that become a repository's own, as its stage's do. It lists them beside any objects.
	AddAdopted(name string, storageID uint64, inherited bool, link Linker) error
	// InheritPurge has a repack replace a fork's links, and then the old ones deleted.
	InheritPurge(name string) error
	// PlanRelink has Relink called for a fork, in the background.
	PlanRelink(name string) error
	// Repack repacks a repository once it is this replica's turn.
	Repack(name string) error
	// Unsound is told that a repository is damaged.
	Unsound(name string)
}

// Linker makes durable packs in a fork's set, apart from those that are present. It returns what it has made after an error too.
type Linker func(into *objects.Set, storageID uint64, present []objects.Pack) ([]objects.Pack, error)

// Replica is a snapshot of one repository. It must be closed.
type Replica interface {
	Name() string
	Row() *pb.Row
	// Objects has the packs of every storage id, and Published only the objects of the published one.
	Objects() objects.Set
	Published() objects.Set
	// Tips returns the references' values. HeadTip is that of HEAD or nil, and Landmarks are some of the commits behind it.
	Tips() ([][]byte, error)
	HeadTip() ([]byte, error)
	Landmarks() [][]byte
	// LinkPack gives the files of one of its packs another name.
	LinkPack(p objects.Pack, base string) error
	// CopyThin writes the published objects that are in no pack of Git's as one. It counts its writes against the fork's scratch.
	CopyThin(base string, scratch pack.Scratch) error
	Close()
}

// Forks is safe for concurrent use.
type Forks struct {
	core     Core
	purges   *purge.Purger
	searches [familyLocks]searches
}

// New returns the forks of a store.
func New(core Core, purges *purge.Purger) *Forks {
	f := &Forks{core: core, purges: purges}
	for i := range f.searches {
		f.searches[i].origins = map[string]map[string]bool{}
	}
	return f
}

func metaOf(r Replica) *pb.Meta       { return r.Row().State.GetMeta() }
func formatOf(r Replica) git.Format   { return git.Format(metaOf(r).GetFormat()) }
func sourceOf(r Replica) *pack.Source { return r.Published().Source(formatOf(r)) }

// eachFork calls each for the repositories of a family whose names have a ~.
func (f *Forks) eachFork(family string, each func(Replica) error) error {
	var names []string
	err := f.core.Repos(family+"~", "", func(name string, _ *pb.Row) bool {
		names = append(names, name)
		return true
	})
	for _, name := range names {
		r, failed := f.core.Replica(name)
		if failed != nil {
			return failed
		}
		err = errors.Join(err, each(r))
		r.Close()
	}
	return err
}
