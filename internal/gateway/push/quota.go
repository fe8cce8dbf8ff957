package push

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// A push that shrinks the history may take the repository to this many times its quota, as the old history stays until a prune.
	shrinkingQuotas = 2
	// One with a pack up to this size may go further, so that a repository far over a new quota has a way out.
	smallShrinkBytes = 64 << 10
)

// usage is a repository's size and quota when a push was last measured against them.
type usage struct {
	size, quota uint64
	// secret says that the size would tell whether an earlier push's objects were stored already.
	secret bool
}

// checkQuota gives w its allowance, to which the coordinator holds it together with the pushes that
// are in flight. It rejects a pack that has no room even without those.
func (w *write) checkQuota() progress {
	state := w.view.State
	quota, sent, added := state.GetMeta().GetSettings().GetQuotaBytes(), w.pack.about.GetSize(), w.pack.addedBytes()
	if quota == 0 || added == 0 || w.transfer || w.table { // A table's feature asks for room itself, as releasing a lock must always work.
		return nextStep
	}
	size, position, err := router.SizeBytes(w.ctx, w.Repos.Cluster, w.repo)
	if err == nil && w.FileBytes != nil && w.mayHaveFiles(position) {
		var files uint64
		if files, err = w.FileBytes(w.ctx, w.repo, state.Meta.Generation); errors.Is(err, gateway.ErrNoRepository) {
			err = nil // The replicas tell the pusher what has become of it.
		}
		size += files
	}
	if err != nil {
		return w.fail(err)
	}
	w.usage = usage{size, quota, protocol.StoresUnreadable(state.Meta)}
	allowance := &pb.Allowance{Position: position, Bytes: quota - min(size, quota), StoredBytes: w.pack.storedBytes}
	if added > allowance.Bytes && sent <= quota && mayShrink(w.push) {
		// Added is over the room left, so the quota is under twice a size that a disk holds, and the product cannot overflow.
		ceiling := shrinkingQuotas * quota
		allowance.MustShrink, allowance.Bytes = true, max(ceiling-min(size, ceiling), smallShrinkBytes+added-sent)
	}
	if added > allowance.Bytes {
		return w.rejectForRoom(w.overQuota(), state)
	}
	w.allowance = allowance
	return nextStep
}

// mayHaveFiles spares most repositories a read of their table of Git LFS. An older view may lack an upload that has just been confirmed.
func (w *write) mayHaveFiles(position uint64) bool {
	return w.view.State.Position < position || !w.view.Covers(refs.Names(protocol.LFSFilesRef)) || len(w.view.Lookup(protocol.LFSFilesRef)) > 0
}

// mayShrink reports whether a push could take commits off a reference. Only the replicas can tell that it does.
func mayShrink(push *pb.Push) bool {
	return slices.ContainsFunc(push.Updates, func(u *pb.Update) bool { return len(u.Old) > 0 })
}

// overQuota returns the reason that a pusher is given.
func (w *write) overQuota() string {
	added, quota := w.pack.addedBytes(), humanize.IBytes(w.usage.quota)
	used := fmt.Sprintf("the repository has %s of its %s", humanize.IBytes(w.usage.size), quota)
	if w.usage.secret {
		used = "the repository may hold " + quota
	} else if w.usage.size+added <= w.usage.quota {
		used += ", other pushes have just taken more"
	}
	return fmt.Sprintf("over quota: %s, and this push would add %s; "+
		"push less, or delete or rewrite branches and have an admin prune them, or have the quota raised", used, humanize.IBytes(added))
}
