package clustermap

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/protocol/pb"
)

func TestAReportOfADeadRunCannotLandAfterTheNextRunHasReadItsRecord(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	dead, next := connect(), connect()
	info, watermark := &Info{Name: "node9", Address: "node9:1", Rules: dead.Rules()}, &pb.Watermark{Disk: 9, Starts: 1}
	require.NoError(t, dead.Report(t.Context(), info, watermark, &Usage{}))

	ctx, die := context.WithCancel(t.Context())
	defer die()
	attempts := 0
	_ = dead.ReportWithAbsences(ctx, info, &Usage{}, func([]*pb.Absence) ([]*pb.Absence, *pb.Watermark) {
		attempts++
		if attempts > 1 {
			die() // Only the write that was on its way outlives a run.
			return nil, nil
		}
		record, err := next.FenceReports(t.Context(), info.Name)
		require.NoError(t, err)
		require.Equal(t, watermark.Starts, record.Of(watermark.Disk).Starts)
		return []*pb.Absence{{Node: "node1", Since: watermark}}, watermark
	})
	record, err := next.Recorded(t.Context(), info.Name)
	require.NoError(t, err)
	require.Empty(t, record.Absences)
}
