package transport

import (
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const timeout = time.Minute

// network is a set of transports on loopback.
type network struct {
	t         testing.TB
	ca        *authtest.CA
	addresses sync.Map
}

func newNetwork(t testing.TB) *network { return &network{t: t, ca: authtest.NewCA(t)} }

func (n *network) address(name string) string {
	address, _ := n.addresses.Load(name)
	text, _ := address.(string)
	return text
}

func (n *network) listen(name string) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	n.addresses.Store(name, l.Addr().String())
	return l
}

type delivery struct {
	from    protocol.Peer
	message *pb.Message
	// writes is from the last watermark heard.
	writes uint64
}

// process is a transport that records what it is told.
type process struct {
	*Transport
	t       testing.TB
	streams net.Listener
	inbox   chan delivery
	writes  atomic.Uint64

	mu      sync.Mutex
	changes map[string][]bool
}

func (n *network) start(name string, role auth.Role, adjust ...func(*Options)) *process {
	p := &process{t: n.t, inbox: make(chan delivery, 1<<16), changes: map[string][]bool{}}
	var heard atomic.Uint64
	opts := Options{
		Name: name, TLS: n.ca.TLS(name, role), Address: n.address, Log: slog.New(slog.NewTextHandler(n.t.Output(), nil)),
		Receive: func(from protocol.Peer, m *pb.Message) { p.inbox <- delivery{from, m, heard.Load()} },
		Heard:   func(_ string, watermark *pb.Watermark, _ bool) { heard.Store(watermark.Writes) },
		Changed: func(node string, up bool) {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.changes[node] = append(p.changes[node], up)
		},
	}
	if role == auth.Node {
		opts.Watermark = func() *pb.Watermark { return &pb.Watermark{Disk: 7, Writes: p.writes.Load()} }
	}
	for _, change := range adjust {
		change(&opts)
	}
	p.Transport = New(opts)
	n.t.Cleanup(p.Close)
	if role == auth.Node {
		p.streams = p.Listen(n.listen(name))
		p.SetServing(true)
	}
	return p
}

func (p *process) next() delivery {
	p.t.Helper()
	select {
	case d := <-p.inbox:
		return d
	case <-time.After(timeout):
		require.FailNow(p.t, "no message came")
		return delivery{}
	}
}

func (p *process) awaitUp(node string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool { return p.UpFor(node) > 0 }, timeout, time.Millisecond)
}

// awaitChanges waits until Changed has last said these things of node.
func (p *process) awaitChanges(node string, want ...bool) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		got := p.changes[node]
		return slices.Equal(got[max(0, len(got)-len(want)):], want)
	}, timeout, time.Millisecond)
}

func numbered(id uint64) *pb.Message { return &pb.Message{Id: id} }

func carrying(id uint64, pack []byte) *pb.Message {
	return &pb.Message{Id: id, Body: &pb.Message_Submit{Submit: &pb.Submit{Pack: pack}}}
}

// link stands in front of a node, and can lose or slow either direction.
type link struct {
	toNode, fromNode flow
}

type flow struct {
	// lost ends a connection's flow for good, as a firewall does that has forgotten it. Held delays it, as a cut does under TCP.
	lost, held atomic.Bool
	// pause is the wait after each few kilobytes.
	pause atomic.Int64
}

func (n *network) linkTo(node string) *link {
	target, k := n.address(node), &link{}
	l := n.listen(node)
	n.t.Cleanup(func() {
		l.Close()
		k.toNode.held.Store(false)
		k.fromNode.held.Store(false)
	})
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go k.toNode.carry(far, near)
			go k.fromNode.carry(near, far)
		}
	}()
	return k
}

func (f *flow) carry(to, from net.Conn) {
	defer from.Close()
	buffer := make([]byte, 4<<10)
	for {
		n, err := from.Read(buffer)
		if f.lost.Load() {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		for f.held.Load() {
			time.Sleep(time.Millisecond)
		}
		if _, werr := to.Write(buffer[:n]); err != nil || werr != nil {
			to.Close()
			return
		}
		time.Sleep(time.Duration(f.pause.Load()))
	}
}
