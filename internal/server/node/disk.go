package node

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/consensus/eventloop"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/witness"
	"quorate/internal/control/clustermap"
	"quorate/internal/store"
	"quorate/internal/wake"
)

const (
	// controlTimeout is how long a starting or stopping node waits for control.
	controlTimeout = time.Second
	retryGap       = 100 * time.Millisecond
)

var errLost = errors.New("this disk may be from before its groups were reopened")

func newDiskID() uint64 { return rand.Uint64N(1<<53-1) + 1 } // Exact as a JSON number.

// join waits for the map. A new cluster is placed only once its nodes have
// reported, so there the node reports the id that its disk is about to get.
func (p *process) join(ctx context.Context) error {
	if p.control.Map() == nil && store.InUse(p.cfg.Data) {
		// Reporting a new disk could found a new cluster on top of this one's data.
		p.log.Warn("this node has data but no saved map, and waits for control; if control's data is lost, run `quorate control restore`")
		return p.control.Ready(ctx)
	}
	for disk := newDiskID(); p.control.Map() == nil; {
		attempt, cancel := context.WithTimeout(ctx, controlTimeout)
		_, err := p.control.Recorded(attempt, p.cfg.Name)
		if err == nil && p.control.View().Cluster() == nil {
			if err = p.control.Report(attempt, p.info(), &pb.Watermark{Disk: disk}, &clustermap.Usage{}); err == nil {
				p.firstDisk = disk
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

// examine compares the disk with what control and the peers remember of it,
// and gives it a new id unless it is provably the disk that they knew (rule 16).
func (n *node) examine(ctx context.Context) error {
	own, firstDisk := n.store.Watermark(), n.firstDisk
	if n.firstDisk = 0; own.Disk == 0 && firstDisk != 0 {
		return n.store.Start(firstDisk)
	}
	for warned, old := false, false; ; warned = true {
		recorded := make(chan error, 1)
		var record clustermap.Record
		go func() {
			ctx, cancel := context.WithTimeout(ctx, controlTimeout)
			defer cancel()
			var err error
			if record, err = n.control.Recorded(ctx, n.cfg.Name); err != nil {
				record = n.control.View().Record(n.cfg.Name)
			}
			recorded <- err
		}()
		peers := slices.Sorted(maps.Keys(n.control.Map().Shared(n.cfg.Name)))
		finding, err := eventloop.Await(ctx, n.witnessLoop, func(done func(witness.Finding, error)) {
			n.witness.Examine(own, peers, func(f witness.Finding) { done(f, nil) })
		})
		controlErr := <-recorded
		old = old || !witness.Keeps(own, record.Watermark, record.Dead, finding) // The peer that knew may not answer again.
		switch {
		case err != nil:
			return err
		case record.Removed:
			return clustermap.ErrRemoved
		case own.Disk != 0 && (record.Quarantine || old && len(n.control.View().Reopened()) > 0):
			return errLost
		case old && (own.Disk == 0 || controlErr == nil): // The saved map may be as old as the disk, and lack a reopening.
			n.log.Warn("the disk is empty or old, so the node joins as a new member", "found", own.String(), "recorded", record.Watermark.String())
			return n.store.Start(newDiskID())
		case !old && (controlErr == nil || finding == witness.Sound):
			return n.store.Start(own.Disk)
		case !warned:
			n.log.Warn("waiting for control or a peer to vouch for the disk", "old", old, "error", controlErr)
		}
		if err := wake.After(ctx, retryGap); err != nil {
			return err
		}
	}
}

// testify has the witness answer a message. To a disk that the map calls dead it says what makes any disk old.
func (n *node) testify(from protocol.Peer, m *pb.Message) {
	if recall := m.GetRecall(); recall != nil && slices.Contains(n.control.View().Record(from.Node).Dead, recall.Disk) {
		n.witness.Heard(from.Node, &pb.Watermark{Disk: recall.Disk, Starts: math.MaxUint64})
	}
	n.witness.Receive(from, m)
}

func (p *process) info() *clustermap.Info {
	return &clustermap.Info{
		Name: p.cfg.Name, Address: p.cfg.Advertise, Zone: p.cfg.Zone, Machine: p.cfg.Machine,
		Weight: p.cfg.Weight, Rules: protocol.RulesVersion,
	}
}

func (n *node) report(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	usage := n.store.Usage()
	groups, sizes := n.store.GroupSizes()
	return n.control.Report(ctx, n.info(), n.store.Watermark(), &clustermap.Usage{
		Repositories: usage.Repositories, FreeBytes: usage.FreeBytes, TotalBytes: usage.TotalBytes, ReadOnly: !usage.Writable,
		Reopenings: n.reopeningsHeeded(), Groups: groups, GroupSizes: sizes,
	})
}

// reopeningsHeeded lets control add the node to reopened groups only once it holds nothing of their earlier lineages.
func (n *node) reopeningsHeeded() uint64 {
	if view := n.control.View(); view.Reopenings() > n.heeded.Load() && n.roles.Load().Left(view.Reopened()) {
		n.heeded.Store(view.Reopenings())
	}
	return n.heeded.Load()
}

// final reports whether control's answer to a report ends the node's run.
func final(err error) bool {
	return errors.Is(err, clustermap.ErrDiskDead) || errors.Is(err, clustermap.ErrRemoved) || errors.Is(err, clustermap.ErrUnfit)
}
