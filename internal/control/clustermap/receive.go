package clustermap

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/base/wake"
	"quorate/internal/control/checksum"
	"quorate/internal/protocol"
)

// A node keeps the rows of other nodes' groups only as control's backup, so it takes them in few and large batches.

const (
	// publishGap lets a burst of rows share one write of the saved file. Rows that do not concern a node wait for gatherFor,
	// and in a large fleet for gatherRushes of View.Rush, as each write of theirs is repeated by every node. That is longestGather at most.
	publishGap, gatherFor       = 25 * time.Millisecond, 2 * time.Second
	gatherRushes, longestGather = 10, 15 * time.Second
	// A node that is in less than one of bystanderParts groups ends its watch for watchPause after such rows.
	// Control then sends it one message for all the moves of that time, and not one for each.
	bystanderParts, watchPause = 16, time.Second
	// longestPause is added at most, so that the node still answers a new planner in time.
	longestPause = 5 * time.Second
)

var errPause = errors.New("pause")

// watchRows takes in the rows that follow those which the client has.
func (c *Client) watchRows(ctx context.Context, at *Loaded) error {
	// A member that is cut off from the others then ends the watch, which a resting node does not check.
	ctx = etcd.WithRequireLeader(ctx)
	for after := cmp.Or(min(c.watched.Load(), at.revision), at.revision); ; {
		conn, err := c.link.current()
		if err != nil {
			return err
		}
		err = c.link.Watch(ctx, sharedKeys, after, func(batch Entries) error {
			after = batch.Kvs[len(batch.Kvs)-1].ModRevision
			return c.receive(batch, at)
		})
		if errors.Is(err, errWatchCancelled) || errors.Is(err, checksum.ErrDamaged) {
			c.watched.Store(0)
		}
		if !errors.Is(err, errPause) {
			return err
		}
		if !staysConnected(ctx, conn, c.pause()) { // Control may have gone back in time.
			return errReload
		}
	}
}

// pause grows with the fleet, or control would begin a watch for every node each second. No move of the node's own waits for that.
func (c *Client) pause() time.Duration {
	if c.helpsToMove(*c.reporter.Load()) {
		return watchPause
	}
	return watchPause + min(c.View().Rush()/2, longestPause)
}

func (c *Client) receive(batch Entries, at *Loaded) error {
	for _, kv := range batch.Kvs {
		if string(kv.Key) == TermKey && kv.ModRevision > at.revision {
			return errReload
		}
	}
	rows, err := parseRows(batch)
	if err != nil {
		c.watched.Store(0) // The same damage would come again.
		return err
	}
	if c.incoming.add(rows) > 4*c.View().groups.len()+1000 {
		return errReload // The saved file's disk is stalled; reloading waits for it.
	}
	c.watched.Store(batch.Kvs[len(batch.Kvs)-1].ModRevision)
	if slices.ContainsFunc(rows, c.isConcernedBy) {
		wake.Signal(c.concerned)
	} else if c.isInFewGroups() {
		return errPause
	}
	return nil
}

// isInFewGroups reports whether most of the fleet's moves are none of this node's.
func (c *Client) isInFewGroups() bool {
	return len(c.Map().GroupsOf(*c.reporter.Load()))*bystanderParts < int(c.Map().Groups())
}

// isConcernedBy is false only in a node, for the move of a group that it is not in, and for the voids of a node that is not its peer.
func (c *Client) isConcernedBy(row *Row) bool {
	self := c.reporter.Load()
	if self == nil {
		return true
	}
	if row.Config == nil {
		peers := c.Peers(protocol.Peer{Node: *self, Disk: c.View().Node(*self).GetDisk()})
		return !onlyVoidsDiffer(c.View().Row(row.Key).GetNode(), row.Node) || slices.Contains(peers, row.Node.Info.Name)
	}
	old := c.View().Config(row.Config.Group)
	return row.Config.Lineage != old.GetLineage() || protocol.ReopeningRank(row.Config) != protocol.ReopeningRank(old) ||
		slices.Contains(protocol.NodesOf(row.Config), *self) || slices.Contains(protocol.NodesOf(old), *self)
}

func (c *Client) publishIncoming(ctx context.Context) {
	for wake.After(ctx, publishGap) == nil {
		select {
		case <-c.incoming.wake:
		case <-ctx.Done():
		}
		select {
		case <-c.concerned:
		case <-time.After(wake.OnBeat(min(max(gatherFor, gatherRushes*c.View().Rush()), longestGather))):
		case <-ctx.Done():
		}
		rows := c.incoming.drain()
		slices.Reverse(rows) // With the newest first, the stages that a move has passed are neither taken in nor saved.
		c.publish(rows...)
	}
}
