package planner

import (
	"context"
	"fmt"

	"quorate/internal/config"
	"quorate/internal/control/clustermap"
)

// setGroups doubles the groups, unless there are that many already. A request names the number, so that a retry doubles nothing again.
func (a *Admin) setGroups(ctx context.Context, groups uint32) error {
	v, err := a.Fresh(ctx)
	switch {
	case err != nil || groups == v.Groups():
		return err
	case groups != 2*v.Groups() || groups > config.MaxGroups:
		return fmt.Errorf("%w: the %d groups can only be doubled, and to at most %d", clustermap.ErrRefused, v.Groups(), config.MaxGroups)
	}
	// Every node restarts, and no note of an absence names the new groups yet. So they would wait for a node that is down.
	if s := a.Status(ctx); !s.Healthy {
		return fmt.Errorf("%w: only a healthy cluster can double its groups; see `quorate status`", clustermap.ErrRefused)
	} else if s.Groups.Gathering > 0 {
		return fmt.Errorf("%w: %d groups are being gathered; try again when `quorate status` shows none", clustermap.ErrRefused, s.Groups.Gathering)
	}
	return a.DoubleGroups(ctx, v.Groups())
}
