package protocol

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// Positions must never fall, even from one cluster to another, and the clock is all that clusters share.
// So a reset moves them to the time in microseconds, which outruns any repository's writes.

const (
	// MaxJump is the highest position to jump to. It leaves room for positions that are exact as JSON numbers.
	MaxJump = 1 << 52
	// farJump is more entries than a group can lose.
	farJump = 1 << indexBits
)

// NewReset returns a reset for a push to carry. It is to the clock or, if that is no greater, to just past a position. Id must be random.
func NewReset(id uint64, now time.Time, after Position) *pb.Reset {
	return &pb.Reset{Id: max(id, 1), Position: max(clockPosition(now), uint64(after)+1)}
}

// Resets reports whether a push began a timeline.
func Resets(v *pb.Voted) bool {
	return v.Push.GetNewTimeline() != nil && v.Outcome.Verdict == pb.Verdict_ACCEPTED
}

// clockPosition is the time in microseconds, or zero if the clock is plainly wrong.
func clockPosition(now time.Time) uint64 {
	if us := now.UnixMicro(); us > 0 && us <= MaxJump {
		return uint64(us)
	}
	return 0
}

// Reopened returns the first configuration of a group's next lineage. Applied has the ids of the entries that the operator chose.
func Reopened(c *pb.Config, version uint64, survivors []*pb.Member, applied [][]byte, timeline uint64, now time.Time) *pb.Config {
	r := nextReopening(c, timeline, now)
	r.Version, r.Applied = version, applied
	return &pb.Config{Group: c.Group, Version: version, Members: survivors, Lineage: c.Lineage + 1, Reopening: r}
}

// HandedOver returns the Reopening of a group that goes to its holders after its configuration was forgotten. Pushes may
// be lost, and a reopening forgotten. The lineage stays, as a new one would discard what the holders have recorded.
// If they have recorded anything, the last position before each reset is in doubt.
func HandedOver(c *pb.Config, recorded bool, timeline uint64, now time.Time) *pb.Reopening {
	r := nextReopening(c, timeline, now)
	r.Resets[len(r.Resets)-1].AfterDoubt = recorded
	r.Handovers++
	return r
}

// nextReopening has each repository of a group begin a timeline, whose id must be random.
func nextReopening(c *pb.Config, timeline uint64, now time.Time) *pb.Reopening {
	r := cmp.Or(c.GetReopening().CloneVT(), &pb.Reopening{})
	r.InheritedLineage = inheritedLineage(c)
	r.Resets, r.TimesMs = append(r.Resets, NewReset(timeline, now, 0)), append(r.TimesMs, now.UnixMilli())
	return r
}

// ReopeningID names a group's last reopening or handover. It is zero if there has been none.
func ReopeningID(c *pb.Config) uint64 {
	if resets := c.GetReopening().GetResets(); len(resets) > 0 {
		return resets[len(resets)-1].Id
	}
	return c.GetLineage()
}

// ReopeningRank rises with each reopening and handover. It includes the clock, so it also rises past those that the map has forgotten.
func ReopeningRank(c *pb.Config) uint64 {
	var latest uint64
	for _, reset := range c.GetReopening().GetResets() {
		latest = max(latest, reset.Position)
	}
	return c.GetLineage() + c.GetReopening().GetHandovers() + latest/1e6
}

// OwesReset reports whether a repository is from before its group's last reopening or handover.
// It is given the position and the reopening of the repository's state.
func OwesReset(c *pb.Config, position, reopening uint64) bool {
	return position > 0 && reopening != ReopeningID(c)
}

// ResetAfter returns the reset with which the entry after a state must begin, or nil. Every coordinator makes the same one.
func ResetAfter(c *pb.Config, s *pb.State) *pb.Reset {
	if s.GetReopening() == ReopeningID(c) {
		return nil
	}
	reset, timelines := &pb.Reset{Id: ReopeningID(c), Generation: s.GetMeta().GetGeneration()}, TimelinesIn(c, s)
	if len(s.GetTimelines()) == 0 {
		reset.Inherited = timelines
	}
	r := c.GetReopening()
	if len(r.GetResets()) == 0 { // An earlier release reopened it, and the inherited timelines have the jump.
		return reset
	}
	// The lost history may have had each reset that this state has missed.
	missed := r.Resets
	if i := slices.IndexFunc(missed, func(had *pb.Reset) bool { return had.Id == s.GetReopening() }); i >= 0 {
		missed = missed[i+1:]
	} else if s.GetReopening() > r.InheritedLineage { // The map has forgotten that one, which followed all but the last.
		missed = missed[len(missed)-1:]
	}
	reset.Position, reset.TimeMs = timelines.last().Offset+s.GetPosition(), r.TimesMs[len(r.TimesMs)-1]
	for _, planned := range missed {
		reset.AfterDoubt = reset.AfterDoubt || planned.AfterDoubt
		if planned.Position > reset.Position+1 {
			reset.Position = planned.Position
		} else { // The clock is behind, so it does not show how far the lost history went.
			reset.Position += farJump
		}
	}
	return reset
}
