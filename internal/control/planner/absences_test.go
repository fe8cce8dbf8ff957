package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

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
			record, err := asker.Recorded(ctx, n.info.Name)
			return err == nil && len(record.Absences) == want
		}
	}
	for i := range tc.controls {
		tc.eventually("reported", func() bool {
			return asker.ReportWithAbsences(ctx, n.info, nil, func([]*pb.Absence) ([]*pb.Absence, *pb.Watermark) {
				return []*pb.Absence{{Node: "node1", Disk: 100, Since: n.watermark}}, n.watermark
			}) == nil && shown(1)()
		})
		tc.stops[i]()
		tc.startControl(i)
		tc.eventually("the absence is void", shown(0))
	}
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
