package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// watchingLevel is the first at which a branch knows from when it has been watched for forced pushes.
const watchingLevel = 4

// Level returns the level that has been finalized. A node has saved it before it is returned.
func (c *Client) Level() uint32 { return c.View().Cluster().GetLevel() }

// Finalize returns the row that raises the cluster to a level.
func (v *View) Finalize(level uint32) *Row {
	return v.EditCluster(func(c *Cluster) {
		// A time that is yet to come is from a clock that was ahead, and stops every landing until then.
		if now := time.Now().UnixMilli(); c.Level < watchingLevel && level >= watchingLevel || c.WatchedSinceMs > now {
			c.WatchedSinceMs = now
		}
		c.Level = level
	})
}

// errOutdated ends a process whose build is too old for its cluster.
var errOutdated = errors.New("the cluster has been finalized with a later release, so install that")

func (v *View) checkLevel() error {
	if level := v.Cluster().GetLevel(); level > protocol.NewestLevel {
		return fmt.Errorf("%w: it is at level %d, and this build has up to %d", errOutdated, level, protocol.NewestLevel)
	}
	return nil
}

// RefuseOutdated fails if a file has the map of a cluster for which this build is too old. It leaves other faults to the file's reader.
func RefuseOutdated(file string) error {
	saved, err := ReadCopy(file)
	if err == nil {
		return saved.checkLevel()
	} else if errors.Is(err, errOutdated) {
		return err
	}
	return nil
}

// UntilOutdated runs a process's work. It ends that, or does not begin it, if the build is too old for the cluster.
func (c *Client) UntilOutdated(ctx context.Context, work func(context.Context) error) (err error) {
	c.OnChange(func(Change) {
		if err := c.View().checkLevel(); err != nil {
			c.outdate(err)
		}
	})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(c.current, stop)()
	if c.current.Err() == nil {
		err = work(ctx)
	}
	return cmp.Or(context.Cause(c.current), err)
}

// AwaitSupportedLevel returns once the cluster is at a level at which this build serves. After a full stop of an earlier
// release that takes a moment, until control has heard from the nodes. Beside that release's running nodes it never happens.
func (c *Client) AwaitSupportedLevel(ctx context.Context) error {
	const usualWait = 3 * time.Second
	hint := time.AfterFunc(usualWait, func() {
		slog.Warn("waiting for control to finalize the cluster; "+protocol.UpgradeStep, "level", c.Level())
	})
	defer hint.Stop()
	return c.Await(ctx, func(v *View) bool { return v.Cluster().GetLevel() >= protocol.OldestLevel })
}

// WatchedFrom returns the least Rewinds.WholeFrom of a repository's branches, or zero. One that was created
// under earlier rules may have had any commit from before the upgrade forced off it, and has no record of that.
func (c *Client) WatchedFrom(meta *pb.Meta) int64 {
	sinceMs := c.View().Cluster().GetWatchedSinceMs()
	if int64(meta.GetStorageId()) >= sinceMs { // A storage id is the time of the creation.
		return 0
	}
	return time.UnixMilli(sinceMs).Unix() + 1
}
