package transport

import (
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/protocol/health"
)

// This file has a node tell its peers of its own trouble.

// reportFor returns what this node says of itself to a peer. Only gateways hear that it is cut off.
// Nodes judge that by their own pings, so a pause of two members at once cannot make them depose the third.
func (t *Transport) reportFor(toNode bool, own health.Report) health.Report {
	own.CutOff = !toNode && t.opts.Watermark != nil && t.monitor.CutOff()
	return own
}

// tellTrouble sends a batch to each peer that last heard something else.
func (t *Transport) tellTrouble() {
	if t.opts.Watermark == nil {
		return
	}
	own := t.report()
	if own.SyncDelay >= health.StalledAfter || own.Repairing { // No event says when those end.
		t.sweepSoon()
	}
	for p := range t.others {
		p.mu.Lock()
		if p.isConnected() && p.told != t.reportFor(p.conns[0].toNode, own).Trouble() {
			p.flush(false)
		}
		p.mu.Unlock()
	}
}

// noteLiveness passes a change of the peer's liveness to the monitor, and acts on what that shows of this node. It needs mu.
func (p *peer) noteLiveness(now time.Duration) {
	t := p.t
	wasCutOff := t.monitor.CutOff()
	t.monitor.SetLiveness(now, p.name, p.liveness)
	if t.opts.Watermark == nil {
		return
	}
	if t.monitor.CutOff() != wasCutOff {
		loop.Go(t.tellTrouble)
	}
	if p.liveness != health.Overdue {
		return
	}
	for _, name := range t.monitor.RollCall(now) {
		loop.Go(func() { t.Ping(name) })
	}
}
