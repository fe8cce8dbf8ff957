package clustermap

import (
	"context"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/auth"
	"quorate/internal/wake"
)

// A change to a Table is answered only once no gateway can decide a request without it. The writer announces the change by
// writing tablesCallKey. Each gateway then either says that it has caught up, or loses its lease within tablesLease:
// it does not extend that past an announcement until it has caught up.

// announce returns once every gateway has the changes that were written before the call, or must ask before it serves again.
func (c *Client) announce(ctx context.Context) error {
	c.announcing.Add(1)
	defer c.announcing.Add(-1)
	// A gateway that cannot reach control renews its lease at the nodes, which a Relay tells within relayEvery.
	const longest = relayEvery + tablesLease
	_, err := c.call(ctx, tablesCallKey, longest, func(answer rollCallAnswer, _, asked int64) bool {
		return answer.Role != string(auth.Gateway) || answer.TablesAt >= asked
	})
	if err != nil {
		return wake.After(ctx, longest)
	}
	return ctx.Err()
}

// catchUp takes in a gateway's tables if they were announced after the revision at. It returns the revision that they then have.
func (c *Client) catchUp(ctx context.Context, at, announced int64) (int64, error) {
	if announced <= at || c.options.Process.Role != string(auth.Gateway) {
		return at, nil
	}
	return c.pull(ctx, valueRows, etcd.WithMinModRev(at+1))
}
