package recovery

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (plainCluster) Voids(string, uint64) uint64 { return 0 }

// Node c has returned on another disk, and its groups are refilled a few at a time. The keeper b stores whatever it is asked to.
func TestTheWorkOfARefillsStepDoesNotGrowWithTheGroups(t *testing.T) {
	const steps = 20
	a, b, old, fresh := &pb.Member{Node: "a", Disk: 1}, &pb.Member{Node: "b", Disk: 2}, &pb.Member{Node: "c", Disk: 9}, &pb.Member{Node: "c", Disk: 3}
	configsRead := func(groups uint32) uint64 {
		env, cluster := &steppedEnv{now: time.Unix(1e9, 0), timers: map[time.Time][]func(){}}, protocol.NewMap(groups)
		for group := range groups {
			cluster.Learn(&pb.Config{Group: group, Version: 1, Members: []*pb.Member{a, b, old}})
		}
		r := New(Options{
			Env: env, Self: "a", Map: cluster, Log: slog.New(slog.DiscardHandler), Disk: fakeDisk{}, Cluster: plainCluster{}, NewDisk: true,
		})
		noted := map[uint32]uint64{}
		run := func(d time.Duration) {
			for end := env.now.Add(d); env.now.Before(end); env.step() {
				for ; len(env.sent) > 0; env.sent = env.sent[1:] {
					note := env.sent[0].GetDeclare().Note
					for _, g := range note.Groups {
						noted[g.Group] = g.Version
					}
					r.Receive(peerOf(b), protocol.AnswerTo(env.sent[0], &pb.Message_Noted{Noted: note}))
				}
			}
		}
		r.Review()
		run(3 * time.Second)
		require.Len(t, noted, int(groups))

		reads := cluster.CountReads()
		for group := range uint32(steps) {
			change := func(version uint64, members, next []*pb.Member) {
				cluster.Learn(&pb.Config{Group: group, Version: version, Members: members, Next: next})
				r.MapChanged()
				run(time.Second)
			}
			change(2, []*pb.Member{a, b, old}, []*pb.Member{a, b, fresh})
			require.EqualValues(t, 1, noted[group], "a new note would last no longer")
			change(3, []*pb.Member{a, b, old}, nil)
			require.EqualValues(t, 3, noted[group], "the move was given up, and the note is renewed")
			change(4, []*pb.Member{a, b, old}, []*pb.Member{a, b, fresh})
			change(5, []*pb.Member{a, b, fresh}, nil)
		}
		return reads.Load()
	}
	require.Equal(t, configsRead(2*steps), configsRead(16384))
}
