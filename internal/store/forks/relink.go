package forks

import (
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

// A fork's repack links to its donor's present packs, and packs only what those lack.
// So a family keeps sharing one copy, however often each of them is repacked or repaired.

const (
	// MinRelinkedBytes is the least that a repack should stand to save to be worth its own run.
	MinRelinkedBytes = 1 << 20
	// A donor is related if it has one of so many tips, or of so many commits behind the default branch.
	sampledTips, sampledCommits = 64, 2000
)

// DonorForRepack returns the relative whose packs a repository's repack should link to, or nil.
func (f *Forks) DonorForRepack(r Replica) (*Donor, error) {
	if !protocol.IsFork(metaOf(r)) {
		return nil, nil
	}
	from, err := f.donorFor(r.Name(), metaOf(r), f.usefulTo(r))
	if from != nil && from.pruning {
		from.Close()
		return nil, maintenance.ErrOvertaken
	}
	return from, err
}

// usefulTo returns a test for donors that have some of a fork's history, and no destroyed objects.
// Any but its namedDonors must link to nobody, so that the forks of a parent that is gone end up sharing one pack.
func (f *Forks) usefulTo(r Replica) func(Replica) (bool, error) {
	return func(donor Replica) (bool, error) {
		sibling := !slices.Contains(namedDonors(r.Name(), metaOf(r)), donor.Name())
		if sibling && donor.Objects().HasLinks() || f.purges.Of(donor.Name()).GetPrune() {
			return false, nil
		}
		tips, err := r.Tips()
		if err != nil {
			return false, err
		}
		theirs := sourceOf(donor)
		has := func(id []byte) bool {
			held, _ := theirs.Has(git.IDOf(id)) // A donor that cannot be read is of no use.
			return held
		}
		if slices.ContainsFunc(tips[:min(len(tips), sampledTips)], has) || slices.ContainsFunc(r.Landmarks(), has) {
			return true, nil
		}
		tip, err := r.HeadTip()
		id, ours := git.IDOf(tip), sourceOf(r)
		for walked := 0; err == nil && !id.IsZero() && walked < sampledCommits; walked++ {
			if has(id.Bytes()) {
				return true, nil
			}
			var commit git.CommitHeader
			commit, err = git.ReadCommit(ours, id)
			id = commit.FirstParent()
		}
		return false, err
	}
}

// WantsRelink reports whether a repack might well let a fork share bytes that it now keeps alone.
func (f *Forks) WantsRelink(r Replica) (bool, error) {
	var shared, alone uint64
	for _, p := range r.Published().Packs {
		current, err := f.isListedByOrigin(p)
		switch {
		case err != nil:
			return false, err
		case current:
			shared += p.Bytes
		case !p.Remainder:
			alone += p.Bytes
		}
	}
	if alone < max(MinRelinkedBytes, shared/4) {
		return false, nil
	}
	name, err := f.findDonor(r.Name(), metaOf(r), f.usefulTo(r))
	return name != "", err
}

func (f *Forks) isListedByOrigin(p objects.Pack) (bool, error) {
	if !p.Linked() {
		return false, nil
	}
	origin, err := f.core.Replica(p.Origin)
	if err != nil {
		return false, err
	}
	defer origin.Close()
	return slices.ContainsFunc(origin.Objects().Packs, func(q objects.Pack) bool { return q.Name == p.OriginName }), nil
}

// Relink repacks a fork that would gain by it. For another repository, it has that asked of its forks.
func (f *Forks) Relink(name string) error {
	r, err := f.core.Replica(name)
	if err != nil {
		return err
	}
	if !protocol.IsFork(metaOf(r)) {
		r.Close()
		return f.Repacked(name)
	}
	due, err := f.WantsRelink(r)
	r.Close()
	if !due {
		return err
	}
	return f.core.Repack(name)
}

// Repacked has a repository's relatives look for its new pack. If it has links itself that pack is small, and the scrub will do.
func (f *Forks) Repacked(name string) error {
	r, err := f.core.Replica(name)
	if err != nil {
		return err
	}
	defer r.Close()
	if r.Objects().HasLinks() {
		return nil
	}
	return f.eachFork(protocol.FamilyOf(name), func(r Replica) error {
		if r.Name() == name || !protocol.IsFork(metaOf(r)) {
			return nil
		}
		return f.core.PlanRelink(r.Name())
	})
}
