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
	// madeAt is when this process last made one.
	madeAt time.Time
	// inViewMs is the last word in view. Each push asks for it, and a view may have a thousand nodes.
	view     *clustermap.View
	inViewMs int64
}

func (w *waivers) raise(heardMs int64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastMs = max(w.lastMs, heardMs)
	return w.lastMs
}

// add dates a waiver after the last word, so that a holder tells it for new whatever the clocks say.
// Those of one millisecond share a date, as a node waives once for each group. Thousands of them would otherwise
// date the last seconds ahead, and every push that lost meanwhile would be kept aside as one from before the waiver.
func (w *waivers) add(now time.Time, lastWordMs int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.madeAt) >= time.Millisecond {
		w.madeAt, w.lastMs = now, max(now.UnixMilli(), lastWordMs+1, w.lastMs)
	}
}

func (c *cluster) Waived(heardMs int64) int64 {
	own := c.control.View().Node(c.cfg.Name)
	return c.waivers.raise(max(heardMs, own.GetTrustedMs(), own.GetWaivedMs()))
}

func (c *cluster) Waive() {
	c.waivers.add(time.Now(), c.lastWordMs())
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

// lastWordMs is store.Options.LastWordMs.
func (n *node) lastWordMs() int64 {
	view := n.control.View()
	w := &n.waivers
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.view != view {
		w.view, w.inViewMs = view, lastWordIn(view)
	}
	return max(w.lastMs, w.inViewMs)
}

// lastWordIn counts the word for any node, since the trusted one may have left a repository's group by now.
// An operator's word counts again when control has lost data: the notes that it voided may then have been believed again.
func lastWordIn(view *clustermap.View) (lastMs int64) {
	for _, row := range view.Under(clustermap.NodeRows) {
		lastMs = max(lastMs, row.Node.TrustedMs, row.Node.WaivedMs)
		if row.Node.TrustedMs != 0 {
			lastMs = max(lastMs, view.Recovery().GetNoticedMs())
		}
	}
	return lastMs
}
