package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/report"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/witness"
	"quorate/internal/control/clustermap"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

const (
	// controlTimeout is how long a starting or stopping node waits for control.
	controlTimeout = time.Second
	// joinGap is the time between the reports of a node that waits for the first map.
	joinGap  = 4 * time.Second
	retryGap = 100 * time.Millisecond
)

var errLost = errors.New("this disk may be from before its groups were reopened")

func newDiskID() uint64 { return rand.Uint64N(1<<53-1) + 1 } // Exact as a JSON number.

// join waits for the map. While `control found` runs, an empty node reports the id that its disk is about to get.
func (p *process) join(ctx context.Context) error {
	if p.control.Map() == nil && p.volume.Missing() != "" {
		if err := p.volume.Await(ctx); err != nil {
			return err
		}
	}
	if p.control.Map() == nil && store.InUse(p.cfg.Data) {
		p.log.Warn("this node has data but no saved map, and waits for control; if control's data is lost, run `quorate control restore`")
		return p.control.Ready(ctx)
	}
	hint := time.AfterFunc(3*controlTimeout, func() {
		p.log.Warn("waiting for a map; only if the cluster is new, and no volume is late, run `quorate control found`")
	})
	defer hint.Stop()
	for p.control.Map() == nil {
		attempt, cancel := context.WithTimeout(ctx, joinGap)
		_, err := p.control.Recorded(attempt, p.cfg.Name)
		if err == nil && p.control.View().Cluster() == nil {
			if err = p.control.AwaitFounding(attempt); err == nil {
				err = p.reportFirstDisk(attempt)
			}
		}
		if err == nil {
			// The first placement counts only nodes heard from lately, so this one goes on reporting.
			err = p.control.Ready(attempt)
		}
		cancel()
		if err == nil {
			break
		}
		if final(err) {
			return err
		}
		if err := wake.After(ctx, retryGap); err != nil {
			return err
		}
	}
	return p.control.Ready(ctx)
}

// reportFirstDisk saves the id first, as the map may name it though the node has stopped by then.
func (p *process) reportFirstDisk(ctx context.Context) error {
	// Control has no map, so no disk has counted under an id that an earlier start saved.
	p.firstDisk = cmp.Or(p.notes.read().FirstDisk, newDiskID())
	if err := p.notes.change(func(saved *pb.Notes) { saved.FirstDisk = p.firstDisk }); err != nil {
		return err
	}
	return p.control.Report(ctx, p.info(), &pb.Watermark{Disk: p.firstDisk}, &clustermap.Usage{})
}

// forControl bounds a wait for control.
func (p *process) forControl(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, controlTimeout+p.control.View().Rush())
}

// askControl returns control's record of the node or, with an error, what the saved map has of it.
func (p *process) askControl(ctx context.Context) (witness.Record, error) {
	ctx, cancel := p.forControl(ctx)
	defer cancel()
	record, err := p.control.Recorded(ctx, p.cfg.Name)
	if err != nil {
		record = p.control.View().Record(p.cfg.Name)
	}
	return record, err
}

// examine compares the disk with what control and the peers remember of it,
// and gives it a new id unless it is provably a disk that they knew (rule 16).
func (n *node) examine(ctx context.Context) (err error) {
	own, firstDisk := n.store.Watermark(), n.firstDisk
	n.failedDisk = cmp.Or(own.Disk, n.failedDisk) // Control takes that up only once the node has another.
	n.firstDisk = 0
	if own.Disk == 0 && firstDisk != 0 {
		n.newDisk = true
		return n.store.Start(firstDisk)
	}
	if own.Disk == 0 { // The machine may have been put back to before the founding, so this id needs the usual proof.
		own = &pb.Watermark{Disk: n.notes.read().FirstDisk}
	}
	unconfirmed, err := store.ReadUnconfirmed(n.cfg.Data)
	n.unconfirmed.Store(unconfirmed)
	for warned := false; err == nil; err, warned = wake.After(ctx, retryGap), true {
		evidence := witness.Evidence{Own: own, Unconfirmed: unconfirmed, Heeded: store.ReadHeeded(n.cfg.Data), TrustDisks: n.control.View().TrustDisks()}
		var controlErr error
		var asking sync.WaitGroup
		asking.Go(func() { evidence.Record, controlErr = n.askControl(ctx) })
		peers, err := n.witness.Ask(ctx, own, n.witnesses())
		asking.Wait()
		if err != nil || errors.Is(controlErr, clustermap.ErrRemoved) {
			return cmp.Or(err, controlErr)
		}
		if n.control.View().Node(n.cfg.Name).GetState() == clustermap.State_REMOVED && controlErr != nil {
			return clustermap.ErrRemoved
		}
		if err := n.refuseEarlierPeers(); err != nil {
			return err
		}
		if n.volume.Missing() != "" { // The saved map may have been as old as the folder.
			return errNoVolume
		}
		evidence.Peers, evidence.ControlUp = peers, controlErr == nil
		verdict := witness.Decide(evidence)
		n.newDisk, n.returned = verdict == witness.Renew, slices.Contains(evidence.Record.Replaced, own.Disk)
		n.renewed = n.newDisk
		switch verdict {
		case witness.Keep:
			return n.keepDisk(evidence)
		case witness.Renew:
			n.log.Warn("the disk is empty or old, so the node joins as a new member", "found", own.String(), "recorded", evidence.Record.Usable)
			return n.store.Start(newDiskID())
		case witness.Quarantine:
			return errLost
		}
		if !warned {
			n.log.Warn("waiting for control, or for every peer, to vouch for the disk", "empty", own.Disk == 0, "old", peers.Later || peers.Replaced,
				"silent", report.Few(peers.Silent), "unknown", report.Few(peers.Unknown), "error", controlErr)
		}
	}
	return err
}

