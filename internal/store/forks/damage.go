package forks

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

// SuspectRelatives has the repositories repaired that share a damaged pack with r.
// Until then their links would keep the room that r's own repair needs.
func (f *Forks) SuspectRelatives(r Replica) error {
	damaged := map[packID]func() bool{}
	for _, p := range r.Objects().Packs {
		damaged[idOf(r, p)] = sync.OnceValue(func() bool { return errors.Is(r.Objects().Only(p).VerifyFiles(), git.ErrDamaged) })
	}
	suspect := func(relative Replica) error {
		sharesDamage := func(p objects.Pack) bool {
			check, shared := damaged[idOf(relative, p)]
			return shared && check()
		}
		if relative.Name() != r.Name() && !relative.Row().Diverged && slices.ContainsFunc(relative.Objects().Packs, sharesDamage) {
			f.core.Unsound(relative.Name())
		}
		return nil
	}
	head, err := f.core.Replica(protocol.FamilyOf(r.Name()))
	if err != nil {
		return err
	}
	defer head.Close()
	return errors.Join(suspect(head), f.eachFork(head.Name(), suspect))
}

// packID is the same for a pack and all the links to it.
type packID struct{ repo, name string }

func idOf(r Replica, p objects.Pack) packID {
	return packID{cmp.Or(p.Origin, r.Name()), cmp.Or(p.OriginName, p.Name)}
}

// TakeBack gives a parent whose objects have just been set aside those of its packs that a fork shares, if they are sound.
// The fork's links keep their room, which a new copy would need again. Damaged is the parent as it was.
//
// A fork links to all that its parent has at one moment, so those packs have all that their objects refer to.
// A prune replaces every pack. So if the parent still listed one of them, it has destroyed nothing since.
func (f *Forks) TakeBack(damaged Replica) error {
	parent := damaged.Name()
	if protocol.IsFork(metaOf(damaged)) || f.purges.Of(parent) != nil {
		return nil
	}
	var best string
	var most uint64
	err := f.eachFork(parent, func(fork Replica) error {
		if shared := sharedBytes(damaged, fork); shared > most {
			best, most = fork.Name(), shared
		}
		return nil
	})
	if best == "" {
		return err
	}
	from, err := f.open(best, func(fork Replica) bool { return sharedBytes(damaged, fork) > 0 })
	if err != nil {
		return err
	}
	defer from.Close()
	lent := from.Published().Where(func(p objects.Pack) bool { return p.Origin == parent })
	if err := lent.VerifyFiles(); err != nil || from.pruning {
		return err
	}
	link := func(into *objects.Set, storageID uint64, _ []objects.Pack) (made []objects.Pack, _ error) {
		for _, p := range lent.Packs {
			own, err := into.NewPack(storageID, formatOf(from), func(base string) error { return from.LinkPack(p, base) })
			if err != nil {
				return made, err
			}
			made = append(made, own)
		}
		return made, nil
	}
	return from.UnlessSearched(func() error { return f.core.AddAdopted(parent, metaOf(damaged).StorageId, false, link) })
}

// sharedBytes measures a fork's links to the packs that its parent lists.
func sharedBytes(parent, fork Replica) uint64 {
	if !protocol.IsFork(metaOf(fork)) || protocol.IsStage(fork.Name()) || fork.Row().Diverged {
		return 0
	}
	return fork.Published().Where(func(p objects.Pack) bool {
		return slices.ContainsFunc(parent.Published().Packs, func(own objects.Pack) bool { return idOf(parent, own) == idOf(fork, p) })
	}).Size().Bytes
}

// CommitsOfForks returns commits that some of a repository's forks have. After TakeBack, no reference of its own may name what it holds.
func (f *Forks) CommitsOfForks(parent string) (commits [][]byte, err error) {
	tried := 0
	listing := f.core.Repos(parent+"~", "", func(name string, row *pb.Row) bool {
		if !protocol.IsFork(row.State.Meta) || row.Diverged {
			return true
		}
		var fork Replica
		if fork, err = f.core.Replica(name); err != nil {
			return false
		}
		defer fork.Close()
		var tips [][]byte
		tips, err = fork.Tips()
		commits, tried = slices.Concat(commits, tips, fork.Landmarks()), tried+1
		return err == nil && tried < maxDonorsTried
	})
	return commits, errors.Join(err, listing)
}
