package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
)

// neverIdle puts the pings of idle pairs off for most of an hour.
func neverIdle(processes ...*process) {
	for _, p := range processes {
		p.count.Add(10_000)
	}
}

func TestANodeReportsUnaskedThatAWriteHangsAndThatItHasEnded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	var delay atomic.Int64
	node := n.start("node", auth.Node, func(o *Options) {
		o.Report = func() health.Report { return health.Report{SyncDelay: time.Duration(delay.Load())} }
	})
	peer := n.start("peer", auth.Node)
	neverIdle(node, peer)
	peer.awaitUp("node")
	peer.awaitIdle("node")
	for _, now := range []time.Duration{health.HungAfter, 0} {
		delay.Store(int64(now))
		require.Eventually(t, func() bool { _, heard := peer.DiskOf("node"); return heard == now }, timeout, time.Millisecond)
	}
}

func TestANodeThatNoPeerAnswersTellsTheGatewaysUntilOneDoes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	a, gateway := n.start("a", auth.Node), n.start("gateway", auth.Gateway)
	neverIdle(a, gateway)
	gateway.awaitUp("a")
	var links []*link
	for _, name := range []string{"b", "c"} {
		neverIdle(n.start(name, auth.Node))
		links = append(links, n.linkTo(name))
		a.awaitUp(name)
	}
	for _, k := range links {
		k.toNode.held.Store(true)
	}
	require.Eventually(t, func() bool {
		a.Send("b", numbered(1))
		a.Send("c", numbered(1))
		return a.UpFor("b")+a.UpFor("c") == 0
	}, timeout, time.Millisecond)
	gateway.awaitPeer("a", func(p *peer) bool { return p.verdict.Stalled })
	require.LessOrEqual(t, gateway.Health("a"), protocol.SlowNetwork)
	links[0].toNode.held.Store(false)
	gateway.awaitPeer("a", func(p *peer) bool { return !p.verdict.Stalled })
}
