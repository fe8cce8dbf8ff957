package protocol

import (
	"quorate/internal/protocol/pb"
)

// Releases before version 6 of the rules stored no positions. They worked them out from offsets in a repository's
// Meta, which restores raised, and from its group's lineage and floors. This file reads those. A repository's
// first reset stores what they gave as its first timelines.

const (
	// offsetBits hold an offset's value. Above them is how many floors there were when it was set, as only later ones move it.
	offsetBits = 53
	// leastJump is how far ahead a floor had to be to count.
	leastJump = 1 << 20
	// MaxEarlierOffsets is how many offsets a Meta keeps beside its present one.
	MaxEarlierOffsets = MaxTimelines - 1
)

// inherited returns the timelines of a repository that has stored none.
func inherited(c *pb.Config, meta *pb.Meta) (timelines Timelines) {
	first := uint64(1)
	for _, earlier := range meta.GetEarlierOffsets() {
		timelines = append(timelines, &pb.Timeline{First: first, Offset: inheritedOffset(c, earlier.Offset)})
		first = earlier.Through + 1
	}
	timelines = append(timelines, &pb.Timeline{First: first, Offset: inheritedOffset(c, meta.GetPositionOffset())})
	timelines[0].Reopened = inheritedLineage(c) > 0 // Their reopenings moved the positions of all entries.
	return timelines
}

// inheritedOffset adds the jumps of a group's reopenings to an offset of a Meta. The last of them have a floor, and the others jumped by 2⁴⁰.
func inheritedOffset(c *pb.Config, stored uint64) uint64 {
	floors := c.GetReopening().GetFloors()
	offset := (inheritedLineage(c)-uint64(len(floors)))*farJump + stored&(1<<offsetBits-1)
	for _, floor := range floors[min(stored>>offsetBits, uint64(len(floors))):] {
		if floor > offset+leastJump {
			offset = floor
		} else {
			offset += farJump
		}
	}
	return offset
}

// inheritedLineage is how often those releases reopened a group.
func inheritedLineage(c *pb.Config) uint64 {
	if r := c.GetReopening(); len(r.GetResets()) > 0 {
		return r.InheritedLineage
	}
	return c.GetLineage()
}
