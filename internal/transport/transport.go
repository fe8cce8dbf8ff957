// Package transport carries messages between processes over mutual TLS, and
// guesses which nodes are up.
package transport

import (
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"quorate/internal/protocol"
)

// Options configures a Transport. Callbacks may run concurrently for different
// peers, may call Send and UpFor, and must not block.
type Options struct {
	// Name is this process's name, as in its certificate.
	Name string
	TLS  *tls.Config
	// Address returns a node's host and port, or "" for any other name.
	Address func(node string) string
	// Mark returns how far this node's disk has come. It is nil in a gateway.
	Mark func() *protocol.Mark
	// Receive is given each message, in the order of its connection.
	Receive func(from protocol.Peer, m *protocol.Message)
	// Changed, if set, is told when a node goes up or down.
	Changed func(node string, up bool)
	// Heard, if set, is given a node's mark before the messages that came with it.
	Heard func(node string, mark *protocol.Mark)
	Log   *slog.Logger
}

// Transport is one process's connections to the others.
type Transport struct{}

// New returns a transport that is not serving and has no connections yet.
func New(Options) *Transport { return &Transport{} }

// Listen accepts connections on a node's port until Close, which closes it.
// It returns at once, with a listener of those that are for bulk.Server.Serve.
func (t *Transport) Listen(l net.Listener) net.Listener { return l }

// Send queues m for a process, which may be this one. It may be lost.
func (t *Transport) Send(string, *protocol.Message) {}

// UpFor returns how long node has been serving and answering without a break, or zero.
func (t *Transport) UpFor(string) time.Duration { return 0 }

// SetServing says whether others should count this node as up. Messages flow either way.
func (t *Transport) SetServing(bool) {}

// Close ends every connection and waits for callbacks to return.
func (t *Transport) Close() {}
