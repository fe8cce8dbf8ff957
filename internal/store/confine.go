package store

import (
	"slices"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/intake"
)

// A fork stores objects that are only its relatives': hidden there, forced away, or pushed later.
// To fetchers and pushers it has only what its own history reaches, whichever packs hold that.

// beyondHistory returns those of ids that no reference reaches, nor any value that a kept entry has replaced since the last prune.
func (v *View) beyondHistory(ids []git.ID) ([]git.ID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	repo, unreached := v.browsable(true), reachTestIn(v.s.ctx)
	left, err := unreached(repo, ids)
	if err != nil {
		return nil, err
	}
	return v.beyondReplaced(repo, left, unreached)
}

// beyondReplaced is beyondHistory for ids, in order, that no reference reaches.
func (v *View) beyondReplaced(repo *browse.Repo, ids []git.ID, unreached reachTest) ([]git.ID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	withReplaced := *repo
	err := v.eachReplaced(func(id git.ID) { withReplaced.Pushed = append(withReplaced.Pushed, id) })
	if err != nil || len(withReplaced.Pushed) == 0 {
		return ids, err
	}
	return unreached(&withReplaced, ids)
}

// intake returns the checker of the pushes to the view's repository.
func (v *View) intake() intake.Repo {
	repo := v.s.intake(v.r.name, v.h.source())
	if protocol.IsFork(v.h.meta()) {
		repo.Foreign = v.publishedBeyondHistory
	}
	return repo
}

// publishedBeyondHistory is beyondHistory for ids of which earlier pushes of the run may have brought some.
func (v *View) publishedBeyondHistory(ids []git.ID) ([]git.ID, error) {
	published, err := sift(v.h.source(), rawIDs(ids), true)
	if err != nil {
		return nil, err
	}
	return v.beyondHistory(parseIDs(published))
}

// Foreign implements replica.View.
func (v *View) Foreign(one replica.Checked) ([][]byte, error) {
	assumed, err := one.(*checked).Assumed()
	if err != nil {
		return nil, err
	}
	// Mostly they are what the push replaces, which spares a look at the other references.
	for _, u := range one.(*checked).updates {
		value, err := v.Ref(u.Ref)
		if err != nil {
			return nil, err
		}
		assumed = slices.DeleteFunc(assumed, func(id git.ID) bool { return id == git.IDOf(value) })
	}
	foreign, err := v.beyondHistory(assumed)
	if err != nil || len(foreign) == 0 {
		return nil, err
	}
	// The others may have been copied out of a foreign base.
	base, err := v.intake().Foreign.First(one.(*checked).Bases())
	if !base.IsZero() {
		foreign = []git.ID{base}
	}
	return rawIDs(foreign), err
}

// CheckFork implements replica.View.
func (v *View) CheckFork(push *pb.Push, meta *pb.Meta) (replica.Checked, error) {
	if err := v.s.space.Admit(0); err != nil {
		return nil, err
	}
	v.r.expectPublication()
	source := v.h.objectsOn(meta.StorageId).Source(git.Format(meta.Format))
	result, err := v.s.intake(v.r.name, source).Check(push, nil, nil)
	if err != nil {
		return nil, err
	}
	return &checked{Checked: result, storageID: v.h.storageID(), era: v.h.era}, nil
}

// ownOf returns those of some stored objects that a fork has itself, and not only because a relative does.
func (v *View) ownOf(stored [][]byte) ([][]byte, error) {
	own := v.h.unlinked()
	linked, err := sift(own.Source(v.h.format()), stored, false)
	if err != nil {
		return nil, err
	}
	foreign, err := v.beyondHistory(parseIDs(linked))
	return slices.DeleteFunc(stored, func(id []byte) bool { return slices.Contains(foreign, git.IDOf(id)) }), err
}

func rawIDs(ids []git.ID) (raw [][]byte) {
	for _, id := range ids {
		raw = append(raw, id.Append(nil))
	}
	return raw
}

func parseIDs(raw [][]byte) (ids []git.ID) {
	for _, one := range raw {
		ids = append(ids, git.IDOf(one))
	}
	return ids
}
