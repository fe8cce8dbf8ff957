package clustermap

import (
	"context"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/base/wake"
)

// A node's start costs each of its peers a handshake, questions and comparisons. A zone's at once would fill the processors
// of the zones that serve, so nodes that start together take turns. Nothing here bears on safety, and any doubt ends a wait.

const (
	// startingKeys has a key for each node that waits for its turn, or has just had it.
	startingKeys = "/quorate/starting/"
	// awaitedKey lists the members of the groups that wait after a restart. The planner writes it with each heartbeat.
	awaitedKey = "/quorate/awaited"

	// StartsAtOnce is how many nodes start without a wait. Each further one waits for startTurn more.
	StartsAtOnce = 32
	startTurn    = 70 * time.Millisecond
	// awaitedGap is how often a node that waits asks whether it is needed.
	awaitedGap = 2500 * time.Millisecond
	// plannerPause covers the election that follows when a member of control returns with the nodes.
	plannerPause = 6 * time.Second
)

// PutAwaited is the write by which the planner ends the wait of some nodes.
func PutAwaited(nodes []string) etcd.Op { return etcd.OpPut(awaitedKey, strings.Join(nodes, "\n")) }

// TakeTurn returns how long a starting node should wait. It keeps its place until then, or until ctx ends.
func (c *Client) TakeTurn(ctx context.Context, node string) time.Duration {
	attempt, cancel := context.WithTimeout(ctx, 2*(AttemptTimeout+c.View().Rush()))
	defer cancel()
	reply, err := c.link.Txn(attempt, nil, etcd.OpPut(startingKeys+node, ""), etcd.OpGet(startingKeys, etcd.WithPrefix(), etcd.WithCountOnly()))
	var place time.Duration
	if err == nil {
		place = time.Duration(reply.Responses[1].GetResponseRange().Count)
	}
	go func() {
		_ = wake.After(ctx, max(place, StartsAtOnce)*startTurn)                              // The place is given up either way.
		_, _ = c.link.Txn(context.WithoutCancel(ctx), nil, etcd.OpDelete(startingKeys+node)) // Or the node's next start does it.
	}()
	return max(place-StartsAtOnce, 0) * startTurn
}

// AwaitTurn reports whether a node has waited for all of some time. It does so only while the planner, and isNeeded, keep saying that it can be spared.
func (c *Client) AwaitTurn(ctx context.Context, node string, wait time.Duration, isNeeded func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var last int64
	var beatAt time.Time
	for ; ctx.Err() == nil; _ = wake.After(ctx, awaitedGap) {
		found, _, err := c.link.Get(ctx, etcd.OpGet(awaitedKey))
		if err != nil {
			break
		}
		awaited, written := First(found[0])
		if written != last {
			last, beatAt = written, time.Now()
		}
		if time.Since(beatAt) > plannerPause || slices.Contains(strings.Split(string(awaited), "\n"), node) || isNeeded() {
			break
		}
	}
	return ctx.Err() != nil
}
