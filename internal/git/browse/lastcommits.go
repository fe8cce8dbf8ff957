package browse

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// maxFilteredEntries is the most entries for which a commit's filter is asked one by one.
// With more, it would nearly always say that one may have changed.
const maxFilteredEntries = 128

// lastCommits returns, for each entry of the folder at a path, the commit that git log -1 shows for it.
func (r *reader) lastCommits(rev object, p path, tree git.ID) ([]git.ID, error) {
	start, err := r.commits(rev)
	if err != nil {
		return nil, err
	}
	key := folderAt{rev.id, string(p.bytes())}
	if last, found := r.repo.Cache.lastCommits.Get(key); found {
		return last, nil
	}
	data, err := r.keep(tree, git.Tree)
	if err != nil {
		return nil, err
	}
	t := &tracer{r: r, h: r.history(), folder: r.follow(p), key: key.path, queue: r.history().ByGeneration(), waiting: map[graph.Commit][]int{}}
	var all []int
	for c := r.Format().Entries(data); c.Exists(); c.Next() {
		if err := r.hold(itemBytes); err != nil {
			return nil, err
		}
		all = append(all, len(t.entries))
		t.entries = append(t.entries, traced{c.Entry, graph.NewPath(append(slices.Clip(p), c.Name()).bytes())})
	}
	t.last = make([]git.ID, len(all))
	t.pass(start[0], all)
	for t.queue.Len() > 0 {
		if err := cmp.Or(r.step(), t.step(t.queue.Pop())); err != nil {
			return nil, err
		}
	}
	r.drop(len(data) + itemBytes*len(all))
	r.repo.Cache.lastCommits.Add(key, t.last)
	return t.last, nil
}

// tracer follows all entries of a folder back at once. As in a path's log, an entry passes to the
// first parent that has it unchanged. If none has, the commit is the last to have changed it.
type tracer struct {
	r       *reader
	h       *index
	folder  *follower
	key     string
	entries []traced
	last    []git.ID
	queue   *graph.Queue
	// waiting has the numbers of the entries that have come as far as each queued commit.
	waiting map[graph.Commit][]int
	parents []graph.Commit
}

type traced struct {
	git.Entry
	path graph.Path
}

func (t *tracer) pass(to graph.Commit, entries []int) {
	if len(entries) == 0 {
		return
	}
	if !t.queue.Push(to) {
		entries = append(t.waiting[to], entries...)
		slices.Sort(entries)
	}
	t.waiting[to] = entries
}

func (t *tracer) step(c graph.Commit) error {
	entries, id := t.waiting[c], t.h.ID(c)
	delete(t.waiting, c)
	if known, found := t.r.repo.Cache.lastCommits.Peek(folderAt{id, t.key}); found {
		return t.match(c, entries, func(entry, place int, _ bool) { t.last[entry] = known[place] })
	}
	t.parents = t.h.AppendParents(t.parents[:0], c)
	if len(t.parents) > 0 && !t.mayChange(c, entries) {
		t.pass(t.parents[0], entries)
		return nil
	}
	for i := 0; i < len(t.parents) && len(entries) > 0; i++ {
		var kept, changed []int
		err := t.match(t.parents[i], entries, func(entry, _ int, same bool) {
			if same {
				kept = append(kept, entry)
			} else {
				changed = append(changed, entry)
			}
		})
		if err != nil {
			return err
		}
		t.pass(t.parents[i], kept)
		entries = changed
	}
	for _, entry := range entries {
		t.last[entry] = id
	}
	return nil
}

func (t *tracer) mayChange(c graph.Commit, entries []int) bool {
	return t.folder.mayChange(c) && (len(entries) > maxFilteredEntries ||
		slices.ContainsFunc(entries, func(entry int) bool { return t.h.MayChange(c, t.entries[entry].path) }))
}

// match tells each whether a commit's folder has an entry unchanged, and if so at which place.
func (t *tracer) match(c graph.Commit, entries []int, each func(entry, place int, same bool)) error {
	v, err := t.folder.in(c)
	if err != nil {
		return err
	}
	data, err := t.r.keep(v.tree(), git.Tree)
	defer t.r.drop(len(data))
	if err != nil {
		return err
	}
	cursor, place := t.r.Format().Entries(data), 0
	for _, entry := range entries {
		sought := t.entries[entry].Entry
		for ; cursor.Exists() && cursor.Compare(sought) < 0; place++ {
			cursor.Next()
		}
		each(entry, place, cursor.Exists() && bytes.Equal(cursor.Name(), sought.Name()) && versionOf(cursor.Entry) == versionOf(sought))
	}
	return nil
}
