package clustermap

import (
	"log/slog"
)

// OpenSharing opens a client that goes on from c's view. Thousands of views would not fit in one process.
func (c *Client) OpenSharing() (*Client, error) {
	other, err := newClient(Options{Endpoints: c.options.Endpoints, TLS: c.options.TLS, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	c.syncing <- struct{}{}
	other.agreedIn = c.agreedIn
	<-c.syncing
	other.watched.Store(c.watched.Load())
	c.publish(c.incoming.drain()...)
	other.groups.Store(c.Map())
	other.install(c.View(), nil)
	other.start()
	return other, nil
}
