package clustermap

import (
	"log/slog"
)

// OpenSharing opens a client that begins with c's view. Thousands of views would not fit in one process.
func (c *Client) OpenSharing() (*Client, error) {
	other, err := newClient(Options{Endpoints: c.options.Endpoints, TLS: c.options.TLS, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	other.groups.Store(c.Map())
	other.install(c.View(), nil)
	other.start()
	return other, nil
}
