package node

import (
	"context"
	"slices"
	"time"

	"quorate/internal/base/report"
	"quorate/internal/base/wake"
	"quorate/internal/consensus/recovery"
	"quorate/internal/control/clustermap"
	"quorate/internal/process/telemetry"
	"quorate/internal/store/disk"
)

const (
	reportGap      = 3 * time.Second
	reportRetryGap = time.Second
)

// keepReporting reports now and then, and says in the log whom the node waits for.
func (n *node) keepReporting(ctx context.Context) {
	for first := true; ; first = false {
		gap := reportGap
		switch err := n.report(ctx, first); {
		case final(err):
			n.stop(err)
		case n.logWait() || err != nil:
			gap = reportRetryGap
		}
		if wake.After(ctx, wake.OnBeat(gap)) != nil || n.awaitStateDisk(ctx) != nil {
			return
		}
	}
}

// awaitStateDisk keeps a node silent that could not save a map, and so would follow none. Control must not plan with it.
func (n *node) awaitStateDisk(ctx context.Context) error {
	answered := make(chan struct{})
	go func() {
		disk.Probe(n.cfg.State)
		close(answered)
	}()
	warning := time.AfterFunc(reportGap, func() {
		n.log.Error("the state folder's disk does not answer, so the node has stopped reporting to control")
	})
	defer warning.Stop()
	select {
	case <-answered:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// report may leave out one that is not urgent, if control knows all that it would say.
func (n *node) report(ctx context.Context, urgent bool) error {
	n.reporting.Lock()
	defer n.reporting.Unlock()
	if err := n.confirm(ctx); err != nil {
		return err
	}
	footprint, usage := n.footprint(ctx), n.usage()
	usage.Footprint = footprint
	n.noteHeeded()
	if !urgent && n.control.MaySkipReport(n.store.Watermark(), usage) {
		return nil
	}
	ctx, cancel := n.forControl(ctx)
	defer cancel()
	if n.stopping.Load() {
		return n.control.ReportStop(ctx, n.info(), n.store.Watermark(), usage)
	}
	return n.control.Report(ctx, n.info(), n.store.Watermark(), usage)
}

func (n *node) usage() *clustermap.Usage {
	usage := n.store.Usage()
	var spare, held, outpaced []uint32
	var lags []*clustermap.Lag
	groups, sizes := n.store.GroupSizes()
	overdue := n.store.Overdue()
	n.replicaLoop.Do(func() {
		replica := n.roles.Load().Replica
		held = n.roles.Load().Recovery.HeldGroups()
		for _, repo := range replica.FailingRepairs() {
			overdue = append(overdue, "repair of "+repo)
		}
		spare = replica.SpareGroups()
		lags, outpaced = n.lags(replica)
	})
	for _, group := range spare { // A drain waits for the groups in a report.
		if i, found := slices.BinarySearch(groups, group); found {
			groups, sizes = slices.Delete(groups, i, i+1), slices.Delete(sizes, i, i+1)
		}
	}
	return &clustermap.Usage{
		Repositories: usage.Repositories, FreeBytes: usage.FreeBytes, TotalBytes: usage.TotalBytes, ReadOnly: !usage.Writable,
		Reopenings: n.reopeningsHeeded(), Groups: groups, GroupSizes: sizes, Heat: n.heat.take(time.Now(), telemetry.ProcessorTime()),
		Overdue: uint32(len(overdue)), OverdueNames: overdue[:min(len(overdue), report.ShownNames)],
		FailedDisk: n.failedDisk, HeldGroups: held, Promised: n.promisedPastTheMap(), Declined: n.declines.at(time.Now()),
		Lags: lags, Outpaced: outpaced,
	}
}

// logWait reports whether the node waits for any peer.
func (n *node) logWait() bool {
	var awaited []string
	var groups int
	n.withRecovery(func(r *recovery.Recovery) { awaited, groups = r.Awaited() })
	if len(awaited) > 0 {
		n.waitingLog.Do(func() {
			n.log.Info("waiting for peers that may hold this disk's last writes", "peers", awaited, "groups", groups)
		})
	}
	return len(awaited) > 0
}
