package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/protocol"
)

func TestAFinalizedProcessNoLongerSpeaksEarlierVersions(t *testing.T) {
	n := newNetwork(t)
	n.start("new", auth.Node, func(o *Options) {
		o.Versions, o.Level = protocol.Versions{Oldest: 2, Newest: 3}, func() uint32 { return 3 }
	})
	old := n.start("old", auth.Node, func(o *Options) { o.Versions = protocol.Versions{Oldest: 2, Newest: 2} })
	old.Send("new", numbered(1))
	old.awaitFailedDial("new")
	require.True(t, old.Incompatible("new"))
}

func TestNodesTalkOnlyIfTheyHaveDoubledTheirGroupsAsOften(t *testing.T) {
	for theirs := range uint32(4) {
		n := newNetwork(t)
		node := n.start("node", auth.Node, func(o *Options) { o.Doublings = 2 })
		peer, gateway := n.start("peer", auth.Node, func(o *Options) { o.Doublings = theirs }), n.start("gateway", auth.Gateway)
		gateway.Send("node", numbered(1))
		node.next()
		if peer.Send("node", numbered(2)); theirs == 2 {
			node.next()
			continue
		}
		node.Send("peer", numbered(3))
		peer.awaitFailedDial("node")
		node.awaitFailedDial("peer")
	}
}
