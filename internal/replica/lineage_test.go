package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/repair"
)

// The simulator tests the replica. It reopens no group, so this does.

// alone is the Env and the empty Store of a replica whose peers are down.
type alone struct {
	protocol.Env
	Store
	work []func()
	sent *protocol.Message
}

func (*alone) Now() time.Time                       { return time.Unix(1, 0) }
func (*alone) Random() uint64                       { return 1 }
func (*alone) After(time.Duration, func())          {}
func (*alone) UpFor(string) time.Duration           { return 0 }
func (*alone) Row(string) (*protocol.Row, error)    { return &protocol.Row{}, nil }
func (a *alone) Go(work, done func())               { a.work = append(a.work, work, done) }
func (a *alone) Send(_ string, m *protocol.Message) { a.sent = m }

func TestASurvivorDoesNotSeekTheCommitsOfALostLineage(t *testing.T) {
	a, cluster := &alone{}, protocol.NewMap(1)
	members := []*protocol.Member{{Node: "survivor"}, {Node: "b"}, {Node: "c"}}
	cluster.Learn(&protocol.Config{Version: 1, Members: members})
	r := New(Options{Env: a, Self: "survivor", Map: cluster, Log: slog.New(slog.DiscardHandler), Store: a, Gauge: &repair.Gauge{}})
	hear := func(from string, body protocol.Body) {
		r.Receive(protocol.Peer{Node: from}, &protocol.Message{Id: 1, Repo: "repo", Body: body})
		for ; len(a.work) > 0; a.work = a.work[1:] {
			a.work[0]()
		}
	}
	stale := func() bool {
		hear("gateway", &protocol.Message_Probe{Probe: &protocol.Probe{}})
		return a.sent.GetStanding().Stale
	}
	lost := &protocol.Publish{Position: 5, Id: []byte("lost")}
	hear("b", &protocol.Message_Publish{Publish: lost})
	require.True(t, stale())

	cluster.Learn(&protocol.Config{Version: 2, Members: members[:1], Lineage: 1})
	require.False(t, stale())
	hear("b", &protocol.Message_Pull{Pull: &protocol.Pull{Known: lost}})
	require.False(t, stale(), "b has not heard of the reopening")

	cluster.Learn(&protocol.Config{Version: 3, Members: []*protocol.Member{members[0], {Node: "b", Disk: 2}}, Lineage: 1})
	hear("b", &protocol.Message_Publish{Publish: lost})
	hear("b", &protocol.Message_Pull{Pull: &protocol.Pull{Known: lost}})
	require.False(t, stale(), "b is a member again, but this is its old disk")
}
