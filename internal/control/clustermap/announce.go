package clustermap

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/wake"
)

// A change to a Table is answered only once no gateway can decide a request without it. The writer announces the change by
// writing tablesCallKey. Each gateway then either says that it has caught up, or loses its lease within tablesLease:
// it does not extend that past an announcement until it has caught up.

// spreadAtOnce bounds the nodes to which a change is being sent.
const spreadAtOnce = 64

// AnnounceThrough gives the client its way to the nodes, at which a gateway that cannot reach control renews its lease.
func (c *Client) AnnounceThrough(r *Relay) { c.relay.Store(r) }

// announce returns nil once every gateway has the changes that were written before the call, or cannot serve again without learning of them.
func (c *Client) announce(ctx context.Context) error {
	lists, unlisted := c.gatewaysNodes(ctx)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	lapsed := make(chan error, 1)
	go func() {
		defer stop()
		lapsed <- cmp.Or(c.outlastLeases(waiting, lists), unlisted)
	}()
	roll, err := c.call(waiting, tablesCallKey, relayEvery+2*tablesLease, func(answer rollCallAnswer, _, asked int64) bool {
		return answer.Role != string(auth.Gateway) || answer.TablesAt >= asked
	})
	maps.DeleteFunc(roll, func(_ string, p *types.Presence) bool { return p.Up })
	if err == nil && len(roll) == 0 {
		return nil
	}
	if err := <-lapsed; err != nil {
		silent := cmp.Or(strings.Join(slices.Sorted(maps.Keys(roll)), ", "), "control")
		return fmt.Errorf("%w: there is no word from %s, and %w. A gateway takes it on reaching control, or a node that has it", auth.ErrNotEverywhere, silent, err)
	}
	return nil
}

// outlastLeases returns nil once no gateway can hold a lease on tables that lack a row of this client's.
func (c *Client) outlastLeases(ctx context.Context, lists []nodeList) error {
	// Nearly always every gateway has answered by then, and no node is troubled.
	if err := wake.After(ctx, relayEvery); err != nil {
		return err
	}
	if r := c.relay.Load(); r != nil {
		if err := r.spread(ctx, lists...); err != nil {
			return err
		}
	}
	return wake.After(ctx, tablesLease)
}

// spread returns nil once too few nodes lack a row of this gateway's for their word to confirm a copy, by the present list or by these.
func (r *Relay) spread(ctx context.Context, lists ...nodeList) error {
	ctx, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	present := r.Client.View().nodeList()
	lists = append(lists, present)
	// A node that was removed runs until it hears of that.
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	var mu sync.Mutex
	told := map[string]bool{}
	enough := func() bool {
		return !slices.ContainsFunc(lists, func(old nodeList) bool { return !outvoted(old, present, told) })
	}
	var sends errgroup.Group
	sends.SetLimit(spreadAtOnce)
	for _, node := range nodes {
		sends.Go(func() error {
			for !r.exchange(ctx, node).hasOurs {
				if err := wake.After(ctx, relayGrace); err != nil {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if told[node] = true; len(present)-len(told) < relayNodes && enough() { // The first only saves time in a large fleet.
				cancel()
			}
			return nil
		})
	}
	switch {
	case sends.Wait() == nil || enough():
		return nil
	case outvoted(present, present, told):
		return fmt.Errorf("only %d of %d nodes could be told, counting those that a gateway last knew (`quorate control forget` retires one)", len(told), len(nodes))
	}
	return fmt.Errorf("only %d of %d nodes could be told", len(told), len(nodes))
}

// catchUp takes in a gateway's tables if they were announced after the revision at. It returns the revision that they then have.
func (c *Client) catchUp(ctx context.Context, at, announced int64) (int64, error) {
	if announced <= at || c.options.Process.Role != string(auth.Gateway) {
		return at, nil
	}
	return c.pull(ctx, valueRows, etcd.WithMinModRev(at+1))
}
