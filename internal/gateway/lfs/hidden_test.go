package lfs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/tables"
	"quorate/internal/protocol/pb"
)

// history has a hidden commit that names the files 01 and 02. The visible ones name 02 and 03.
type history struct {
	tables.Repos
	visibleWalks int
}

func (h *history) BrowseBriefly(_ context.Context, _ string, q *pb.Browse) (*pb.Reading, error) {
	ids := [][]byte{{1}, {2}}
	if !q.GetPointers().Hidden {
		ids, h.visibleWalks = [][]byte{{2}, {3}}, h.visibleWalks+1
	}
	return &pb.Reading{Browsed: &pb.Browsed{LfsIds: ids, LfsSizes: []int64{1, 1}}}, nil
}

func TestTheVisibleHistoryIsWalkedOnlyForAFileThatAHiddenCommitNames(t *testing.T) {
	h := &history{}
	s := &Service{Tables: &tables.Tables{Repos: h}}
	c := &Call{Ctx: t.Context(), Repo: "app", meta: &pb.Meta{Settings: &pb.Settings{HiddenFromFetch: []string{"refs/pull/"}}}}
	row := []byte("{}")
	rows := tables.Rows{"03": row}
	require.NoError(t, s.removeHidden(c, rows))
	require.Len(t, rows, 1)
	require.Zero(t, h.visibleWalks)

	rows = tables.Rows{"01": row, "02": row, "03": row}
	require.NoError(t, s.removeHidden(c, rows))
	require.Equal(t, tables.Rows{"02": row, "03": row}, rows)
}
