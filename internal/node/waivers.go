package node

import (
	"context"
	"sync"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
)

// An acknowledged push can be overruled only after an operator's word for a disk, or after a node has done without a member
// because disks are trusted. The push's holder keeps a copy if it knows of either. It learns of a waiver from control, or from
// the peers that it asks after its start, as control may have been down too.

// waivers is what a process knows of those.
type waivers struct {
	mu     sync.Mutex
	lastMs int64
}

func (w *waivers) raise(heardMs int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastMs = max(w.lastMs, heardMs)
	return w.lastMs
}

func (c *cluster) Waived(heardMs int64) int64 {
	own := c.control.View().Node(c.cfg.Name)
	return c.waivers.raise(max(heardMs, own.GetTrustedMs(), own.GetWaivedMs()))
}

func (c *cluster) Waive() {
	c.Waived(time.Now().UnixMilli())
	wake.Signal(c.waived)
}

// keepRecordingWaivers tells control of the node's waivers, for those who were only cut off.
func (c *cluster) keepRecordingWaivers(ctx context.Context) {
	for {
		select {
		case <-c.waived:
		case <-ctx.Done():
			return
		}
		attempt, cancel := c.forControl(ctx)
		err := c.control.EditOwnRow(attempt, c.cfg.Name, func(n *clustermap.Node) { n.WaivedMs = c.Waived(n.WaivedMs) })
		if cancel(); wake.After(ctx, reportRetryGap) == nil && err != nil {
			wake.Signal(c.waived)
		}
	}
}

// trustedSince is store.Options.TrustedSince. A wrong clock costs a needless copy, or that of a push which the operator has given up.
// The word for any node counts, since the trusted one may have left the repository's group, or the cluster, by now.
// An earlier word counts too if control has lost data since: the notes that it voided may then have been believed again.
func (n *node) trustedSince(timeMs int64) bool {
	view := n.control.View()
	lostSince := view.Recovery() != nil && view.Recovery().NoticedMs >= timeMs
	for _, row := range view.Under(clustermap.NodeRows) {
		if max(row.Node.TrustedMs, row.Node.WaivedMs) >= timeMs || lostSince && row.Node.TrustedMs != 0 {
			return true
		}
	}
	return n.waivers.raise(0) >= timeMs
}