// witnesses returns the peers that may have heard the disk's last watermark, and may yet answer.
func (n *node) witnesses() []string {
	view := n.control.View()
	return slices.DeleteFunc(protocol.SharingOf(n.control.Map(), n.cfg.Name).Peers(), func(peer string) bool {
		return view.Node(peer).GetState() == clustermap.State_REMOVED || view.Node(peer).GetLost()
	})
}

// refuseEarlierPeers ends a node that was upgraded in a running cluster from which no upgrade rolls. It could talk to no peer.
// If it reported to control all the same, it would look healthy, and `ok-to-stop` would approve the next machine.
func (n *node) refuseEarlierPeers() error {
	earlier := slices.DeleteFunc(n.witnesses(), func(peer string) bool { return !n.network.Incompatible(peer) })
	if level := n.control.Level(); level < protocol.OldestLevel && len(earlier) > 0 {
		return fmt.Errorf("the cluster is at level %d, and an earlier release runs on %s; %s", level, report.Few(earlier), protocol.UpgradeStep)
	}
	return nil
}

// keepDisk starts the disk under its id. If only peers have vouched for it, control has its say later.
func (n *node) keepDisk(e witness.Evidence) error {
	if e.FollowsReopenings() { // Its copies are of the present lineages, so none is given up without the members' word.
		n.heeded.Store(&witness.Heeded{Reopenings: e.Record.Reopenings, Doublings: e.Record.Doublings})
	}
	if !e.ControlUp && e.Unconfirmed.GetDisk() != e.Own.Disk {
		n.unconfirmed.Store(e.Own)
		// A full disk writes nothing, so its own watermark goes on saying as much.
		if err := store.WriteUnconfirmed(n.cfg.Data, e.Own); err != nil && !errors.Is(err, store.ErrFull) {
			return err
		}
	}
	return n.store.Start(e.Own.Disk)
}

// confirm compares an unconfirmed start with control's record, before a report overwrites that. It needs reporting.
func (n *node) confirm(ctx context.Context) error {
	unconfirmed := n.unconfirmed.Load()
	if unconfirmed == nil {
		return nil
	}
	record, err := n.askControl(ctx)
	if err != nil {
		return err
	}
	if unconfirmed.Disk == n.store.Watermark().Disk && record.Disproves(unconfirmed) {
		return clustermap.ErrDiskDead
	}
	if err := store.RemoveUnconfirmed(n.cfg.Data); err != nil {
		return err
	}
	n.unconfirmed.Store(nil)
	return nil
}

// watermark is what the node's messages carry: nothing until the disk has been examined.
func (n *node) watermark() *pb.Watermark {
	if !n.examined.Load() {
		return nil
	}
	return n.store.Watermark()
}

func (p *process) info() *clustermap.Info {
	return p.withVolume(&clustermap.Info{
		Name: p.cfg.Name, Address: p.cfg.Advertise, Zone: p.cfg.Zone, Machine: p.cfg.Machine,
		Weight: p.cfg.Weight, Level: protocol.NewestLevel, Version: telemetry.Version(),
	})
}

// reopeningsHeeded lets control add the node to reopened groups only once it holds nothing of their earlier lineages.
func (n *node) reopeningsHeeded() uint64 {
	if view := n.control.View(); n.heededOf(view) < view.Reopenings() && n.roles.Load().Left(view.Reopened()) {
		n.heeded.Store(&witness.Heeded{Reopenings: view.Reopenings(), Doublings: view.Doublings()})
	}
	return n.heededOf(n.control.View())
}

// heededOf counts the reopenings that the node has heeded as a view does.
func (n *node) heededOf(view *clustermap.View) uint64 {
	if h := n.heeded.Load(); h != nil {
		return h.Reopenings << view.Doublings() >> h.Doublings
	}
	return 0
}

// noteHeeded lets the data folder, or a later copy of it, show that it is from after those reopenings. It needs reporting.
func (n *node) noteHeeded() {
	if h := n.heeded.Load(); h != n.noted && store.WriteHeeded(n.cfg.Data, witness.Heeded{Reopenings: h.Reopenings, Doublings: h.Doublings, From: n.store.Watermark()}) == nil {
		n.noted = h
	}
}

func (n *node) reopened(group uint32) bool { return n.control.Map().Config(group).GetLineage() > 0 }

// superseded holds until the node has left the reopened groups that it is not in.
func (n *node) superseded(group uint32) bool {
	view := n.control.View() // Not the map, which may know of a reopening that reopeningsHeeded does not.
	return view.Config(group).Lineage > 0 && n.heededOf(view) < view.Reopenings()
}

// final reports whether control's answer to a report ends the node's run.
func final(err error) bool {
	return errors.Is(err, clustermap.ErrDiskDead) || errors.Is(err, clustermap.ErrRemoved) || errors.Is(err, clustermap.ErrUnfit)
}
