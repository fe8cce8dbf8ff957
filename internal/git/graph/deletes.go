package graph

// Replicas vote on these losses too, so a change to them needs a new protocol.RulesVersion.

import (
	"cmp"

	"quorate/internal/git"
)

// maxLaggingMoves is how many lagging moves one attempt looks for. Each takes maxUnindexedReads to find.
const maxLaggingMoves = 64

// top is the newest commits of a deleted branch, as a walk by date meets them.
type top struct {
	// named are those of them that are dated up to now, and below the commits that reach all the rest of the history.
	named, below []git.ID
}

func readTop(source git.Source, m Move, now int64) (t top, err error) {
	w := NewWalk(source)
	err = w.Add(m.From, false)
	for steps := min(nearCommits, m.Past+m.Future); err == nil && !w.Done() && len(t.named) < m.Past && steps > 0; steps-- {
		if next := w.Next(); next.time <= now {
			t.named = append(t.named, next.ID)
		}
		err = w.Step()
	}
	for _, node := range w.queue {
		t.below = append(t.below, node.ID)
	}
	return t, err
}

// readDeleted adds the histories of some moves to o, and returns their tops.
// It goes on past a move that has to wait, so that one wait serves the others too.
func (r Repo) readDeleted(o *outline, moves []Move, which []int) (tops []top, err error) {
	tops = make([]top, len(which))
	var waits []error
	for k, i := range which {
		var wait error
		lagging := func() error {
			if r.Lagging != nil {
				wait = r.Lagging(i)
			}
			return wait
		}
		if tops[k], err = readTop(r.Source, moves[i], o.now); err != nil {
			return nil, err
		}
		if err := o.extend(append([]git.ID{moves[i].From}, tops[k].below...), lagging); wait != nil {
			waits = append(waits, wait)
		} else if err != nil {
			return nil, err
		}
		if len(waits) == maxLaggingMoves {
			break
		}
	}
	return tops, cmp.Or(waits...)
}

// lossesOfDeletes sets the losses of some moves that are deletes. Each names its top, covers the other dates
// up to now by the greatest of them, and accounts for the commits from the future as a forced push does.
//
// It must not ask where a branch left the default one: the push does not queue on that, so replicas may vote with different values of it.
func (r Repo) lossesOfDeletes(moves []Move, which []int, now int64, losses []*Loss) error {
	o, order, ceilings := newOutline(r, now), newTable[int32](), newTable[placedCeiling]()
	defer o.free()
	defer order.Reset()
	defer ceilings.Reset()
	tops, err := r.readDeleted(o, moves, which)
	if err != nil {
		return err
	}
	if err := o.childrenFirst(&order); err != nil {
		return err
	}
	if err := o.ceilings(&order, &ceilings); err != nil {
		return err
	}
	if err := o.inPasses(&order, now, moves, which, losses, (*pass).collectFuture); err != nil {
		return err
	}
	for k, i := range which {
		losses[i].Listed = append(losses[i].Listed, tops[k].named...)
		for _, id := range tops[k].below {
			losses[i].doubt(ceilings.At(int(o.find(id))).date)
		}
	}
	return nil
}
