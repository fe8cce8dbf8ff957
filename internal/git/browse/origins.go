package browse

import (
	"cmp"
	"errors"
	"slices"

	"quorate/internal/git/graph"
	"quorate/internal/git/stock"
)

// Git looks for a blamed file's former name wherever a parent lacks its path, and a wrong size misleads it there.
// It does not say where that was, as it names only the commits at which lines end up. So the file's history is walked again here.

// maxFollowedRenames bounds the further runs of Git for one blame. Beyond it all the packs are checked instead.
const maxFollowedRenames = 32

// originWalk visits at least the commits and paths that a blame has passed through.
type originWalk struct {
	r     *reader
	queue *graph.Queue
	// paths has the file's names in each queued commit.
	paths     map[graph.Commit][]*follower
	followers map[string]*follower
	// floor is the lowest generation at which a line has ended up.
	floor   graph.Generation
	renames int
}

// checkOrigins has unlessMisled check the files among which a blame may have looked for a rename.
func (r *reader) checkOrigins(rev object, p path, runs []run) error {
	tip, err := r.number(rev.id)
	if err != nil {
		return err
	}
	h := r.history()
	w := &originWalk{r: r, queue: h.ByGeneration(), paths: map[graph.Commit][]*follower{}, followers: map[string]*follower{}, floor: h.Generation(tip)}
	for _, run := range runs {
		c, err := r.number(run.commit)
		if err != nil {
			return err
		}
		w.floor = min(w.floor, h.Generation(c))
	}
	for w.push(tip, w.follow(p)); w.queue.Len() > 0 && err == nil; {
		c := w.queue.Pop()
		for _, f := range w.paths[c] {
			err = cmp.Or(err, r.step(), w.visit(c, f))
		}
		delete(w.paths, c)
	}
	if _, beyondLimits := errors.AsType[*failure](err); beyondLimits || errors.Is(err, stock.ErrOverLimit) {
		r.sized.all = true
		return nil
	}
	return err
}

func (w *originWalk) follow(p path) *follower {
	name := string(p.bytes())
	if w.followers[name] == nil {
		w.followers[name] = w.r.follow(p)
	}
	return w.followers[name]
}

func (w *originWalk) push(c graph.Commit, f *follower) {
	if w.r.index.Generation(c) >= w.floor && !slices.Contains(w.paths[c], f) {
		w.paths[c] = append(w.paths[c], f)
		w.queue.Push(c)
	}
}

// visit goes on to the first parent that has the file unchanged, as Git does, or else to all.
func (w *originWalk) visit(c graph.Commit, f *follower) error {
	h := w.r.index
	parents := h.AppendParents(nil, c)
	if len(parents) > 0 && !f.mayChange(c) {
		w.push(parents[0], f)
		return nil
	}
	now, err := f.in(c)
	if err != nil {
		return err
	}
	var having, lacking []graph.Commit
	for _, parent := range parents {
		switch was, err := f.in(parent); {
		case err != nil:
			return err
		case was.kind != now.kind || was.isFile() != now.isFile():
			lacking = append(lacking, parent)
		case was.id == now.id:
			w.push(parent, f)
			return nil
		default:
			having = append(having, parent)
		}
	}
	for _, parent := range having {
		w.push(parent, f)
	}
	mayBeRenamed := false
	for _, parent := range lacking {
		err := (&changeWalk{r: w.r, each: func(_ []byte, was, left version) error {
			if !left.exists() {
				mayBeRenamed = true
				w.r.sized.addFiles(was, now)
			}
			return nil
		}}).visit(h.Tree(parent), h.Tree(c), nil)
		if err != nil {
			return err
		}
	}
	if !mayBeRenamed || h.Generation(c) == w.floor {
		return nil
	}
	return w.followRename(c, f)
}

// followRename learns the former names from a blame that ends at the commit's parents.
func (w *originWalk) followRename(c graph.Commit, f *follower) error {
	if w.renames++; w.renames > maxFollowedRenames {
		return overLimit("the file was renamed more than %d times", maxFollowedRenames)
	}
	defer func(held int) { w.r.drop(w.r.held - held) }(w.r.held)
	runs, err := w.r.runBlame(f.names, w.r.index.ID(c).String()+"^!")
	if err != nil {
		return err
	}
	for _, run := range runs {
		parent, err := w.r.number(run.commit)
		former, pathErr := splitPath(run.OriginalPath)
		if err := cmp.Or(err, pathErr); err != nil {
			return err
		}
		if parent != c {
			w.push(parent, w.follow(former))
		}
	}
	return nil
}
