package protocol

import (
	"bytes"
	"slices"

	"quorate/internal/protocol/pb"
)

// Newest returns the highest state that some replicas have published and, of the entries that they have
// recorded after it, the one with the highest epoch. No other of those entries can have been committed.
func Newest(rows []*pb.Row) (published *pb.State, orphan *pb.Recorded) {
	published = &pb.State{}
	for _, row := range rows {
		if row.State.GetPosition() > published.Position {
			published = row.State
		}
	}
	for _, row := range rows {
		if rec := row.Recorded; rec.GetEntry().GetPosition() == published.Position+1 && CompareEpochs(rec.Epoch, orphan.GetEpoch()) > 0 {
			orphan = rec
		}
	}
	return published, orphan
}

// Discards reports whether an entry is from before the group's reopening, and the operator did not choose to apply it (rule 17).
func Discards(c *pb.Config, recorded *pb.Recorded) bool {
	chosen := func(id []byte) bool { return bytes.Equal(id, recorded.Entry.Id) }
	return PrecedesReopening(c, recorded) && !slices.ContainsFunc(c.Reopening.Applied, chosen)
}

// PrecedesReopening reports whether an entry was last recorded before the group's reopening, and so has not committed since.
func PrecedesReopening(c *pb.Config, recorded *pb.Recorded) bool {
	return EndedByReopening(c, recorded.Epoch)
}

// EndedByReopening reports whether an epoch began before the group's reopening.
func EndedByReopening(c *pb.Config, epoch *pb.Epoch) bool {
	return epoch.GetVersion() < c.GetReopening().GetVersion()
}
