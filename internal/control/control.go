// Package control runs a control process: a member of etcd, and a candidate for planner.
package control

import (
	"context"

	"quorate/internal/config"
	"quorate/internal/control/etcd"
	"quorate/internal/control/planner"
)

// Run runs one member of control until ctx ends.
func Run(ctx context.Context, cfg *config.Control) error { return etcd.Run(ctx, cfg, planner.Run) }
