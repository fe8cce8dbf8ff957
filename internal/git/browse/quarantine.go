package browse

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
)

// quarantine answers with the objects that a held push adds, and the old commits that they or its new values name.
// A mirror that has those commits, with all that they reach, then has everything that the push reaches.
func (r *reader) quarantine() error {
	if r.repo.Push == nil {
		return invalid("only the token of a pre-receive webhook has a push to read")
	}
	a, h, counted := &additions{reader: r, seen: map[git.ID]bool{}}, r.history(), 0
	count := func(git.ID) error {
		more := len(a.seen) - counted
		counted += more
		return r.hold(more * excerptItemBytes)
	}
	var named graph.Set
	a.compared, a.take = count, func(o object, _ path) error {
		if o.kind == git.Commit {
			c, err := r.number(o.id)
			if err != nil {
				return err
			}
			for _, parent := range h.AppendParents(nil, c) {
				named.Add(parent)
			}
		}
		return count(o.id)
	}
	if err := a.addReplaced(); err != nil {
		return err
	}
	for _, id := range r.repo.Pushed {
		if err := a.tip(id); err != nil {
			return err
		}
		if c, found, err := r.commitOf(id); err != nil {
			return err
		} else if found {
			named.Add(c)
		}
	}
	var needs []git.ID
	for c := range named.All() {
		if !a.seen[h.ID(c)] {
			needs = append(needs, h.ID(c))
		}
	}
	r.ReadsRepo, r.Body = true, func(_ context.Context, w io.Writer) error {
		out := bufio.NewWriter(w)
		fmt.Fprintf(out, "format %s\nadded %d\n", r.Format(), len(a.seen))
		for _, id := range needs {
			fmt.Fprintf(out, "needs %s\n", id)
		}
		fmt.Fprintln(out)
		ids := slices.SortedFunc(maps.Keys(a.seen), git.ID.Compare)
		if _, err := pack.Assemble(out, r.repo.Source, pack.Selection{IDs: ids, Offsets: true}); err != nil {
			return err
		}
		return out.Flush()
	}
	return nil
}
