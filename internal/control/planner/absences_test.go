package planner

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/control/clustermap"
)

// The member that restarts may be on an older copy of its folder, and the leader may have slept through all that it has lost.
func TestControlShowsNoAbsenceFromBeforeAnyOfItsMembersStarted(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 3, 3, testGroups)
	ctx, asker, n := tc.context(), tc.nodes[0], tc.nodes[2]
	n.stop()
	shown := func(want int) func() bool {
		return func() bool {
			record, err := asker.FenceReports(ctx, n.info.Name)
			return err == nil && len(record.Absences) == want
		}
	}
	report := func() bool {
		return asker.ReportWithAbsences(ctx, n.info, nil, func([]*pb.Absence) ([]*pb.Absence, *pb.Watermark) {
			return []*pb.Absence{{Node: "node1", Disk: 100, Since: n.watermark}}, n.watermark
		}) == nil && shown(1)()
	}
	for i := range tc.controls {
		tc.eventually("reported", report)
		tc.stops[i]()
		tc.startControl(i)
		tc.eventually("the absence is void", shown(0))
	}

	// Member 1 starts with its clock an hour ahead, so member 0 later joins a term that is above its own.
	tc.stops[0]()
	tc.stops[1]()
	setTerm(t, tc.controls[1].Data, time.Now().Add(time.Hour))
	tc.startControl(1)
	tc.eventually("reported", report)
	time.Sleep(3 * time.Second) // For the election that the start brings.
	tc.eventually("reported", report)
	tc.startControl(0)
	tc.eventually("the absence is void", shown(0))
}

// setTerm leaves in a stopped member's log the term that a start at some time would.
func setTerm(t *testing.T, data string, at time.Time) {
	w, err := wal.Open(zap.NewNop(), datadir.ToWALDir(filepath.Join(data, "etcd")), &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
	require.NoError(t, err)
	_, state, _, err := w.ReadAll()
	require.NoError(t, err)
	require.NoError(t, w.Save(&raftpb.HardState{Term: new(uint64(at.UnixMicro())), Commit: state.Commit}, nil))
	require.NoError(t, w.Close())
}

func TestAFormerDiskThatIsStillAMemberIsNeverForgotten(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, asker, n := tc.context(), tc.nodes[0], tc.nodes[2]
	n.newDisk()
	asker.copyUntil("refilled", func(v *clustermap.View) bool { return n.held(v) == testGroups })
	n.stop()
	for disk := range uint64(20) {
		require.NoError(t, asker.Report(ctx, n.info, &pb.Watermark{Disk: 900 + disk, Starts: 1}, nil))
	}
	record, err := asker.Recorded(ctx, n.info.Name)
	require.NoError(t, err)
	require.NotNil(t, record.Of(n.watermark.Disk))
	require.False(t, record.GivesUp(n.watermark.Disk))
}
