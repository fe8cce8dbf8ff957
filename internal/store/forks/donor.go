package forks

import (
	"errors"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

const (
	// maxCopiedBytes of a donor's objects that are in no pack of Git's are copied, with their bases. More are packed first.
	maxCopiedBytes = 64 << 10
	// maxDonorsTried bounds the search for a donor among the forks of a parent that is gone.
	maxDonorsTried = 16
)

// Donor is a relative whose objects a fork takes. It must be closed.
type Donor struct {
	Replica
	forks *Forks
	mark  uint64
	// pruning says that a prune of it was due before it was read, or was about to be, so its packs may hold destroyed objects.
	pruning bool
}

// Link gives a fork the objects of a relative, on meta's storage id, which need not be the published
// one. It reports whether there was such a relative, and returns commits that the fork then has.
func (f *Forks) Link(repo string, meta *pb.Meta, damaged bool) (linked bool, commits [][]byte, err error) {
	from, err := f.DonorFor(repo, meta, damaged)
	if from == nil {
		return false, nil, err
	}
	defer from.Close()
	if err := from.GiveTo(repo, meta.StorageId); err != nil {
		return false, nil, err
	}
	commits, err = from.Tips()
	return true, append(commits, from.Landmarks()...), err
}

// GiveTo durably lists links to the donor's objects on a storage id of a fork, unless that is published and has objects.
func (d *Donor) GiveTo(repo string, storageID uint64) error {
	// The row comes first, so that a purge finds the links that a failure or a crash leaves unlisted.
	if err := d.forks.core.Enlist(repo); err != nil {
		return err
	}
	return d.UnlessSearched(func() error { return d.forks.core.AddLinks(repo, storageID, d.pruning, d.LinkInto) })
}

// LinkInto makes durable links to all of the donor's objects, but for the packs that present has.
func (d *Donor) LinkInto(set *objects.Set, storageID uint64, present []objects.Pack) (made []objects.Pack, _ error) {
	add := func(origin, originName string, write func(base string) error) error {
		p, err := set.NewPack(storageID, formatOf(d), write)
		if err == nil {
			p.Origin, p.OriginName = origin, originName
			made = append(made, p)
		}
		d.forks.blames(d, sourceOf(d).Explain(pack.AsDamage(err)))
		if errors.Is(err, git.ErrDamaged) { // It must not pass for the fork's.
			return maintenance.ErrOvertaken
		}
		return err
	}
	published := d.Published()
	for _, p := range published.Packs {
		origin := idOf(d, p)
		if p.Thin() || slices.ContainsFunc(present, func(q objects.Pack) bool { return q.OriginName == origin.name }) {
			continue
		}
		if err := add(origin.repo, origin.name, func(base string) error { return d.LinkPack(p, base) }); err != nil {
			return made, err
		}
	}
	if published.Where(objects.Pack.Thin).Size().Objects > 0 {
		err := add(d.Name(), "", func(base string) error { return d.CopyThin(base, set.Scratch()) })
		return made, err
	}
	return made, nil
}

// blames reports whether the error of reading a donor shows damage. That is the donor's and not the fork's, and it is told.
func (f *Forks) blames(donor Replica, err error) bool {
	damaged := errors.Is(err, git.ErrDamaged)
	if damaged {
		f.core.Unsound(donor.Name())
	}
	return damaged
}

// DonorFor returns the relative whose packs a fork should link to, or nil. For a fork that may
// have been damaged it checks the relative's files, as they may be the very ones that the fork had.
func (f *Forks) DonorFor(repo string, meta *pb.Meta, damaged bool) (*Donor, error) {
	return f.donorFor(repo, meta, func(r Replica) (bool, error) {
		if !damaged {
			return true, nil
		}
		err := r.Published().VerifyFiles()
		if f.blames(r, err) {
			return false, nil
		}
		return err == nil, err
	})
}

func (f *Forks) donorFor(repo string, meta *pb.Meta, suits func(Replica) (bool, error)) (*Donor, error) {
	name, err := f.findDonor(repo, meta, suits)
	if name == "" {
		return nil, err
	}
	return f.open(name, func(r Replica) bool { return canGive(r, repo, meta) })
}

// open returns a repository as a donor, if it still suits.
func (f *Forks) open(name string, suits func(Replica) bool) (*Donor, error) {
	// Read the count of searches first. An earlier search has then made the prune due, and a later one changes the count.
	searches := f.searchesOf(name)
	mark, sought := searches.lend(name)
	pruning := f.purges.Of(name).GetPrune()
	r, err := f.core.Replica(name)
	if err != nil {
		return nil, err
	}
	if !r.Published().Where(objects.Pack.Thin).FitsPack(sourceOf(r), maxCopiedBytes) {
		r.Close()
		f.core.PackAll(name) // If that fails, as during a repack, those objects are copied.
		r, err = f.core.Replica(name)
		if err != nil {
			return nil, err
		}
	}
	if !suits(r) {
		r.Close()
		return nil, maintenance.ErrOvertaken
	}
	searches.noteLinksOf(r)
	return &Donor{r, f, mark, pruning || linksTo(r, sought...)}, nil
}

// namedDonors returns the relatives that a fork knows to have had its history, the best first. If the forks that a restore has
// started from a sibling went back to their parent, each would pack for itself the history that the parent has lost.
func namedDonors(repo string, meta *pb.Meta) []string {
	return slices.Compact([]string{protocol.DonorOf(meta), meta.ForkOf, protocol.FamilyOf(repo)})
}

// findDonor tries the namedDonors, and then other forks.
func (f *Forks) findDonor(repo string, meta *pb.Meta, suits func(Replica) (bool, error)) (found string, err error) {
	family := protocol.FamilyOf(repo)
	try := func(name string) bool {
		var r Replica
		r, err = f.core.Replica(name)
		if err != nil {
			return false
		}
		defer r.Close()
		ok := canGive(r, repo, meta)
		if ok {
			ok, err = suits(r)
		}
		if ok {
			found = name
		}
		return !ok && err == nil
	}
	for _, name := range namedDonors(repo, meta) {
		if !try(name) {
			return found, err
		}
	}
	tried := 0
	listing := f.core.Repos(family+"~", "", func(name string, row *pb.Row) bool {
		if !protocol.IsFork(row.State.Meta) { // A purged one is none.
			return true
		}
		tried++
		return try(name) && tried < maxDonorsTried
	})
	return found, errors.Join(err, listing)
}

// canGive reports whether a fork may link to a replica's packs. It never takes back its own, which it may be destroying.
// A stage links only to those of the repository that it began as a fork of, and no fork links to a stage's.
func canGive(r Replica, fork string, meta *pb.Meta) bool {
	related := r.Name() != fork && !protocol.IsStage(r.Name()) && (!protocol.IsStage(fork) || r.Name() == meta.ForkOf)
	return related && holdsObjectsFor(r, meta) && !linksTo(r, fork)
}

func holdsObjectsFor(r Replica, meta *pb.Meta) bool {
	return !r.Row().Diverged && formatOf(r) == git.Format(meta.Format) && r.Published().Size().Objects > 0
}

func linksTo(r Replica, origins ...string) bool {
	return slices.ContainsFunc(r.Objects().Packs, func(p objects.Pack) bool { return slices.Contains(origins, p.Origin) })
}
