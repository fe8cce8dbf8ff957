package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

func TestNodeIsUpOnlyWhileServing(t *testing.T) {
	n := newNetwork(t)
	a, b := n.start("a", auth.Node), n.start("b", auth.Node)
	a.awaitUp("b")
	require.Positive(t, b.UpFor("b"))

	b.SetServing(false)
	require.Zero(t, b.UpFor("b"))
	a.awaitChanges("b", true, false)
	a.Send("b", numbered(1))
	require.Equal(t, uint64(1), b.next().message.Id, "messages still flow")

	b.SetServing(true)
	a.awaitChanges("b", true, false, true)
}

func TestBriefestBreakInServingIsReported(t *testing.T) {
	n := newNetwork(t)
	a, b := n.start("a", auth.Node), n.start("b", auth.Node)
	a.awaitUp("b")
	a.awaitChanges("b", true) // A break before that has been told would be no news.
	b.SetServing(false)
	b.SetServing(true)
	a.awaitChanges("b", true, false, true)
}

func TestRestartedNodeIsNoticedWithoutAsking(t *testing.T) {
	n := newNetwork(t)
	gateway, node := n.start("gateway", auth.Gateway), n.start("node", auth.Node)
	gateway.awaitUp("node")
	node.Close()
	gateway.awaitChanges("node", true, false)
	n.start("node", auth.Node)
	gateway.awaitChanges("node", true, false, true)
}

func TestCutInEitherDirectionTakesBothSidesDownUntilItHeals(t *testing.T) {
	for name, direction := range map[string]func(*link) *flow{
		"to the node":   func(k *link) *flow { return &k.toNode },
		"from the node": func(k *link) *flow { return &k.fromNode },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			a := n.start("a", auth.Node)
			b := n.start("b", auth.Node, func(o *Options) { o.Address = func(string) string { return "" } })
			cut := direction(n.linkTo("b"))
			a.awaitUp("b")
			b.awaitUp("a")

			cut.held.Store(true)
			require.Eventually(t, func() bool {
				a.Send("b", numbered(1))
				b.Send("a", numbered(1))
				return a.UpFor("b")+b.UpFor("a") == 0
			}, timeout, time.Millisecond)

			cut.held.Store(false)
			a.awaitUp("b")
			b.awaitUp("a")
		})
	}
}

func TestWordOfAnEarlierBatchIsNoAnswerToAPing(t *testing.T) {
	p := newNetwork(t).start("a", auth.Node).peer("b")
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pings = pings{liveness: health.Overdue, echo: 10, doubted: true, unheard: 3, owed: 2}
	p.heardBack(time.Hour, 11)
	require.True(t, p.pings.doubted)
	require.Equal(t, health.Overdue, p.pings.liveness)
	p.heardBack(time.Hour, 12)
	require.Equal(t, pings{liveness: health.Answering, echo: 12, unheard: 1, answeredAt: time.Hour}, p.pings)
}

func TestIdlePairNoticesSilence(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	a := n.start("a", auth.Gateway)
	n.start("b", auth.Node)
	k := n.linkTo("b")
	a.awaitUp("b")
	a.awaitIdle("b")
	k.toNode.lost.Store(true)
	a.awaitChanges("b", true, false)
}

// awaitIdle returns how many batches have come from node by the time that the pair is out of use.
func (p *process) awaitIdle(node string) uint64 {
	peer := p.peer(node)
	require.Eventually(p.t, func() bool {
		peer.mu.Lock()
		defer peer.mu.Unlock()
		return !peer.pings.doubted && p.now()-peer.usedAt >= 2*sweepGap
	}, timeout, time.Millisecond)
	return peer.heard.Load()
}

func TestOneExchangeIsNotFollowedByAStreamOfPings(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	gateway, node := n.start("gateway", auth.Gateway), n.start("node", auth.Node)
	gateway.awaitUp("node")
	// A process that is kept from its processor is rightly pinged, so this waits for an exchange that nothing has disturbed.
	for began := time.Now(); ; {
		before := gateway.awaitIdle("node")
		gateway.Send("node", numbered(1))
		node.Send("gateway", node.next().message)
		gateway.next()
		heard := gateway.awaitIdle("node") - before
		if heard < 10 {
			return
		}
		require.Less(t, time.Since(began), timeout, "%d batches followed the last exchange", heard)
	}
}

func TestOneSilentNodeHasTheOthersChecked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	a := n.start("a", auth.Gateway)
	n.start("b", auth.Node)
	n.start("c", auth.Node)
	k := n.linkTo("b")
	a.awaitUp("b")
	a.awaitUp("c")
	a.count.Add(10_000) // In so large a fleet, an idle pair is not pinged for most of an hour.
	before := a.awaitIdle("c")
	k.toNode.lost.Store(true)
	a.Send("b", numbered(1))
	require.Eventually(t, func() bool { return a.UpFor("b") == 0 && a.peer("c").heard.Load() > before }, timeout, time.Millisecond)
}

func TestNodeThatDialsInReplacesItsDeadConnection(t *testing.T) {
	n := newNetwork(t)
	a, b := n.start("a", auth.Node), n.start("b", auth.Node)
	k := n.linkTo("b")
	a.awaitUp("b")
	k.fromNode.lost.Store(true) // As in a power cut, a never sees the close.
	b.Close()

	b = n.start("b", auth.Node)
	b.Send("a", numbered(1))
	a.next()
	a.Send("b", numbered(2))
	require.Equal(t, uint64(2), b.next().message.Id)
	a.awaitChanges("b", false, true)
}

// An outage begins after a second of silence, which would lose these messages.

func TestLongMessageIsNotSilence(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	a, b := n.start("a", auth.Node), n.start("b", auth.Node)
	k := n.linkTo("b")
	a.awaitUp("b")
	k.toNode.pause.Store(int64(80 * time.Millisecond)) // It comes in bursts, as on a long path.
	a.Send("b", carrying(1, make([]byte, 150<<10)))
	require.Equal(t, uint64(1), b.next().message.Id)
}

func TestSlowReceiverIsNotSilence(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	a := n.start("a", auth.Node)
	b := n.start("b", auth.Node, func(o *Options) {
		receive := o.Receive
		o.Receive = func(from protocol.Peer, m *pb.Message) {
			receive(from, m)
			if m.Id == 1 {
				time.Sleep(2 * time.Second)
			}
		}
	})
	a.Send("b", numbered(1))
	b.next()
	a.Send("b", numbered(2))
	require.Equal(t, uint64(2), b.next().message.Id)
}

func TestANodeWaitsForOneThatIsNotRunningToCall(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	require.NoError(t, n.listen("b").Close())
	a := n.start("a", auth.Node)
	a.UpFor("b")
	peer := a.peer("b")
	require.Eventually(t, func() bool {
		peer.mu.Lock()
		defer peer.mu.Unlock()
		return peer.willCall() && a.absent.Load() == 0
	}, timeout, time.Millisecond)
	n.start("b", auth.Node).UpFor("a")
	a.awaitUp("b")
}
