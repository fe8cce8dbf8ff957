package push

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/base/admission"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// findInStage has w take its objects from the repository's stage. The replicas do not confine such a push, so it may name only what the stage does.
func (w *write) findInStage() progress {
	if !w.staged {
		return nextStep
	}
	if w.push.Op != pb.Op_OP_UPDATE || w.pack.about.GetStaged() {
		return w.fail(&git.Rejection{Verdict: pb.Verdict_INVALID, Reason: "a push from the stage brings no objects, and does not land"})
	}
	_, stage, err := w.Repos.Refs.Current(w.ctx, protocol.StageOf(w.repo), w.names())
	if err != nil {
		return w.fail(err)
	}
	_, target, err := w.Repos.Refs.Current(w.ctx, w.repo, w.names())
	if err != nil {
		return w.fail(err)
	}
	differs := func(u *pb.Update) bool { return len(u.New) > 0 && !bytes.Equal(stage.Lookup(u.Ref), u.New) }
	if !protocol.Exists(stage.State) || !w.mayUse(stage.State.Meta, target.State.GetMeta()) || slices.ContainsFunc(w.push.Updates, differs) {
		return w.fail(fmt.Errorf("%w: the stage is gone, or another run has changed it", admission.ErrBusy))
	}
	// What mayUse has found holds only for that generation.
	w.push.Generation = cmp.Or(w.push.Generation, target.State.GetMeta().GetGeneration())
	w.pack.about, w.pack.inline = nil, nil // Git's protocol demands an empty one.
	w.push.Staging = &pb.Staging{Generation: stage.State.Meta.Generation, Position: stage.State.Position}
	return nextStep
}

// mayUse reports whether a stage was opened for the repository's present owner and storage. A webhook reads all of it,
// and it may be left from the operator's restore of another customer's repository, or link the packs of a purged fork's parent.
func (w *write) mayUse(stage, target *pb.Meta) bool {
	origin, owner := protocol.OriginOfStage(stage), w.name
	if w.session.Route.AsStored {
		owner = protocol.OperatorsStage
	}
	return origin.Owner == "" || origin.Owner == owner && origin.Storage == target.GetStorageId() // Release 0.8.0 recorded neither.
}

// holder returns the repository that has w's objects, in which a webhook reads them.
func (w *write) holder() string {
	if w.staged {
		return protocol.StageOf(w.repo)
	}
	return w.repo
}
