package bulk

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"

	"quorate/internal/protocol"
)

// ClientOptions configures a Client.
type ClientOptions struct {
	TLS *tls.Config
	// Address returns a node's host and port.
	Address func(node string) string
	Log     *slog.Logger
}

// Client opens streams to nodes. It is safe for concurrent use.
type Client struct{}

// NewClient returns a client that dials on demand.
func NewClient(ClientOptions) *Client { return &Client{} }

// Close ends every stream.
func (c *Client) Close() {}

// Spool holds a whole pack. An *os.File will do.
type Spool interface {
	io.ReaderAt
	io.Closer
}

// Stage streams the pack that push.Pack describes to all of a group's nodes,
// and returns once a majority has checked and staged it under push.Rules. The
// rest go on for a while, so Stage itself closes pack, whatever the outcome.
// If a majority finds the pack invalid the error is a *replica.Rejection.
func (c *Client) Stage(_ context.Context, _ *protocol.Config, _ string, _ uint64, _ *protocol.Push, _ Spool) error {
	return errors.ErrUnsupported
}

// UploadPack writes stock Git's answer to w. If it fails before the first byte, every node was tried.
func (c *Client) UploadPack(context.Context, Source, Upload, io.Writer) error {
	return errors.ErrUnsupported
}

// Refs returns a repository's state with all its references, in order.
func (c *Client) Refs(context.Context, Source) (*protocol.State, []*protocol.Ref, error) {
	return nil, nil, errors.ErrUnsupported
}

// Verify has node check repo, or all it holds if that is empty, and calls each with every result.
func (c *Client) Verify(_ context.Context, _, _ string, _ func(Verified) error) error {
	return errors.ErrUnsupported
}

// ListRepos returns a page of node's repositories, in order of name. A short page is the last.
func (c *Client) ListRepos(context.Context, string, Listing) ([]Listed, error) {
	return nil, errors.ErrUnsupported
}

// Server answers streams on a node.
type Server struct{}

// Serve answers the connections that transport.Listen hands over, until Close.
func (s *Server) Serve(net.Listener) error { return errors.ErrUnsupported }

// Close ends every stream.
func (s *Server) Close() {}
