package db

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestASummaryIsReadWithoutDecodingItsRow(t *testing.T) {
	state := &pb.State{
		Position: 7, Id: []byte("id"), Digest: []byte("digest"), Meta: &pb.Meta{Head: "refs/heads/main"}, Born: 3, Body: []byte("body"),
		Timelines: []*pb.Timeline{{Id: 5}}, Reopening: 9,
	}
	for _, row := range []*pb.Row{
		{State: state},
		{State: state, Diverged: true},
		{State: state, Recorded: &pb.Recorded{}},
		{State: &pb.State{}, Recorded: &pb.Recorded{Entry: &pb.Entry{Position: 1, Id: []byte("next")}}},
	} {
		value, err := (&StoredRow{Row: row, Packs: []uint64{1, 2}, UnheardFromMs: 4}).MarshalVT()
		require.NoError(t, err)
		summary, err := ReadSummary("repo", value)
		require.NoError(t, err)
		_, err = ReadSummary("repo", value[:len(value)-1])
		require.Error(t, err)
		clear(value)
		require.True(t, SummaryOf("repo", row).EqualVT(summary), "%v", summary)
	}
}
