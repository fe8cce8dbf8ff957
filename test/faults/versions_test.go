package faults_test

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"quorate/test/faults/trial"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/transport"
	"quorate/test/harness"
)

// nextGateway takes a gateway's place, and speaks the next version of the wire as well as this one.
type nextGateway struct {
	*testing.T
	network *transport.Transport
	answers chan *pb.Message
	lastID  uint64
}

func upgradeGateway(c *trial.Trial, name string) *nextGateway {
	c.Stop(name)
	file := func(name string) string { return filepath.Join(c.Dir, "config", name, "config.toml") }
	gateway := config.DefaultGateway()
	require.NoError(c.T, config.Load(file(name), gateway))
	keys, err := auth.TLS(gateway.Common())
	require.NoError(c.T, err)
	addresses := map[string]string{}
	for _, name := range trial.Nodes {
		node := config.DefaultNode()
		require.NoError(c.T, config.Load(file(name), node))
		addresses[name] = node.Advertise
	}

	g, versions := &nextGateway{T: c.T, answers: make(chan *pb.Message, 100)}, protocol.WireVersions()
	versions.Newest++
	g.network = transport.New(transport.Options{
		Name: name, TLS: keys, Versions: versions, Address: func(node string) string { return addresses[node] },
		Receive: func(_ protocol.Peer, m *pb.Message) { g.answers <- m },
	})
	c.T.Cleanup(g.network.Close)
	return g
}

func (g *nextGateway) ask(node string, m *pb.Message) *pb.Message {
	g.Helper()
	g.lastID++
	m.Id = g.lastID
	g.network.Send(node, m)
	select {
	case answer := <-g.answers:
		require.Equal(g, m.Id, answer.Id)
		return answer
	case <-time.After(harness.Timeout):
		require.FailNow(g, "no answer", "to %v", m)
		return nil
	}
}

func TestTwoVersionsRunSideBySide(t *testing.T) {
	const groups = 256
	c := trial.New(t, "--groups="+strconv.Itoa(groups))
	work := c.NewRepo("mixed")
	work.Commit("first")
	work.Git("push", "origin", "main")
	c.Converge("mixed")
	next := upgradeGateway(c, "gateway2")

	newKind := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil)
	newRead := &pb.Read{}
	require.NoError(t, newRead.UnmarshalVT(newKind))
	toReplica := func(body protocol.Body) *pb.Message {
		return &pb.Message{To: pb.Role_REPLICA, Group: protocol.GroupOf("mixed", groups), Repo: "mixed", Body: body}
	}
	for _, node := range trial.Nodes {
		for _, role := range []pb.Role{pb.Role_REPLICA, pb.Role_COORDINATOR, pb.Role_REPAIR, pb.Role_WITNESS} {
			m := &pb.Message{To: role, Repo: "mixed"}
			require.NoError(t, m.UnmarshalVT(newKind))
			require.Equal(t, pb.Why_UNSUPPORTED, next.ask(node, m).GetRefusal().GetWhy(), "a new kind of message to the %v", role)
		}
		answer := next.ask(node, &pb.Message{To: 99, Body: &pb.Message_Read{Read: &pb.Read{}}})
		require.Equal(t, pb.Why_UNSUPPORTED, answer.GetRefusal().GetWhy(), "a new role")
		answer = next.ask(node, toReplica(&pb.Message_Read{Read: newRead}))
		require.Equal(t, pb.Why_UNSUPPORTED, answer.GetRefusal().GetWhy(), "a new kind of read")
		answer = next.ask(node, toReplica(&pb.Message_Probe{Probe: &pb.Probe{MapVersion: 1 << 40, Piggyback: newRead}}))
		require.Positive(t, answer.GetProbeReply().GetPosition())
		require.Nil(t, answer.GetProbeReply().Reading, "a new kind of read on a probe")
		answer = next.ask(node, toReplica(&pb.Message_Read{Read: &pb.Read{What: &pb.Read_Refs{Refs: &pb.ReadRefs{}}}}))
		require.Len(t, answer.GetReading().GetRefs(), 1, "what both versions know")
	}

	work.Commit("second")
	work.Git("push", "origin", "main")
}
