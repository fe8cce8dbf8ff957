package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
)

// awaitPeer waits until something holds of the process's state for a peer.
func (p *process) awaitPeer(name string, holds func(*peer) bool) {
	p.t.Helper()
	peer := p.peer(name)
	require.Eventually(p.t, func() bool {
		peer.mu.Lock()
		defer peer.mu.Unlock()
		return holds(peer)
	}, timeout, time.Millisecond)
}

func (p *process) awaitOutage(name string) {
	p.t.Helper()
	p.awaitPeer(name, func(peer *peer) bool {
		peer.doubt(p.now())
		return peer.inOutage()
	})
}

// linkedPair returns two nodes of which only a can dial.
func linkedPair(t *testing.T) (n *network, a, b *process, k *link) {
	n = newNetwork(t)
	a = n.start("a", auth.Node)
	b = n.start("b", auth.Node, func(o *Options) { o.Address = func(string) string { return "" } })
	k = n.linkTo("b")
	a.awaitUp("b")
	b.awaitUp("a")
	return n, a, b, k
}

func TestAHealedCutNeedsNoNewConnectionAndBringsNoOldMessages(t *testing.T) {
	t.Parallel()
	_, a, b, k := linkedPair(t)
	var before *conn
	a.awaitPeer("b", func(p *peer) bool { before = p.conns[0]; return true })
	k.toNode.held.Store(true)
	k.fromNode.held.Store(true)
	a.awaitOutage("b")
	b.awaitOutage("a")
	require.Zero(t, a.UpFor("b")+b.UpFor("a"))
	a.Send("b", numbered(1))
	a.awaitPeer("b", func(p *peer) bool { return !p.watched.Load() })

	k.toNode.held.Store(false)
	k.fromNode.held.Store(false)
	a.awaitUp("b")
	b.awaitUp("a")
	a.Send("b", numbered(2))
	require.Equal(t, uint64(2), b.next().message.Id)
	a.awaitPeer("b", func(p *peer) bool { return p.conns[0] == before })
}

func TestAPeerThatSleptThroughAnOutageIsToldOfTheBreak(t *testing.T) {
	t.Parallel()
	_, a, b, _ := linkedPair(t)
	b.awaitChanges("a", true)
	flips := b.peer("a").flips.Load()
	func() {
		b.peer("a").mu.Lock() // It can neither answer nor count.
		defer b.peer("a").mu.Unlock()
		a.awaitOutage("b")
	}()
	b.awaitPeer("a", func(p *peer) bool { return p.flips.Load() > flips })
	b.awaitChanges("a", true, false, true)
}

func TestAConnectionThatStaysSilentIsReplacedOnceAnotherWorks(t *testing.T) {
	t.Parallel()
	_, a, b, k := linkedPair(t)
	k.toNode.lost.Store(true)
	a.awaitOutage("b")
	k.toNode.lost.Store(false)
	a.awaitPeer("b", func(p *peer) bool { p.outage.began -= pausedFor; return true }) // The link's kernel acknowledges, as a proxy's does.
	a.awaitUp("b")
	a.Send("b", numbered(1))
	require.Equal(t, uint64(1), b.next().message.Id)
	b.Send("a", numbered(2))
	require.Equal(t, uint64(2), a.next().message.Id)
}

func TestASilentConnectionToAFormerAddressIsGivenUp(t *testing.T) {
	t.Parallel()
	n, a, _, k := linkedPair(t)
	k.toNode.held.Store(true)
	a.awaitOutage("b")
	a.awaitPeer("b", func(p *peer) bool { p.outage.began += timeout; return true }) // So that only the address can end it.
	n.start("b", auth.Node)
	a.awaitUp("b")
}

func TestOnlyALastingDelayCountsAsARoundTrip(t *testing.T) {
	p := newNetwork(t).start("a", auth.Node).peer("b")
	p.mu.Lock()
	defer p.mu.Unlock()
	trip := func(sentAt, now time.Duration) time.Duration {
		return p.roundTripOf(now*time.Second, &header{echo: sentAt * time.Second})
	}
	require.Zero(t, trip(1, 21), "it spans an outage")
	require.Zero(t, trip(2, 21), "so does this")
	require.Equal(t, 2*time.Second, trip(22, 24))
	require.Equal(t, time.Second, trip(24, 25))
	require.Zero(t, trip(26, 46), "that is another outage")
}

func TestAfterARestartOnlyTheNodeThatStartedShakesHands(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	require.NoError(t, n.listen("b").Close())
	node, gateway := n.start("a", auth.Node), n.start("gateway", auth.Gateway)
	for process, patience := range map[*process]time.Duration{node: healsWithin, gateway: 0} {
		process.UpFor("b")
		process.awaitPeer("b", func(p *peer) bool { return p.dialer.refusals > 0 && p.patience() == patience })
	}
	n.start("b", auth.Node)
	node.awaitUp("b") // It does call if the other does not.
}
