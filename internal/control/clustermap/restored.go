package clustermap

import (
	"context"
	"fmt"
)

// NoteRestore returns once control knows that a restore may make positions jump. It needs control only the first time.
func (c *Client) NoteRestore(ctx context.Context) error {
	if c.View().Cluster().GetRestored() {
		return nil
	}
	err := c.Amend(ctx, func(v *View) ([]*Row, error) {
		if v.Cluster().GetRestored() {
			return nil, nil
		}
		return []*Row{v.EditCluster(func(cluster *Cluster) { cluster.Restored = true })}, nil
	})
	if err != nil {
		return fmt.Errorf("control must note the cluster's first restore: %w", err)
	}
	return nil
}
