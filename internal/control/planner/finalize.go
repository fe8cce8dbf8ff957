package planner

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

// Finalize raises the cluster to the newest level that any process has, unless one lacked that when it last ran.
// A process that is rolled back meanwhile stops when it learns of the level, and no other takes its connections.
func (a *Admin) Finalize(ctx context.Context) (done types.Finalized, _ error) {
	processes, err := a.processes(ctx)
	if err != nil {
		return done, fmt.Errorf("the gateways and controls could not be asked for their versions: %w", err)
	}
	err = a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
		s := types.Status{Level: v.Cluster().Level, Processes: processes, Nodes: supposing(v).describe(nil)}
		level, lacking := s.NewestLevel()
		done = types.Finalized{Level: level, PreviousLevel: s.Level}
		switch {
		case level == s.Level:
			return nil, nil
		case len(lacking) > 0:
			return nil, fmt.Errorf("%w: these processes have not run a release of level %d yet: %s. Upgrade them. "+
				"For one that is gone for good, run `quorate nodes remove NAME` or `quorate control forget NAME`",
				clustermap.ErrRefused, level, report.Few(lacking))
		}
		return []*clustermap.Row{v.Finalize(level)}, nil
	})
	return done, err
}

// finalizeFullStop returns the row that finalizes, unasked, a cluster whose level is before protocol.OldestLevel. This build
// serves nothing at such a level, so there is no way back to keep open. But the row would stop every process of the earlier release.
// So while a node of that release may still run, there is no row, and earlier names those nodes.
// A node that stays down holds nothing up, as it could not be removed before the cluster serves again.
func finalizeFullStop(v *clustermap.View, conditionOf func(node string) condition) (rows []*clustermap.Row, earlier []string) {
	upgraded := false
	for _, n := range v.Nodes() {
		if c := conditionOf(n.Info.Name); n.Info.Level >= protocol.NewestLevel {
			upgraded = upgraded || c.up
		} else if c.silence <= quietFor {
			earlier = append(earlier, n.Info.Name)
		}
	}
	if !upgraded || len(earlier) > 0 {
		return nil, earlier
	}
	return []*clustermap.Row{v.Finalize(protocol.NewestLevel)}, nil
}

// leaveEarlierLevel is all that the planner does at a level before protocol.OldestLevel.
func (p *planner) leaveEarlierLevel(ctx context.Context, v *clustermap.View) error {
	rows, earlier := finalizeFullStop(v, p.condition)
	if len(earlier) > 0 && time.Since(p.began) > quietFor {
		earlierLog.Do(func() {
			slog.Error("nodes of an earlier release are running; "+protocol.UpgradeStep, "level", v.Cluster().Level, "nodes", report.Few(earlier))
		})
	}
	_, err := p.Link().Swap(ctx, v, rows, append(v.AllowsSuccessors(), p.reigning())...)
	return err
}

var earlierLog = rate.Sometimes{Interval: time.Minute}

// levelOfNodes returns the newest level that this build and every node have.
func levelOfNodes(v *clustermap.View) uint32 {
	least := uint32(protocol.NewestLevel)
	for _, n := range v.Nodes() {
		least = min(least, n.Info.Level)
	}
	return least
}
