package clustermap

import (
	"context"
	"log/slog"
)

// OpenSharing opens a client that begins with c's view. Thousands of views would not fit in one process.
func (c *Client) OpenSharing(ctx context.Context) (*Client, error) {
	at, err := c.sync(ctx)
	if err != nil {
		return nil, err
	}
	other, err := newClient(Options{Endpoints: c.options.Endpoints, TLS: c.options.TLS, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	other.agreed = agreement{c.View(), at.head}
	other.groups.Store(c.Map())
	other.install(other.agreed.view, nil)
	other.start()
	return other, nil
}
