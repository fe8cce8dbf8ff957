package router

import (
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"quorate/internal/consensus/eventloop"
	"quorate/internal/consensus/watermarks"
	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
	"quorate/internal/transport"
)

// Blocking is the Cluster of a Client that runs on a loop.
type Blocking struct {
	loop   *eventloop.Loop
	client *Client
}

// Block returns the Cluster of a client whose Env is l.
func Block(l *eventloop.Loop, c *Client) *Blocking { return &Blocking{l, c} }

// Push implements Cluster.
func (b *Blocking) Push(repo string, push *pb.Push, pack []byte) Answer {
	answer, err := eventloop.Await(context.Background(), b.loop, func(done func(Answer, error)) {
		b.client.Push(repo, push, pack, func(a Answer) { done(a, nil) })
	})
	if err != nil {
		return Answer{Status: Unknown, Err: err}
	}
	return answer
}

// Locate implements Cluster.
func (b *Blocking) Locate(ctx context.Context, repo string, next *pb.Read) (Place, error) {
	return eventloop.Await(ctx, b.loop, func(done func(Place, error)) { b.client.Locate(repo, next, done) })
}

// Read implements Cluster.
func (b *Blocking) Read(ctx context.Context, place Place, read *pb.Read) (*pb.Reading, error) {
	return eventloop.Await(ctx, b.loop, func(done func(*pb.Reading, error)) { b.client.Read(place, read, done) })
}

// ReadSpans implements Cluster.
func (b *Blocking) ReadSpans(ctx context.Context, repo string, read *pb.ReadRefs) (Confirmed, error) {
	return eventloop.Await(ctx, b.loop, func(done func(Confirmed, error)) { b.client.ReadSpans(repo, read, done) })
}

// Inspect implements Cluster.
func (b *Blocking) Inspect(ctx context.Context, repo string) (Inspection, error) {
	return eventloop.Await(ctx, b.loop, func(done func(Inspection, error)) { b.client.Inspect(repo, done) })
}

// UpFor returns how long a node has been answering, or zero. It dials one that is not connected.
func (b *Blocking) UpFor(node string) time.Duration { return b.loop.UpFor(node) }

// Backlog returns how long work waits for a thread on a majority of nodes.
func (b *Blocking) Backlog(nodes []string) time.Duration { return protocol.BacklogOf(nodes, b.loop) }

// Options is what a Connection is made from.
type Options struct {
	// Name is the process's name, as in its certificate.
	Name string
	TLS  *tls.Config
	Map  *protocol.Map
	// Address returns a node's host and port.
	Address func(node string) string
	// Level is that of transport.Options.
	Level func() uint32
	// Doubled, unless nil, is told the count of a node that has doubled its groups more often. It must not block.
	Doubled func(doublings uint32)
	// InZone and MayBeRevoked, unless nil, are those of Client.
	InZone       func(node string) bool
	MayBeRevoked func(*pb.Credential) bool
	// State, unless empty, is the folder in which the process remembers how far each disk has come (rule 16).
	State  string
	Health health.Settings
	Log    *slog.Logger
}

// Connection is a Cluster for a process that is not a node.
type Connection struct {
	*Blocking
	network *transport.Transport
	// witness is nil without a State.
	witness *watermarks.Witness
}

// Connect returns at once. Nodes are dialled as they are needed.
func Connect(o Options) *Connection {
	b := &Blocking{}
	c := &Connection{Blocking: b}
	// The transport calls nothing before the first Send or UpFor.
	c.network = transport.New(transport.Options{
		Name: o.Name, TLS: o.TLS, Address: o.Address, Level: o.Level, Health: o.Health, Log: o.Log,
		Receive: func(from protocol.Peer, m *pb.Message) {
			for _, holder := range m.GetResult().GetHolders() {
				c.heard("", holder, false)
			}
			if doublings := m.GetRefusal().GetDoublings(); doublings > 0 && o.Doubled != nil {
				o.Doubled(doublings)
			}
			b.loop.Post(func() { b.client.Receive(from, m) })
		},
		Heard:   c.heard,
		Changed: func(node string, up bool) { b.loop.Do(func() { b.client.Changed(node, up) }) },
		Slowed:  func(node string) { b.loop.Do(func() { b.client.Slowed(node) }) },
	})
	b.loop = eventloop.New(c.network)
	b.client = New(b.loop, o.Map)
	b.client.InZone, b.client.MayBeRevoked = o.InZone, o.MayBeRevoked
	if o.State != "" {
		var err error
		if c.witness, err = watermarks.Start(c.network, o.State, watermarks.GatewayGap, o.Log, witness.Options{}); err != nil {
			o.Log.Warn("cannot remember how far the nodes' disks have come", "error", err)
		}
	}
	return c
}

func (c *Connection) heard(node string, watermark *pb.Watermark, first bool) {
	if c.witness != nil {
		c.witness.Heard(node, watermark, first)
	}
}

// HeardOf returns the watermark that a node last sent, or nil.
func (c *Connection) HeardOf(node string) *pb.Watermark { return c.network.HeardOf(node) }

// Survey has a node compare itself with its peers now.
func (c *Connection) Survey(ctx context.Context, node string, survey *pb.Survey) (Survey, error) {
	found, err := eventloop.Await(ctx, c.loop, func(done func(Survey, error)) { c.client.Survey(node, survey, done) })
	if err != nil && c.network.Incompatible(node) {
		return Survey{Incompatible: true}, nil
	}
	return found, err
}

// Close ends the connection, and every call in progress.
func (c *Connection) Close() {
	c.loop.Stop()
	c.network.Close()
	if c.witness != nil {
		c.witness.Close()
	}
}
