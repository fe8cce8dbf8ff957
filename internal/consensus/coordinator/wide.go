package coordinator

import (
	"maps"
	"slices"
	"strings"

	"quorate/internal/protocol"
)

// A push of many references waits for the same pushes as any other would, and they for it. But making a queue for each name would hold
// up the coordinator. So it has tickets only in the queues that other pushes need, and is put at the head of those that are made later.
// Two such pushes would not find each other that way, so all of them share one more queue.

const (
	// maxQueuedRefs is the most references that a push queues on one by one.
	maxQueuedRefs = 1024
	// wideQueue is the name of no reference.
	wideQueue = "many references"
)

func (p *push) isWide() bool { return len(p.Updates) > maxQueuedRefs }

type widePush struct {
	*push
	// sorted has the names of its references, once another push has needed a queue.
	sorted []string
	// entered has its tickets in the queues of others.
	entered []*ticket
}

func (t *turns) joinWide(p *push) {
	w := &widePush{push: p}
	for _, name := range slices.Sorted(maps.Keys(t.queues)) {
		t.enterIfNeeded(w, t.queues[name])
	}
	t.queueFor(p, append(protocol.NeedsBesideRefs(p.Push), protocol.Need{Name: wideQueue}))
	t.wide = append(t.wide, w)
}

// enterIfNeeded gives w a ticket if the queue is that of one of its references, or of a folder that has one.
func (t *turns) enterIfNeeded(w *widePush, q *queue) {
	if q.name == "" {
		return
	}
	if w.sorted == nil {
		w.sorted = make([]string, len(w.Updates))
		for i, u := range w.Updates {
			w.sorted[i] = u.Ref
		}
		slices.Sort(w.sorted)
	}
	_, named := slices.BinarySearch(w.sorted, q.name)
	i, _ := slices.BinarySearch(w.sorted, q.name+"/")
	if named || i < len(w.sorted) && strings.HasPrefix(w.sorted[i], q.name+"/") {
		k := &ticket{push: w.push, queue: q, shared: !named}
		w.entered = append(w.entered, k)
		t.enter(k)
	}
}

func (t *turns) leaveWide(p *push) {
	if i := slices.IndexFunc(t.wide, func(w *widePush) bool { return w.push == p }); i >= 0 {
		for _, k := range t.wide[i].entered {
			t.giveUp(k)
		}
		t.wide = slices.Delete(t.wide, i, i+1)
	}
}
