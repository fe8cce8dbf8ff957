package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/protocol/pb"
)

// MaxInheritedLeftOut is how many rows of commits that were left out a fork takes for each branch.
const MaxInheritedLeftOut = 1024

// FindConsumed returns one branch's rows for a commit.
type FindConsumed func(commit []byte) ([]*pb.Consumed, error)

// AddToTally returns the tally of t's rows and some more. A nil tally stands for none.
func AddToTally(t *pb.Tally, rows []*pb.Consumed) *pb.Tally {
	if len(rows) == 0 {
		return t
	}
	digest := ParseDigest(t.GetDigest())
	h := newHasher()
	defer h.free()
	for _, row := range rows {
		h.fields = h.fields[:0]
		digest.Change("", nil, h.message(row).fields)
	}
	return &pb.Tally{Count: t.GetCount() + uint64(len(rows)), Digest: digest.Bytes()}
}

// DropsRows reports whether a push has left the repository with no rows but its own.
func DropsRows(v *pb.Voted) bool {
	return v.Push.GetReplace().GetDropsRows() && v.Outcome.Verdict == pb.Verdict_ACCEPTED
}

// ConsumedBy returns the rows that e adds, in order.
func ConsumedBy(e *pb.Entry) (rows []*pb.Consumed) {
	for _, v := range e.Pushes {
		rows = append(rows, v.Outcome.Consumed...)
	}
	return rows
}

// FirstAnswer returns the earliest of a commit's rows whose result the branch still reaches, or nil. The order of rows does not matter.
func FirstAnswer(rows []*pb.Consumed, reaches func(result *pb.Consumed) (bool, error)) (*pb.Consumed, error) {
	for _, row := range slices.SortedFunc(slices.Values(rows), compareConsumed) {
		if stands, err := reaches(row); err != nil {
			return nil, err
		} else if stands {
			return row, nil
		}
	}
	return nil, nil
}

func compareConsumed(a, b *pb.Consumed) int {
	return cmp.Or(cmp.Compare(a.Date, b.Date), bytes.Compare(new(hasher).message(a).fields, new(hasher).message(b).fields))
}

// Skipped returns what a pusher is told of a commit that is omitted because of its row.
func Skipped(row *pb.Consumed) string {
	if row.LeftOut {
		return fmt.Sprintf("skipped %x: an earlier landing left it out, as the branch had its changes", row.Commit)
	}
	return fmt.Sprintf("skipped %x: it has landed as %x", row.Commit, row.New)
}
