package db

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/base/protoread"
	"quorate/internal/protocol/pb"
)

// When a zone restarts, each node lists nearly all of its rows several times. To decode them whole
// took most of that time, and the garbage had every machine collect at once.

// SummaryOf returns what a listing says of a row.
func SummaryOf(repo string, row *pb.Row) *pb.Summary {
	return &pb.Summary{
		Repo: repo, Position: row.State.Position, Id: row.State.Id, Recorded: row.Recorded != nil, Diverged: row.Diverged, Reopening: row.State.Reopening,
	}
}

// The numbers of the fields that SummaryOf needs.
const (
	storedRowRow                           protowire.Number = 1
	rowState, rowRecorded, rowDiverged     protowire.Number = 1, 2, 3
	statePosition, stateID, stateReopening protowire.Number = 1, 2, 31
)

// ReadSummary is SummaryOf for an encoded StoredRow. It keeps no part of value.
func ReadSummary(repo string, value []byte) (*pb.Summary, error) {
	summary, r := &pb.Summary{Repo: repo}, protoread.New(value)
	for r.More() {
		if r.Field() != storedRowRow {
			r.Skip()
			continue
		}
		outer := r.Enter()
		summarizeRow(&r, summary)
		r.Leave(outer)
	}
	return summary, r.Err()
}

func summarizeRow(r *protoread.Reader, summary *pb.Summary) {
	for r.More() {
		switch r.Field() {
		case rowState:
			outer := r.Enter()
			summarizeState(r, summary)
			r.Leave(outer)
		case rowRecorded:
			summary.Recorded = true
			r.Skip()
		case rowDiverged:
			summary.Diverged = r.Varint() != 0
		default:
			r.Skip()
		}
	}
}

func summarizeState(r *protoread.Reader, summary *pb.Summary) {
	for r.More() {
		switch r.Field() {
		case statePosition:
			summary.Position = r.Varint()
		case stateID:
			summary.Id = bytes.Clone(r.Borrow())
		case stateReopening:
			summary.Reopening = r.Fixed64()
		default:
			r.Skip()
		}
	}
}
