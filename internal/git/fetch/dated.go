package fetch

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// This file finds the boundary for deepen-since and deepen-not. It takes commits in the order of a graph.Walk, but may
// pass all of a history. So it keeps only a mark of each, and reads the commit again where it needs the parents.

// slopCommits is how many more commits Git reads in case their dates are wrong.
const slopCommits = 5

// outside finds the history that excluded does not reach and that is no older than since.
func outside(source git.Source, wanted, excluded []git.ID, since int64, budget Budget) (boundary, error) {
	// Given both, Git excludes what a commit that is too old reaches, whatever the dates there. A date alone only ends the walk.
	if len(excluded) == 0 {
		source = youngerThan{source, since}
	}
	w := datedWalk{source: source, since: since, marks: map[git.ID]mark{}}
	for i, id := range slices.Concat(wanted, excluded) {
		if err := w.add(id, i >= len(wanted)); err != nil {
			return boundary{}, err
		}
	}
	ends, err := w.run(len(w.marks) + budget.commits())
	if err == nil {
		err = w.markBehind(slices.Concat(excluded, ends))
	}
	if err != nil {
		return boundary{}, err
	}
	return w.boundaryOf(wanted)
}

type datedWalk struct {
	source git.Source
	since  int64
	marks  map[git.ID]mark
	queue  datedQueue
	// shown counts the queued commits that are not hidden, and arrivals all that were ever queued.
	shown, arrivals int
	work            pack.Work
}

func (w *datedWalk) read(id git.ID) (git.CommitHeader, error) {
	w.work.Add(0)
	return git.ReadCommit(w.source, id)
}

// add queues a commit that is new, or newly hidden.
func (w *datedWalk) add(id git.ID, hide bool) error {
	was := w.marks[id]
	if was&hidden != 0 || was != 0 && !hide {
		return nil
	}
	now := was | met | queued
	if hide {
		now |= hidden
	} else {
		w.shown++
	}
	if was&queued != 0 {
		w.marks[id] = now
		w.shown--
		return nil
	}
	commit, err := w.read(id)
	if err != nil {
		return err
	}
	if commit.Time() < w.since {
		now |= tooOld
	}
	w.marks[id] = now
	w.arrivals++
	heap.Push(&w.queue, dated{id, commit.Time(), w.arrivals, slices.Collect(commit.Parents())})
	return nil
}

// run returns the commits at which the wanted history has become too old.
// An excluded commit may lead to any that is not newer, so it goes on until those left are older than all that it has shown.
func (w *datedWalk) run(maxCommits int) (ends []git.ID, _ error) {
	for oldest, spare := int64(math.MaxInt64), slopCommits; len(w.queue) > 0 && spare > 0; {
		next := heap.Pop(&w.queue).(dated)
		if w.marks[next.id]&(hidden|tooOld) == tooOld {
			ends = append(ends, next.id)
			w.marks[next.id] |= hidden
			w.shown--
		}
		w.marks[next.id] &^= queued
		isHidden := w.marks[next.id]&hidden != 0
		if spare--; w.shown > 0 || next.time >= oldest {
			spare = slopCommits
		}
		if !isHidden {
			oldest = min(oldest, next.time)
			w.shown--
		}
		if len(w.marks) > maxCommits {
			return nil, git.ErrLarge
		}
		for _, parent := range next.parents {
			if err := w.add(parent, isHidden); err != nil {
				return nil, err
			}
		}
	}
	return ends, nil
}

// markBehind marks some commits, and what they reach among those that the walk has met. One that ends early has not hidden all of those.
func (w *datedWalk) markBehind(queue []git.ID) error {
	for ; len(queue) > 0; queue = queue[1:] {
		if id := queue[0]; w.marks[id]&(met|behindExcluded) == met {
			commit, err := w.read(id)
			if err != nil {
				return err
			}
			w.marks[id] |= behindExcluded
			queue = slices.AppendSeq(queue, commit.Parents())
		}
	}
	return nil
}

func (w *datedWalk) boundaryOf(wanted []git.ID) (boundary, error) {
	leftOut := func(id git.ID) bool { return w.marks[id]&(behindExcluded|tooOld) != 0 }
	b, queue := boundary{marks: w.marks}, slices.DeleteFunc(slices.Clone(wanted), leftOut)
	if len(queue) == 0 {
		return boundary{}, refusal("no commits selected for shallow requests")
	}
	for ; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if b.marks[id]&taken != 0 || leftOut(id) {
			continue
		}
		commit, err := w.read(id)
		if err != nil {
			return boundary{}, err
		}
		parents := slices.Collect(commit.Parents())
		queue = append(queue, parents...)
		if b.marks[id] |= taken; slices.ContainsFunc(parents, leftOut) {
			b.last = append(b.last, id)
		} else {
			b.marks[id] |= inner
		}
	}
	return b, nil
}

type dated struct {
	id      git.ID
	time    int64
	arrival int
	parents []git.ID
}

// datedQueue is a heap, the newest first and then in order of arrival.
type datedQueue []dated

func (q datedQueue) Len() int      { return len(q) }
func (q datedQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *datedQueue) Push(one any) { *q = append(*q, one.(dated)) }

func (q datedQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[j].time, q[i].time), cmp.Compare(q[i].arrival, q[j].arrival)) < 0
}

func (q *datedQueue) Pop() (last any) {
	*q, last = (*q)[:len(*q)-1], (*q)[len(*q)-1]
	return last
}
