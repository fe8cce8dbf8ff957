package clustermap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
)

// A change to a Table is answered only once no gateway can decide a request without it.
//   - It is on a majority of the voters, so no new lease begins without it, even if control loses it.
//   - The writer announces it by writing tablesCallKey. Each gateway on the roll then either says that it has caught up, or loses
//     its lease within tablesLease: it does not extend that past an announcement until it has caught up.
//   - Any lease that a gateway off the roll may hold has run out. The nodes say when theirs do, and control's epoch changes with its own.

// AnnounceThrough gives the client its way to the nodes, at which a gateway that cannot reach control renews its lease.
func (c *Client) AnnounceThrough(r *Relay) { c.relay.Store(r) }

// announce returns nil once every gateway has the changes that were written before the call, or cannot serve again without learning of them.
func (c *Client) announce(ctx context.Context) error {
	if err := c.outlastLeases(ctx); err != nil {
		return fmt.Errorf("%w: %w. A gateway takes it on reaching control, or a node that has it", auth.ErrNotEverywhere, err)
	}
	return nil
}

// outlastLeases returns nil once no gateway can hold a lease on tables that lack a row of this client's.
func (c *Client) outlastLeases(ctx context.Context) error {
	began := time.Now()
	var leasesEnd time.Time
	var untold error // The gateways are called all the same.
	if r := c.relay.Load(); r != nil {
		if untold = r.addVoters(ctx); untold == nil {
			leasesEnd, untold = r.spread(ctx)
		}
	}
	s, err := c.callGateways(ctx, began)
	for range c.link.Endpoints() { // A roll call ends with its member of control.
		if err != nil && !errors.Is(err, ErrUnavailable) {
			s, err = c.callGateways(ctx, began)
		}
	}
	if err := cmp.Or(untold, err); err != nil {
		return err
	}
	return wake.After(ctx, max(time.Until(leasesEnd), tablesLease-time.Since(s.since)))
}

// callGateways announces the changes from before a time to the gateways on the roll, and returns control's standing afterwards.
func (c *Client) callGateways(ctx context.Context, began time.Time) (standing, error) {
	s, err := c.standing(ctx)
	if err == nil && began.Sub(s.since) < tablesLease { // Control may have lost the change, and been verified before the nodes had it.
		_, err = c.Fresh(ctx)
	}
	if err == nil {
		_, err = c.SilentGateways(ctx)
	}
	if err != nil {
		return s, err
	}
	after, err := c.standing(ctx) // An answer may have taken the place of a gateway with the same name.
	if err == nil && !c.ranSince(s.raftTerm, after.raftTerm) {
		_, err = c.Fresh(ctx)
	}
	return after, err
}

// SilentGateways has every gateway on the roll take in the tables, and names those that do not say that they have.
func (c *Client) SilentGateways(ctx context.Context) ([]string, error) {
	roll, err := c.call(ctx, tablesCallKey, relayEvery+tablesLease, func(answer rollCallAnswer, _, asked int64) bool {
		return answer.Role != string(auth.Gateway) || answer.TablesAt >= asked
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(roll)), func(name string) bool { return roll[name].Up }), err
}

// spread succeeds once a majority of the voters has every row of this gateway's.
// It returns when the leases end that they have granted before that.
func (r *Relay) spread(ctx context.Context) (leasesEnd time.Time, _ error) {
	sending, cancel := context.WithTimeout(ctx, tablesLease)
	defer cancel()
	lists := r.Client.View().voters()
	nodes, saved := lists.nodes(), map[string]answer{}
	answers := make(chan answer)
	for _, node := range nodes {
		go r.keepOffering(sending, node, answers)
	}
	var told map[string]bool
	for sending.Err() == nil && !lists.majority(func(node string) bool { return told[node] }) {
		select {
		case heard := <-answers:
			if heard.leasesEnd.After(leasesEnd) && saved[heard.node].node == "" {
				leasesEnd = heard.leasesEnd
			}
			saved[heard.node] = heard
			told = countingTogether(saved)
		case <-sending.Done():
		}
	}
	switch {
	case !lists.equal(r.Client.View().voters()):
		later, err := r.spread(ctx)
		return slices.MaxFunc([]time.Time{leasesEnd, later}, time.Time.Compare), err
	case !lists.majority(func(node string) bool { return told[node] }):
		untold := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return told[node] })
		return leasesEnd, fmt.Errorf("only %d of %d nodes could be told: %s", len(nodes)-len(untold), len(nodes), r.adviseOn(lists, untold))
	}
	return leasesEnd, nil
}

// adviseOn says what to do about voters that have not saved a change. It asks for nodes to be started only if too few are up.
func (r *Relay) adviseOn(lists voters, untold []string) string {
	if lists.majority(r.Up) {
		return fmt.Sprintf("enough are up, but %s did not confirm it within %v; try again, and if that fails see `quorate status`",
			strings.Join(slices.DeleteFunc(untold, func(node string) bool { return !r.Up(node) }), " "), tablesLease)
	}
	return fmt.Sprintf("start some of %s, or run `quorate nodes remove` for those that are gone for good",
		strings.Join(slices.DeleteFunc(untold, r.Up), " "))
}

// keepOffering sends on each answer in which a node has every row, until it has also withdrawn its absences.
func (r *Relay) keepOffering(ctx context.Context, node string, answers chan<- answer) {
	for err := ctx.Err(); err == nil; err = wake.After(ctx, relayGrace) {
		if heard := r.exchange(ctx, node); heard.hasOurs {
			select {
			case answers <- heard:
			case <-ctx.Done():
			}
			if len(heard.absent) == 0 {
				return
			}
		}
	}
}

// countingTogether returns nodes of which none has declared another absent. Those at odds with the fewest come first.
func countingTogether(saved map[string]answer) map[string]bool {
	odds := map[string][]string{}
	for node, heard := range saved {
		for _, absent := range heard.absent {
			odds[node], odds[absent] = append(odds[node], absent), append(odds[absent], node)
		}
	}
	counted := map[string]bool{}
	for _, node := range slices.SortedFunc(maps.Keys(saved), func(a, b string) int { return len(odds[a]) - len(odds[b]) }) {
		counted[node] = !slices.ContainsFunc(odds[node], func(other string) bool { return counted[other] })
	}
	return counted
}

// catchUp takes in a gateway's tables if they were announced after the revision at. It returns the revision that they then have.
func (c *Client) catchUp(ctx context.Context, at, announced int64) (int64, error) {
	if announced <= at || c.options.Process.Role != string(auth.Gateway) {
		return at, nil
	}
	return c.pull(ctx, valueRows, etcd.WithMinModRev(at+1))
}
