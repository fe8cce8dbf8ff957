package browse

import (
	"cmp"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol/pb"
)

// maxRemembered bounds what a follower remembers about each folder on its path.
const maxRemembered = 1 << 12

func (r *reader) log(revs []object, p path, page page, q *pb.Browse_Log) error {
	starts, err := r.commits(revs...)
	if err != nil {
		return err
	}
	h := r.history()
	w := &logWalk{h: h, path: r.follow(p), firstParent: q.FirstParent}
	if len(starts) > 1 {
		w.only, err = h.Only(starts[0], starts[1:], r.maxSteps())
		if err != nil {
			return err
		}
	}
	w.start(starts[0], starts[1:])
	for passed, size := 0, 0; w.wanted > 0; {
		c, shown, err := w.next()
		err = cmp.Or(err, r.step())
		switch {
		case err != nil:
			return err
		case r.small && size > smallBytes:
			return git.ErrLarge
		case !shown:
			continue
		case len(r.Objects) == page.limit || size >= MaxPageBytes:
			r.MoreAfter = uint32(passed)
			return nil
		case passed >= page.skip:
			commit, err := r.readListed(h.ID(c), MaxCommitBytes)
			if err != nil {
				return err
			}
			r.Objects, size = append(r.Objects, commit), size+commit.SizeVT()
		}
		passed++
	}
	return nil
}

// logWalk visits commits as git log does, with its default simplification of a path's history.
type logWalk struct {
	h           *index
	path        *follower
	firstParent bool
	queue       *graph.Queue
	// wanted counts the queued commits that are in the range.
	wanted  int
	parents []graph.Commit

	// bottoms are the commits whose history is left out. If there are any, only holds what remains.
	bottoms []graph.Commit
	only    graph.Set
	// Which side of a merge Git follows depends on what its walk has so far found to be below
	// the bottoms. Below holds that, which spreads through the commits that Git would have parsed.
	below, parsed graph.Set
}

func (w *logWalk) start(tip graph.Commit, bottoms []graph.Commit) {
	w.queue, w.bottoms = w.h.ByDate(), bottoms
	w.push(tip)
	w.push(bottoms...)
	for _, c := range bottoms {
		w.markBelow(c)
	}
}

func (w *logWalk) inRange(c graph.Commit) bool { return len(w.bottoms) == 0 || w.only.Has(c) }

func (w *logWalk) parse(c graph.Commit) {
	if len(w.bottoms) > 0 {
		w.parsed.Add(c)
	}
}

func (w *logWalk) push(commits ...graph.Commit) {
	for _, c := range commits {
		w.parse(c)
		if w.queue.Push(c) && w.inRange(c) {
			w.wanted++
		}
	}
}

// markBelow marks a parsed commit and its parents.
func (w *logWalk) markBelow(c graph.Commit) {
	w.below.Add(c)
	for stack := w.h.AppendParents(nil, c); len(stack) > 0; {
		c, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if w.below.Add(c) && w.parsed.Has(c) {
			stack = w.h.AppendParents(stack, c)
		}
	}
}

// next takes a commit off the queue, and reports whether the log shows it.
func (w *logWalk) next() (c graph.Commit, shown bool, err error) {
	c = w.queue.Pop()
	w.parents = w.h.AppendParents(w.parents[:0], c)
	if w.below.Has(c) {
		for _, parent := range w.parents {
			w.push(parent)
			w.markBelow(parent)
		}
		return c, false, nil
	}
	if w.inRange(c) {
		w.wanted--
	}
	ignored := false
	if w.firstParent && len(w.parents) > 1 {
		// Git ignores a change against an irrelevant parent if another is relevant. It counts the second before it stops at the first.
		ignored = !w.relevant(w.parents[0]) && w.relevant(w.parents[1]) && len(w.path.names) > 0
		w.parents = w.parents[:1]
	}
	shown, err = w.simplify(c)
	w.push(w.parents...)
	return c, shown && !ignored && w.inRange(c), err
}

// relevant is Git's relevant_commit.
func (w *logWalk) relevant(c graph.Commit) bool {
	return !w.below.Has(c) || slices.Contains(w.bottoms, c)
}

// simplify reports whether a commit changes the path. If one parent explains it, that alone is kept.
func (w *logWalk) simplify(c graph.Commit) (changes bool, err error) {
	switch {
	case len(w.path.names) == 0:
		return true, nil
	case len(w.parents) == 0:
		v, err := w.path.in(c)
		return v.exists(), err
	}
	for i, parent := range w.parents {
		w.parse(parent)
		same, err := w.path.same(c, parent, i == 0)
		if err != nil {
			return false, err
		}
		if same && w.relevant(parent) {
			w.parents = w.parents[i : i+1]
			return false, nil
		}
		changes = changes || !same
	}
	return changes, nil
}

// follower finds what one path is in many commits.
type follower struct {
	r     *reader
	names path
	// prefixes has the path and the folders on the way to it. A filter holds them all, so each is one more test.
	prefixes []graph.Path
	// known has, for each depth, what the rest of the path is in the trees that were read there.
	known []map[git.ID]version
}

func (r *reader) follow(p path) *follower {
	f := &follower{r: r, names: p}
	for i := range p {
		f.prefixes = append(f.prefixes, graph.NewPath(p[:len(p)-i].bytes()))
		f.known = append(f.known, map[git.ID]version{})
	}
	return f
}

func (f *follower) mayChange(c graph.Commit) bool {
	for _, prefix := range f.prefixes {
		if !f.r.index.MayChange(c, prefix) {
			return false
		}
	}
	return true
}

// same reports whether a commit has the path as one of its parents has it.
func (f *follower) same(c, parent graph.Commit, first bool) (bool, error) {
	if first && !f.mayChange(c) {
		return true, nil
	}
	after, err := f.in(c)
	if err != nil {
		return false, err
	}
	before, err := f.in(parent)
	return before == after, err
}

func (f *follower) in(c graph.Commit) (version, error) { return f.below(folder(f.r.index.Tree(c)), 0) }

func (f *follower) below(at version, depth int) (version, error) {
	if depth == len(f.names) {
		return at, nil
	}
	if v, found := f.known[depth][at.tree()]; found {
		return v, nil
	}
	v, err := f.r.child(at, f.names[depth])
	if err == nil {
		v, err = f.below(v, depth+1)
	}
	if len(f.known[depth]) == maxRemembered/len(f.names) {
		clear(f.known[depth])
	}
	f.known[depth][at.tree()] = v
	return v, err
}
