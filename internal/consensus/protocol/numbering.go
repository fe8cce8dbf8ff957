package protocol

import (
	"slices"
	"time"

	"quorate/internal/consensus/protocol/pb"
)

// Numbering turns the numbers of a group's entries into the positions that clients see.
//
// Those must never fall, even from one cluster to another, and the clock is all that clusters share. So they stay behind
// the time in microseconds, which outruns any repository, and a restore moves them up to it. So does a reopening once the
// cluster has had a restore: the survivor may have missed one, and a jump of 2⁴⁰ would overtake the clock by 13 days.
type Numbering struct {
	Lineage uint64
	// Floors has the clock at each of the last reopenings. Those before them jumped by 2⁴⁰.
	Floors []uint64
}

const (
	// offsetBits hold an offset's value. Above them is how many floors there were when it was set, as only later ones move it.
	offsetBits = 53
	// MaxJump is the highest position to jump to. It leaves room for positions that are exact as JSON numbers.
	MaxJump = 1 << 52
	// leastJump is a second. A floor that is no further ahead shows that some clock is wrong.
	leastJump = 1 << 20
	// MaxEarlierOffsets keeps states small. Entries from before that many restores take a later offset.
	MaxEarlierOffsets = 32
)

// NumberingOf returns the numbering of a configuration's lineage.
func NumberingOf(c *pb.Config) Numbering {
	return Numbering{c.GetLineage(), c.GetReopening().GetFloors()}
}

// Numbering returns a repository's present one.
func (m *Map) Numbering(repo string) Numbering { return NumberingOf(m.Config(m.Group(repo))) }

// NextFloors returns the floors of the lineage that follows c, if it is reopened at a time.
func NextFloors(c *pb.Config, now time.Time, restored bool) []uint64 {
	floors := c.GetReopening().GetFloors()
	if !restored && len(floors) == 0 {
		return nil
	}
	floor := uint64(now.UnixMicro())
	if floor > MaxJump {
		floor = 0
	}
	return append(slices.Clone(floors), floor)
}

// Shown returns the position of a repository's entry.
func (n Numbering) Shown(meta *pb.Meta, index uint64) Position {
	zero, _ := n.zero(offsetAt(meta, index))
	return zero + Position(index)
}

// zero returns the position from which entries with an offset are counted, and whether the last reopening moved it by less than 2⁴⁰.
func (n Numbering) zero(offset uint64) (zero Position, short bool) {
	zero = n.origin() + Position(offset&(1<<offsetBits-1))
	for _, floor := range n.Floors[min(offset>>offsetBits, uint64(len(n.Floors))):] {
		next := zero + PositionIn(1, 0)
		if Position(floor) > zero+leastJump {
			zero, short = Position(floor), Position(floor) < next
		} else { // No position is used twice, whatever the clock says.
			zero, short = next, false
		}
	}
	return zero, short
}

// origin is the jumps of the reopenings that have no floor.
func (n Numbering) origin() Position { return PositionIn(n.Lineage-uint64(len(n.Floors)), 0) }

// HidesReopening reports whether some of a repository's positions jumped too little at the last reopening to be the sign of one.
func (n Numbering) HidesReopening(meta *pb.Meta) bool {
	short := func(offset uint64) bool {
		_, short := n.zero(offset)
		return short
	}
	return short(meta.GetPositionOffset()) || slices.ContainsFunc(meta.GetEarlierOffsets(), func(e *pb.EarlierOffset) bool { return short(e.Offset) })
}

// IndexOf undoes Shown. It reports false for a position from before a reopening, or of another cluster.
func (n Numbering) IndexOf(meta *pb.Meta, shown Position) (uint64, bool) {
	for _, earlier := range meta.GetEarlierOffsets() {
		zero, _ := n.zero(earlier.Offset)
		if index := (shown - zero).Index(); n.Shown(meta, index) == shown {
			return index, true
		}
	}
	zero, _ := n.zero(meta.GetPositionOffset())
	return (shown - zero).Index(), shown >= zero && (shown-zero).Lineage() == 0
}

// PrecedesRestore reports whether a position is below all that a repository's last restore gave.
func PrecedesRestore(meta *pb.Meta, shown Position) bool {
	return uint64(shown) <= meta.GetPositionOffset()&(1<<offsetBits-1)
}

// OffsetPast returns the least offset that puts the entries after a state past a position, or zero if they are past it.
func (n Numbering) OffsetPast(state *pb.State, after Position) uint64 {
	index := state.GetPosition()
	if zero, _ := n.zero(state.GetMeta().GetPositionOffset()); after <= zero+Position(index) {
		return 0
	}
	return uint64(len(n.Floors))<<offsetBits | (uint64(after-n.origin()) - index)
}

func offsetAt(meta *pb.Meta, index uint64) uint64 {
	for _, earlier := range meta.GetEarlierOffsets() {
		if index <= earlier.Through {
			return earlier.Offset
		}
	}
	return meta.GetPositionOffset()
}

// RaiseOffset gives the entries that follow the one with a number an offset, unless theirs is higher.
func RaiseOffset(meta *pb.Meta, index, offset uint64) {
	if offset <= meta.PositionOffset {
		return
	}
	if index > 0 {
		all := append(slices.Clip(meta.EarlierOffsets), &pb.EarlierOffset{Through: index, Offset: meta.PositionOffset})
		meta.EarlierOffsets = all[max(len(all)-MaxEarlierOffsets, 0):]
	}
	meta.PositionOffset = offset
}
