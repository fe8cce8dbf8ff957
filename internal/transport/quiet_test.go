package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/base/loop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// The word on a repository lapses if the process is stopped for a second, so these tests then say it again.
const quietTries = 5

func TestRequestsAboutAQuietRepositorySaySoAndAnswersDoNot(t *testing.T) {
	n := newNetwork(t)
	a, b := n.start("a", auth.Node), n.start("b", auth.Node)
	a.awaitUp("b")
	arrivesQuiet := func(repo string, from, to pb.Role, packBytes int) bool {
		for range quietTries {
			m := carrying(1, make([]byte, packBytes))
			m.Repo, m.From, m.To = repo, from, to
			loop.SetQuiet("told/quiet", true)
			a.Send("b", m)
			got := b.next().message
			require.Len(t, got.GetSubmit().Pack, packBytes)
			require.False(t, m.Quiet, "other peers may be sent the same message")
			if got.Quiet {
				return true
			}
		}
		return false
	}
	require.True(t, arrivesQuiet("told/quiet", pb.Role_CLIENT, pb.Role_COORDINATOR, 10))
	require.True(t, arrivesQuiet("told/quiet", pb.Role_COORDINATOR, pb.Role_REPLICA, slowBytes))
	require.False(t, arrivesQuiet("told/quiet", pb.Role_REPLICA, pb.Role_COORDINATOR, 10))
	require.False(t, arrivesQuiet("told/busy", pb.Role_CLIENT, pb.Role_COORDINATOR, 10))
}

func TestANodeTakesAGatewaysWordThatARepositoryIsQuiet(t *testing.T) {
	n := newNetwork(t)
	node, gateway := n.start("node", auth.Node), n.start("gateway", auth.Gateway)
	gateway.awaitUp("node")
	defer loop.SetQuiet("heard/quiet", false)
	for try := 0; !loop.IsQuiet("heard/quiet"); try++ {
		require.Less(t, try, quietTries)
		gateway.Send("node", &pb.Message{Repo: "heard/quiet", Quiet: true})
		node.next()
	}
}

func TestInAFloodOnlyTheFloodsMessagesWaitForABatch(t *testing.T) {
	request := carrying(1, nil)
	heard := &pb.Message{Id: 1, Quiet: true}
	require.Zero(t, queued{message: request}.mayWait(false))
	require.Equal(t, floodRide, queued{message: request}.mayWait(true))
	require.Equal(t, floodRide, queued{message: protocol.AnswerTo(request, protocol.Yes)}.mayWait(true))
	require.Zero(t, queued{message: request, quiet: true}.mayWait(true))
	require.Zero(t, queued{message: protocol.AnswerTo(heard, protocol.Yes)}.mayWait(true))
}
