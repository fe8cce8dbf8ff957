package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/recovery"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/aftertimer"
)

// The simulator tests the replica. It reopens no group, so this does.

// alone is the Env and the empty Store of a replica whose peers are down.
type alone struct {
	protocol.Env
	Store
	work []func()
	sent *pb.Message
}

func (*alone) Now() time.Time                      { return time.Unix(1, 0) }
func (*alone) Writable() bool                      { return true }
func (*alone) Random() uint64                      { return 1 }
func (*alone) After(time.Duration, func())         {}
func (a *alone) NewTimer(fn func()) protocol.Timer { return aftertimer.New(a.After, fn) }
func (*alone) UpFor(string) time.Duration          { return 0 }
func (*alone) Row(string) (*pb.Row, error)         { return &pb.Row{}, nil }
func (a *alone) Go(_ string, work, done func())    { a.work = append(a.work, work, done) }
func (a *alone) Send(_ string, m *pb.Message)      { a.sent = m }

func TestASurvivorDoesNotSeekTheCommitsOfALostLineage(t *testing.T) {
	a, cluster := &alone{}, protocol.NewMap(1)
	members := []*pb.Member{{Node: "survivor"}, {Node: "b"}, {Node: "c"}}
	cluster.Learn(&pb.Config{Version: 1, Members: members})
	r := New(Options{
		Env: a, Self: "survivor", Map: cluster, Log: slog.New(slog.DiscardHandler), Store: a,
		NotePush: func() {}, RepairSlots: func() int { return 1 }, Recovery: &recovery.Recovery{},
		BackgroundGap: func(time.Duration) time.Duration { return 0 },
	})
	hear := func(from string, body protocol.Body) {
		r.Receive(protocol.Peer{Node: from}, &pb.Message{Id: 1, Repo: "repo", Body: body})
		for ; len(a.work) > 0; a.work = a.work[1:] {
			a.work[0]()
		}
	}
	stale := func() bool {
		hear("gateway", &pb.Message_Probe{Probe: &pb.Probe{}})
		return a.sent.GetProbeReply().Stale
	}
	lost := &pb.Publish{Position: 5, Id: []byte("lost")}
	hear("b", &pb.Message_Publish{Publish: lost})
	require.True(t, stale())

	cluster.Learn(&pb.Config{Version: 2, Members: members[:1], Lineage: 1})
	require.False(t, stale())
	hear("b", &pb.Message_Pull{Pull: &pb.Pull{Known: lost}})
	require.False(t, stale(), "b has not heard of the reopening")

	cluster.Learn(&pb.Config{Version: 3, Members: []*pb.Member{members[0], {Node: "b", Disk: 2}}, Lineage: 1})
	hear("b", &pb.Message_Publish{Publish: lost})
	hear("b", &pb.Message_Pull{Pull: &pb.Pull{Known: lost}})
	require.False(t, stale(), "b is a member again, but this is its old disk")
}
