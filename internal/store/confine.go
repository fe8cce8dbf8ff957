package store

import (
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/visible"
)

// intakeFor returns the checker of a push to the view's repository.
func (v *View) intakeFor(push *pb.Push) intake.Repo {
	repo := v.intake()
	if protocol.Confines(v.state.meta(), push) {
		repo.Foreign = func(ids []git.ID) ([]git.ID, error) { return visible.ForeignTo(v.s.ctx, seen{v}, push, ids) }
	}
	return repo
}

// Foreign implements replica.View.
func (v *View) Foreign(result replica.Checked) ([][]byte, error) {
	one := result.(*checked)
	return one.Lacking(func(ids []git.ID) ([]git.ID, error) { return visible.ForeignTo(v.s.ctx, seen{v}, one.push, ids) }, one.pack)
}

// CheckFork implements replica.View.
func (v *View) CheckFork(push *pb.Push, meta *pb.Meta) (replica.Checked, error) {
	loop.Compute()
	if err := v.s.admit(v.state, push); err != nil {
		return nil, err
	}
	v.r.expectPublication()
	source := v.state.objectsOn(meta.StorageId).Source(git.Format(meta.Format))
	result, err := v.s.intake(v.r.name, source).Check(push, nil, nil)
	if err != nil {
		return nil, err
	}
	return &checked{Checked: result, storageID: v.state.storageID(), era: v.state.era}, nil
}

// ownOf returns those of some stored objects that a fork has itself, and not only because a relative does.
func (v *View) ownOf(stored [][]byte) ([][]byte, error) {
	own := v.state.unlinked()
	linked, err := sift(own.Source(v.state.format()), stored, false)
	if err != nil {
		return nil, err
	}
	foreign, err := visible.BeyondHistory(v.s.ctx, seen{v}, git.IDsOf(linked))
	return slices.DeleteFunc(stored, func(id []byte) bool { return slices.Contains(foreign, git.IDOf(id)) }), err
}
