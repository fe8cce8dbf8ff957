package placement

import "slices"

// A node that could not catch up with a group is no place for it. But the group may have to move, and keeping to its
// zones matters more: a node that is too slow today may catch up tonight, and a second member in one zone is a risk
// at every hour. So such a node takes the group only where it must move, and no other node fits as well.

// bestOfAll is best for a group that must move, and may return a node that the group has outpaced.
func (l *layout) bestOfAll(g, member int, state State) int {
	group := &l.groups[g]
	best, outpaced := l.best(g, member, state), group.Outpaced
	if len(outpaced) == 0 {
		return best
	}
	group.Outpaced = nil
	slow := l.best(g, member, state)
	group.Outpaced = outpaced
	if best == none {
		return slow
	}
	crowd, _ := l.crowd(g, best, member)
	if least, _ := l.crowd(g, slow, member); least < crowd {
		return slow
	}
	return best
}

// replaceLosers gives the place of each member that cannot catch up to another node, if one fits as well.
func (l *layout) replaceLosers() {
	for g := range l.groups {
		for _, from := range l.groups[g].Losing {
			if !slices.Contains(l.groups[g].Members, from) {
				continue
			}
			if to := l.best(g, from, Open); to != none && l.fitsAsWell(g, from, to) {
				l.move(g, from, l.familiarWithRoom(g, from, to))
			}
		}
	}
}
