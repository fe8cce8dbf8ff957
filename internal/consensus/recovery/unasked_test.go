package recovery

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/witness"
)

// outageEnv is a steppedEnv in which some nodes are down, and work takes no time.
type outageEnv struct {
	*steppedEnv
	down []string
}

func (outageEnv) Go(_ string, work, done func()) { work(); done() }

func (e outageEnv) UpFor(node string) time.Duration {
	if slices.Contains(e.down, node) {
		return 0
	}
	return time.Hour
}

type startedDisk struct {
	fakeDisk
	id uint64
}

func (startedDisk) Sync() error                { return nil }
func (d startedDisk) Watermark() *pb.Watermark { return &pb.Watermark{Disk: d.id, Starts: 1} }

type unpromised struct{ Replica }

func (unpromised) Promised(uint32) *pb.Epoch { return nil }

func TestALongDeadNodeMakesOnlyItsOwnGroupsWait(t *testing.T) {
	a, b := &pb.Member{Node: "a", Disk: 1}, &pb.Member{Node: "b", Disk: 2}
	cluster := protocol.NewMap(2)
	cluster.Learn(&pb.Config{Group: 0, Version: 1, Members: []*pb.Member{a, b, {Node: "c", Disk: 3}}})
	cluster.Learn(&pb.Config{Group: 1, Version: 1, Members: []*pb.Member{a, b, {Node: "dead", Disk: 4}}})
	start := func(self *pb.Member, newDisk bool, down ...string) (*Recovery, outageEnv) {
		env := outageEnv{&steppedEnv{now: time.Unix(1, 0), timers: map[time.Time][]func(){}}, down}
		r := New(Options{
			Env: env, Self: self.Node, Map: cluster, Log: slog.New(slog.DiscardHandler), Disk: startedDisk{id: self.Disk},
			Start: Start{NewDisk: newDisk, ControlUp: true}, DiskOf: diskOf, GivenUp: func(protocol.Peer) bool { return false },
			Trusted: func() *pb.Watermark { return nil }, Report: func() {},
		})
		r.Replica = unpromised{}
		r.Review()
		return r, env
	}

	survivor, env := start(a, true, "b", "dead")
	for range 1000 {
		env.step()
	}
	for _, m := range env.sent {
		survivor.Receive(protocol.Peer{Node: "c", Disk: 3}, protocol.AnswerTo(m, protocol.Yes))
	}

	restarted, _ := start(b, false, "a", "dead")
	restarted.PeerReported("a", witness.Amended(nil, a.Disk, survivor.Reporting(nil), 1))
	require.Equal(t, []string{"c"}, protocol.NamesOf(restarted.needed(cluster.Config(0))))
	require.Equal(t, []string{"a", "dead"}, protocol.NamesOf(restarted.needed(cluster.Config(1))))
}
