package placement

import (
	"cmp"
	"slices"
)

// Counting groups spreads the requests, but groups differ in size. So a disk that is over HighMark gives groups to one that stays
// emptier by leastGain. Any other move keeps a disk under lowMark, or about as full as the emptiest. Neither kind can undo the other.
const (
	HighMark  = 0.8
	leastGain = 0.1
	lowMark   = HighMark - leastGain
)

// fullness returns the used part of a node's disk, if it took so many more bytes. It is zero if nothing is known of the disk.
func (n *node) fullness(more int64) float64 {
	if n.TotalBytes == 0 {
		return 0
	}
	return float64(n.UsedBytes+more) / float64(n.TotalBytes)
}

// hasRoom reports whether a node has the space to take a member's place in a group, or a new place if that is none.
// Disks that are all equally full, or shared, still trade groups.
func (l *layout) hasRoom(g, member int, to *node) bool {
	after := to.fullness(l.groups[g].Bytes)
	return after <= lowMark || member != none && after <= min(l.emptiestDisk, l.nodes[member].fullness(-l.groups[g].Bytes))+leastGain/2
}

func (l *layout) findEmptiestDisk() {
	l.emptiestDisk = 1
	for i := range l.nodes {
		if n := &l.nodes[i]; n.State == Open && n.TotalBytes > 0 {
			l.emptiestDisk = min(l.emptiestDisk, n.fullness(0))
		}
	}
}

// relieve takes groups off the disks that are over HighMark, the fullest first, and reports whether it moved any.
func (l *layout) relieve() (moved bool) {
	var over []*node
	for i := range l.nodes {
		if n := &l.nodes[i]; n.fullness(0) > HighMark && n.State != Leaving {
			over = append(over, n)
		}
	}
	if len(over) == 0 {
		return false
	}
	slices.SortStableFunc(over, func(a, b *node) int { return cmp.Compare(b.fullness(0), a.fullness(0)) })
	roomy := l.roomyNodes()
	for _, from := range over {
		for _, g := range l.inOrderOfRelief(from) {
			if from.fullness(0) <= HighMark {
				break
			}
			if to := l.roomiest(roomy, g, from); to != nil {
				to = l.familiar(g, from.index, to, func(n *node) bool {
					return roomy[n.zone].Has(n) && n.fullness(l.groups[g].Bytes) <= min(lowMark, from.fullness(0)-leastGain)
				})
				roomy[to.zone].Delete(to)
				roomy[from.zone].Delete(from)
				l.move(g, from.index, to.index)
				roomy[to.zone].ReplaceOrInsert(to)
				moved = true
			}
		}
	}
	return moved
}

// roomier orders disks by their fullness in whole percents. Small groups then spread over many disks, and not only onto the emptiest.
func roomier(a, b *node) bool {
	one, other := int(100*a.fullness(0)), int(100*b.fullness(0))
	return one < other || one == other && emptier(a, b)
}

// roomyNodes returns the nodes of each zone that may take groups, the roomiest first.
func (l *layout) roomyNodes() (zones []*queue) {
	for _, open := range l.takers[Open] {
		zone := newQueue(roomier)
		open.Ascend(func(n *node) bool {
			if n.TotalBytes > 0 && !n.reserved {
				zone.ReplaceOrInsert(n)
			}
			return true
		})
		zones = append(zones, zone)
	}
	return zones
}

// roomiest returns the node that should relieve another of a group, or nil.
func (l *layout) roomiest(zones []*queue, g int, from *node) (best *node) {
	limit := from.fullness(0) - leastGain
	before, _ := l.crowd(g, from.index, from.index)
	for _, zone := range zones {
		zone.Ascend(func(to *node) bool {
			after, allowed := l.crowd(g, to.index, from.index)
			if after > before || to.fullness(0) > limit || best != nil && roomier(best, to) {
				return false
			}
			if allowed && to.fullness(l.groups[g].Bytes) <= limit {
				best = to
			}
			return best != to
		})
	}
	return best
}

// inOrderOfRelief returns the groups that a node may give up, so that few bytes move: the largest of those that are smaller than
// its excess if together they are enough, and otherwise the smallest of the others. If one that fits nowhere else
// fills the disk, all its neighbours thus leave before it can stop their pushes.
func (l *layout) inOrderOfRelief(n *node) []int {
	movable := slices.DeleteFunc(slices.Clone(n.held), func(g int) bool { return l.groups[g].Fixed || l.groups[g].Hot > 0 })
	slices.SortFunc(movable, func(a, b int) int { return cmp.Or(cmp.Compare(l.groups[a].Bytes, l.groups[b].Bytes), a-b) })
	excess := n.UsedBytes - int64(HighMark*float64(n.TotalBytes))
	small, smallBytes := 0, int64(0)
	for ; small < len(movable) && l.groups[movable[small]].Bytes < excess; small++ {
		smallBytes += l.groups[movable[small]].Bytes
	}
	slices.Reverse(movable[:small])
	if smallBytes >= excess {
		return movable
	}
	return slices.Concat(movable[small:], movable[:small])
}
