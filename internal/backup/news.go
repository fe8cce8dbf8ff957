package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// recentCommits is how far behind each moved reference a new branch may start, and still cost only what is new.
const recentCommits = "100"

// withNews calls use with a repository that has what is new at the source, and the source's references.
// So that the source sends only that, the repository starts with the cluster's last few commits
// of the references that moved, without their files.
func (o origin) withNews(ctx context.Context, copied remote, present refs, listed contents, use func(local, contents) error) error {
	known, moved, refspecs := refs{}, []string{}, []byte{}
	for _, u := range append(present.changes(listed.refs), update{ref: listed.head, old: present[listed.head]}) {
		if u.old != "" {
			known["refs/quorate/known/"+u.old] = u.old
		}
		if u.new != "" {
			moved, refspecs = append(moved, u.ref), fmt.Appendf(refspecs, "+%s:%[1]s\n", u.ref)
		}
	}
	return withScratch(copied.format, listed.head, func(scratch local) error {
		scratch.partial = true
		goal := contents{format: copied.format, head: listed.head, refs: maps.Clone(listed.refs)}
		if len(moved) == 0 {
			return use(scratch, goal)
		}
		err := scratch.seed(ctx, copied, known.ids(""), "deepen "+recentCommits, "filter blob:none")
		err = cmp.Or(err, scratch.setRefs(known))
		if err != nil {
			return err
		}
		if err := o.fetchThin(ctx, scratch, copied, refspecs); err != nil {
			return err
		}
		listing, err := scratch.Output(ctx, nil, "show-ref")
		if err != nil {
			return err
		}
		fetched := parseRefs(listing)
		for _, ref := range moved {
			// Git skips a shallow source's references, and succeeds.
			if fetched[ref] == "" {
				return fmt.Errorf("the source did not send %s", ref)
			}
			goal.refs[ref] = fetched[ref]
		}
		return use(scratch, goal)
	})
}

// seed gives a scratch repository objects of the cluster's.
func (l local) seed(ctx context.Context, from remote, wants []string, arguments ...string) error {
	if len(wants) == 0 {
		return nil
	}
	spooled, err := newSpool(math.MaxInt64)
	if err != nil {
		return err
	}
	defer spooled.file.Close()
	shallow, err := from.fetchWith(ctx, wants, nil, arguments, spooled)
	if err == nil && len(shallow) > 0 {
		err = os.WriteFile(filepath.Join(l.Dir, "shallow"), revisions(shallow, nil), 0o600)
	}
	if err != nil {
		return err
	}
	return l.takeIn(ctx, io.NewSectionReader(spooled.file, 0, spooled.size))
}

// fetchThin fetches into a repository that lacks the files on which the source bases its deltas.
// Git cannot be told to ask for no such deltas. So if it fails, the bases that its pack names are taken from the cluster, and it runs again.
// Git's own way, a promisor remote, recurses without end in version 2.39 if the source is shallow.
func (o origin) fetchThin(ctx context.Context, into local, copied remote, refspecs []byte) error {
	args := []string{"--git-dir", into.Dir, "-c", "fetch.unpackLimit=1", "fetch", "--quiet", "--no-tags", "--stdin", "--", o.url}
	traced, received := o, filepath.Join(into.Dir, "received.pack")
	traced.env = append(slices.Clip(o.env), "GIT_TRACE_PACKFILE="+received)
	_, failure := traced.git(ctx, refspecs, args...)
	if failure == nil {
		return nil
	}
	bases, err := deltaBases(received, copied.format)
	if err != nil || len(bases) == 0 {
		return failure
	}
	held, err := into.holds(ctx, bases)
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(bases, func(id string) bool {
		_, found := slices.BinarySearch(held, id)
		return found
	})
	if err := into.seed(ctx, copied, lacking); err != nil {
		return err
	}
	_, err = o.git(ctx, refspecs, args...)
	return err
}

// deltaBases returns the ids by which the deltas in a pack's file name their bases.
func deltaBases(path string, format git.Format) (bases []string, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	count, err := pack.ParseHeader(data, format)
	if err != nil {
		return nil, err
	}
	for offset := pack.HeaderBytes; count > 0; count-- {
		entry, err := pack.ParseEntry(data, offset, format)
		if err != nil {
			return nil, err
		}
		length, err := pack.InflateTo(io.Discard, entry.Size, data[entry.Start:])
		if err != nil {
			return nil, err
		}
		if !entry.BaseID.IsZero() {
			bases = append(bases, entry.BaseID.String())
		}
		offset = entry.Start + length
	}
	return slices.Compact(slices.Sorted(slices.Values(bases))), nil
}
