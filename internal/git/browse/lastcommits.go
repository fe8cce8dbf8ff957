package browse

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
)

// lastCommits returns, for the entries from start to end of the folder at a path, the commit that git log -1 shows for each.
// A folder of thousands has an entry that no commit has touched for years, so the other pages are not traced.
func (r *reader) lastCommits(rev object, p path, tree git.ID, start, end int) ([]git.ID, error) {
	tip, err := r.commits(rev)
	if err != nil {
		return nil, err
	}
	key := folderAt{rev.id, string(p.bytes())}
	known, _ := r.repo.Cache.lastCommits.Get(key)
	if end <= len(known) && !slices.ContainsFunc(known[start:end], git.ID.IsZero) {
		return known[start:end], nil
	}
	data, err := r.keep(tree, git.Tree)
	if err != nil {
		return nil, err
	}
	t := &tracer{r: r, h: r.history(), folder: r.follow(p), key: key.path, queue: r.history().ByGeneration(), waiting: map[graph.Commit][]*traced{}}
	last := append(slices.Clone(known), make([]git.ID, max(end-len(known), 0))...)
	var entries []*traced
	for c, place := r.Format().Entries(data), 0; place < end; place++ {
		if place >= start {
			entries = append(entries, &traced{c.Entry, graph.NewPath(append(slices.Clip(p), c.Name()).bytes()), &last[place]})
		}
		c.Next()
	}
	t.pass(tip[0], entries)
	for t.queue.Len() > 0 {
		if err := cmp.Or(r.step(), t.step(t.queue.Pop())); err != nil {
			return nil, err
		}
	}
	r.drop(len(data))
	r.repo.Cache.lastCommits.Add(key, last)
	return last[start:end], nil
}

// tracer follows some entries of a folder back at once. As in a path's log, an entry passes to the
// first parent that has it unchanged. If none has, the commit is the last to have changed it.
type tracer struct {
	r      *reader
	h      *index
	folder *follower
	key    string
	queue  *graph.Queue
	// waiting has the entries that have come as far as each queued commit, in the folder's order.
	waiting map[graph.Commit][]*traced
	parents []graph.Commit
}

type traced struct {
	git.Entry
	path graph.Path
	last *git.ID
}

func (t *tracer) pass(to graph.Commit, entries []*traced) {
	if len(entries) == 0 {
		return
	}
	if !t.queue.Push(to) {
		entries = append(t.waiting[to], entries...)
		slices.SortFunc(entries, func(a, b *traced) int { return a.Compare(b.Entry) })
	}
	t.waiting[to] = entries
}

func (t *tracer) step(c graph.Commit) error {
	entries, id := t.waiting[c], t.h.ID(c)
	delete(t.waiting, c)
	if known, found := t.r.repo.Cache.lastCommits.Peek(folderAt{id, t.key}); found {
		if err := t.match(c, entries, func(entry *traced, place int) {
			if place < len(known) {
				*entry.last = known[place]
			}
		}); err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(entry *traced) bool { return !entry.last.IsZero() })
	}
	t.parents = t.h.AppendParents(t.parents[:0], c)
	for i := 0; i < len(t.parents) && len(entries) > 0; i++ {
		changed, err := t.changed(c, i, entries)
		if err != nil {
			return err
		}
		t.pass(t.parents[i], without(entries, changed))
		entries = changed
	}
	for _, entry := range entries {
		*entry.last = id
	}
	return nil
}

// changed returns the entries that one of a commit's parents does not have unchanged. It reads no tree if the commit's filter rules them all out.
func (t *tracer) changed(c graph.Commit, parent int, entries []*traced) ([]*traced, error) {
	if parent == 0 && !t.folder.mayChange(c) {
		return nil, nil
	}
	var doubted, same []*traced
	for _, entry := range entries {
		if parent > 0 || t.h.MayChange(c, entry.path) {
			doubted = append(doubted, entry)
		}
	}
	err := t.match(t.parents[parent], doubted, func(entry *traced, _ int) { same = append(same, entry) })
	return without(doubted, same), err
}

// without takes from entries some of them, which are in the same order.
func without(entries, some []*traced) []*traced {
	if len(some) == 0 {
		return entries
	}
	return slices.DeleteFunc(entries, func(entry *traced) bool {
		isNext := len(some) > 0 && some[0] == entry
		if isNext {
			some = some[1:]
		}
		return isNext
	})
}

// match calls each for the entries that a commit's folder has unchanged, with their places there.
func (t *tracer) match(c graph.Commit, entries []*traced, each func(entry *traced, place int)) error {
	if len(entries) == 0 {
		return nil
	}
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
	for _, sought := range entries {
		for ; cursor.Exists() && cursor.Compare(sought.Entry) < 0; place++ {
			cursor.Next()
		}
		if cursor.Exists() && bytes.Equal(cursor.Name(), sought.Name()) && versionOf(cursor.Entry) == versionOf(sought.Entry) {
			each(sought, place)
		}
	}
	return nil
}
