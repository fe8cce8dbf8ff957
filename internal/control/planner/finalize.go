package planner

import (
	"context"
	"fmt"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

// Finalize raises the cluster to the newest level that any process has, unless one lacked that when it last ran.
// A process that is rolled back meanwhile stops when it learns of the level, and no other takes its connections.
func (a *Admin) Finalize(ctx context.Context) (done types.Finalized, _ error) {
	processes, controlUp := a.processes(ctx)
	if !controlUp {
		return done, fmt.Errorf("%w: the gateways and controls could not be asked for their versions", clustermap.ErrUnavailable)
	}
	err := a.Amend(ctx, func(v *clustermap.View) ([]*clustermap.Row, error) {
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

// finalizeFullStop finalizes, unasked, a cluster that comes from before rolling upgrades. It has no way back to keep open.
func finalizeFullStop(v *clustermap.View) []*clustermap.Row {
	if v.Cluster().Level >= protocol.OldestLevel || levelOfNodes(v) < protocol.NewestLevel {
		return nil
	}
	return []*clustermap.Row{v.Finalize(levelOfNodes(v))}
}

// levelOfNodes returns the newest level that this build and every node have.
func levelOfNodes(v *clustermap.View) uint32 {
	least := uint32(protocol.NewestLevel)
	for _, n := range v.Nodes() {
		least = min(least, n.Info.Level)
	}
	return least
}
