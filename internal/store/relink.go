package store

import (
	"context"
	"path/filepath"
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/git"
	"quorate/internal/store/objects"
)

// A fork's repack links to its donor's present packs, and packs only what those lack.
// So a family keeps sharing one copy, however often each of them is repacked or repaired.

const (
	// minRelinkedBytes is the least that a repack should stand to save to be worth its own run.
	minRelinkedBytes = 1 << 20
	// A donor is related if it has one of so many tips, or of so many commits behind the default branch.
	sampledTips, sampledCommits = 64, 2000
)

// usefulTo returns a test for donors that have some of the view's history, and no destroyed objects.
// A sibling must link to nobody, so that the forks of a parent that is gone end up sharing one pack.
func usefulTo(v *View) func(*View) (bool, error) {
	return func(donor *View) (bool, error) {
		sibling := donor.r.name != v.state.meta().ForkOf && donor.r.name != protocol.FamilyOf(v.r.name)
		if sibling && donor.state.hasLinks() || v.s.purgeOf(donor.r.name).GetPrune() {
			return false, nil
		}
		tips, err := v.state.tips()
		if err != nil {
			return false, err
		}
		theirs := donor.state.source()
		has := func(id []byte) bool {
			held, _ := theirs.Has(git.IDOf(id)) // A donor that cannot be read is of no use.
			return held
		}
		if slices.ContainsFunc(tips[:min(len(tips), sampledTips)], has) || slices.ContainsFunc(v.state.ancestors.GetIds(), has) {
			return true, nil
		}
		_, tip, err := v.state.headTip()
		id, ours := git.IDOf(tip), v.state.source()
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

// wantsRelink reports whether a repack might well let a fork share bytes that it now keeps alone.
func (v *View) wantsRelink() (bool, error) {
	var shared, alone uint64
	for _, p := range v.state.published().Packs {
		current, err := v.s.isListedByOrigin(p)
		switch {
		case err != nil:
			return false, err
		case current:
			shared += p.Bytes
		case !p.Remainder:
			alone += p.Bytes
		}
	}
	if alone < max(minRelinkedBytes, shared/4) {
		return false, nil
	}
	name, err := v.s.findDonor(v.r.name, v.state.meta(), usefulTo(v))
	return name != "", err
}

func (s *Store) isListedByOrigin(p objects.Pack) (bool, error) {
	if !p.Linked() {
		return false, nil
	}
	origin, err := s.Read(p.Origin)
	if err != nil {
		return false, err
	}
	defer origin.Close()
	return slices.ContainsFunc(origin.state.objects.Packs, func(q objects.Pack) bool { return q.Name == p.OriginName }), nil
}

// relinkIfDue repacks a fork that would gain by it. For another repository, it has that asked of its forks.
func (s *Store) relinkIfDue(name string) error {
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	if !protocol.IsFork(v.state.meta()) {
		defer v.Close()
		return s.relinkForks(v.r)
	}
	due, err := v.wantsRelink()
	v.Close()
	if !due {
		return err
	}
	return s.repackIfDue(name, func(*repoState) bool { return true })
}

// relinkForks has a repository's relatives look for its new pack. If it has links itself that pack is small, and the scrub will do.
func (s *Store) relinkForks(r *repo) error {
	if r.state.Load().hasLinks() {
		return nil
	}
	return s.eachFork(protocol.FamilyOf(r.name), func(v *View) error {
		if v.r == r || !protocol.IsFork(v.state.meta()) {
			return nil
		}
		return s.request(relinkTask, v.r.name)
	})
}

// writeRemainder is writeReachable without what the linked packs have.
func (v *View) writeRemainder(ctx context.Context, base string, linked []objects.Pack) error {
	both := *v.state
	both.objects = v.state.objects.Only(slices.Concat(v.state.objects.Packs, linked)...)
	dir, err := v.of(&both).checkedGitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := v.expectRepack(ctx, dir, v.state.unlinked().Size().Bytes); err != nil {
		return err
	}
	flags := []string{"--use-bitmap-index"}
	for _, p := range linked {
		flags = append(flags, "--keep-pack="+p.Name+objects.PackExt)
	}
	name, err := v.packReachable(ctx, dir, filepath.Join(dir.Path, "new"), flags)
	if err != nil {
		return err
	}
	return objects.Link(filepath.Join(dir.Path, "new-"+name), base, v.s.disk.FS.Link)
}

// hasOwnGarbage is hasGarbage for a fork with links, of which only its own packs count.
func (v *View) hasOwnGarbage() (bool, error) {
	own := v.state.unlinked()
	ids, err := own.IDs()
	if err != nil {
		return false, err
	}
	unreached, err := v.beyondHistory(ids)
	return len(unreached) > 0, err
}
