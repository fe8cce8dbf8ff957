package node

import (
	"context"
	"sync/atomic"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/consensus/eventloop"
	"quorate/internal/consensus/recovery"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// cluster implements recovery.Cluster.
type cluster struct {
	*node
	// trustedAtStart is an operator's word that was in the map when the disk was examined. It is about an earlier start.
	trustedAtStart int64
	// mapIsCurrent is set once control has been read since the start, which mapWanted asks for.
	mapIsCurrent atomic.Bool
	mapWanted    chan struct{}
	// waived is signalled while control has yet to hear of a waiver.
	waived chan struct{}
	// readAfterLoss names the loss from which control was recovering when it was last read.
	readAfterLoss atomic.Uint64
	voids         *batch[*pb.Void]
}

// recoveryOptions keeps no note on a disk that had been replaced. It may have been away together with the state folder.
func (n *node) recoveryOptions() (recovery.Options, error) {
	n.cluster = &cluster{
		node: n, trustedAtStart: n.control.View().Node(n.cfg.Name).GetTrustedMs(), mapWanted: make(chan struct{}, 1), voids: newBatch[*pb.Void](),
		waived: make(chan struct{}, 1),
	}
	err := n.notes.startOn(n.store.Watermark().Disk, n.returned)
	n.renewed = n.notes.keepRenewed(n.store.Watermark().Disk, n.renewed)
	saved := n.notes.read()
	return recovery.Options{
		Cluster: n.cluster, NewDisk: n.newDisk, Notes: saved.Notes, FormerDisks: saved.Disks,
		SaveNotes: func(notes []*pb.Note) error { return n.notes.change(func(saved *pb.Notes) { saved.Notes = notes }) },
	}, err
}

// disproved saves the proof that a disk is old, so that a start before it has recovered gives it a new id.
func (n *node) disproved(disk uint64, by string) {
	n.log.Error("this disk is an old copy: another process remembers a later write", "process", by)
	n.oldDisk.Store(disk)
	go n.saveOldDisk()
}

func (c *cluster) Recovered() {
	c.recovered.Store(true)
	go c.saveOldDisk()
}

func (n *node) saveOldDisk() {
	if n.oldDisk.Load() == 0 && n.notes.read().OldDisk == 0 {
		return
	}
	err := n.notes.change(func(saved *pb.Notes) {
		if saved.OldDisk = n.oldDisk.Load(); n.recovered.Load() {
			saved.OldDisk = 0
		}
	})
	if err != nil {
		n.log.Error("could not save whether the disk is old", "error", err)
	}
}

func (n *node) withRecovery(use func(*recovery.Recovery)) {
	n.replicaLoop.Do(func() { use(n.roles.Load().Recovery) })
}

func (c *cluster) DiskOf(node string) (uint64, time.Duration) { return c.network.DiskOf(node) }
func (c *cluster) GivenUp(member protocol.Peer) bool          { return c.control.View().GivesUp(member) }
func (c *cluster) TrustDisks() bool                           { return c.control.View().TrustDisks() }
func (c *cluster) IsOld() bool                                { return c.witness.IsOld(c.store.Watermark().Disk) }

func (c *cluster) IsConfirmed() bool {
	return c.unconfirmed.Load().GetDisk() != c.store.Watermark().Disk
}

func (c *cluster) Trusted() int64 {
	row, own := c.control.View().Node(c.cfg.Name), c.store.Watermark()
	if at := row.GetTrusted(); at.GetDisk() != own.Disk || at.GetStarts() != own.Starts || row.TrustedMs == c.trustedAtStart {
		return 0
	}
	return row.TrustedMs
}

// mayVoid reports whether control has so many members that a write can outlast any one of them being put back.
func (c *cluster) mayVoid() bool { return len(c.cfg.Controls) >= 3 }

func (c *cluster) Loss() uint64 { return lossIn(c.control.View()) }

// lossIn names a loss by the version of its row, which every further one revises.
func lossIn(view *clustermap.View) uint64 {
	if !view.Recovery().GetWaiting() {
		return 0
	}
	return view.Row(clustermap.RecoveryRow).Version
}

func (c *cluster) KnowsVoids(since uint64) bool {
	knows := !c.mayVoid() || c.mapIsCurrent.Load() || since != 0 && since == c.readAfterLoss.Load()
	if !knows {
		wake.Signal(c.mapWanted)
	}
	return knows
}

func (c *cluster) Voids(node string, disk uint64) uint64 {
	return clustermap.VoidsOf(c.control.View().Node(node), disk)
}

func (c *cluster) Void(void *pb.Void) { c.voids.add(void) }

// readMap reads control when a note is first to be believed, and again for as long as control is recovering.
func (c *cluster) readMap(ctx context.Context) {
	select {
	case <-c.mapWanted:
	case <-ctx.Done():
	}
	for err := ctx.Err(); err == nil; err = wake.After(ctx, reportRetryGap) {
		attempt, cancel := c.forControl(ctx)
		view, err := c.control.Fresh(attempt)
		if cancel(); err != nil {
			continue
		}
		loss := lossIn(view)
		if c.mapIsCurrent.Store(loss == 0); c.readAfterLoss.Swap(loss) != loss || loss == 0 {
			c.withRecovery((*recovery.Recovery).Review)
		}
		if loss == 0 {
			return
		}
	}
}

// notesEnded changes whenever the map shows that more of a node's notes are no longer believed.
type notesEnded struct{ loss, voids uint64 }

func notesEndedIn(view *clustermap.View, node string) notesEnded {
	ended := notesEnded{loss: lossIn(view)}
	for _, void := range view.Node(node).GetVoids() {
		ended.voids += void.Count
	}
	return ended
}

// renewNotes has the notes renewed whenever control has lost data, or shows a Void of this node's. The map may show that only after
// the member has died again and been declared with the earlier count. That note excuses nobody, and nothing else would replace it.
func (c *cluster) renewNotes(ctx context.Context) {
	var seen notesEnded
	for c.control.Await(ctx, func(view *clustermap.View) bool { return notesEndedIn(view, c.cfg.Name) != seen }) == nil {
		seen = notesEndedIn(c.control.View(), c.cfg.Name)
		c.withRecovery((*recovery.Recovery).Review)
	}
}

// keepVoiding may fail: the recovery asks again for as long as it needs to.
func (c *cluster) keepVoiding(ctx context.Context) {
	c.voids.drain(ctx, func(voids []*pb.Void) {
		attempt, cancel := c.forControl(ctx)
		defer cancel()
		if c.control.Void(attempt, c.cfg.Name, voids) != nil {
			_ = wake.After(ctx, reportRetryGap) // The drain ends with ctx.
			return
		}
		for _, void := range voids {
			c.withRecovery(func(r *recovery.Recovery) { r.Voided(void) })
		}
	})
}

// declareBeforeStop spares the next start a wait for a member that has only just gone down.
func (n *node) declareBeforeStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	_, _ = eventloop.Await(ctx, n.replicaLoop, func(done func(struct{}, error)) { // The stop goes on regardless.
		n.roles.Load().Recovery.Stop(func() { done(struct{}{}, nil) })
	})
}
