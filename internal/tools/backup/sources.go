package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// finder looks for the repositories in a folder. It follows links, as Git's servers do.
type finder struct {
	prefix, dir string
	found       map[string]string
	// unread are the places that may have a repository, and cannot be imported.
	unread []Failure
}

// findRepos names each repository under dir by its path there, without .git.
func (t *Transfer) findRepos(ctx context.Context, prefix, dir string) (found map[string]string, unread []Failure, _ error) {
	f := finder{prefix: prefix, dir: dir, found: map[string]string{}}
	if err := f.visit(".", nil); err != nil {
		return nil, nil, err
	}
	if len(f.found)+len(f.unread) == 0 {
		return nil, nil, fmt.Errorf("there is no repository in %s", dir)
	}
	return f.found, f.unread, t.dropSecondNames(ctx, f)
}

// dropSecondNames leaves each repository one name, as two copies would drift apart with the first push.
func (t *Transfer) dropSecondNames(ctx context.Context, f finder) error {
	var direct, linked, invalid []string
	for _, name := range slices.Sorted(maps.Keys(f.found)) {
		switch {
		case protocol.ValidRepoName(name) != nil:
			invalid = append(invalid, name)
		case f.isLinked(f.found[name]):
			linked = append(linked, name)
		default:
			direct = append(direct, name)
		}
	}
	names := map[string][]string{}
	for _, name := range slices.Concat(direct, linked, invalid) {
		place := resolved(gitDir(f.found[name]))
		names[place] = append(names[place], name)
	}
	for _, place := range slices.Sorted(maps.Keys(names)) {
		if len(names[place]) > 1 {
			if err := t.chooseName(ctx, f, names[place]); err != nil {
				return err
			}
		}
	}
	return nil
}

// chooseName keeps those of one repository's names that the cluster has already, so that none falls behind, or else the first.
func (t *Transfer) chooseName(ctx context.Context, f finder, names []string) error {
	var had, others []string
	for _, name := range names {
		if protocol.ValidRepoName(name) != nil {
			others = append(others, name)
			continue
		}
		err := retry(ctx, func() error {
			_, err := t.Client.Describe(ctx, name, types.DescribeRepoParams{})
			return err
		})
		switch {
		case err == nil:
			had = append(had, name)
		case absent(err):
			others = append(others, name)
		case transient(err):
			return err
		} // Its import names any other fault.
	}
	first := slices.Concat(had, names)[0]
	for _, name := range missing(had, []string{first}) {
		t.note(name, "it is a second name of %s in the source, but a separate copy in the cluster", first)
	}
	for _, name := range missing(others, []string{first}) {
		t.note(name, "it is a second name of %s, and gets no copy of its own: point its clients there, or import %s under this name", first, f.found[name])
		delete(f.found, name)
	}
	return nil
}

// isLinked reports whether a path in f.dir leads through a link.
func (f *finder) isLinked(full string) bool {
	inner, _ := filepath.Rel(f.dir, full)
	return resolved(full) != filepath.Join(resolved(f.dir), inner)
}

// resolved returns the one name of a path. What cannot be resolved stays as it is, and fails when it is read.
func resolved(name string) string {
	absolute, err := filepath.Abs(name)
	if err == nil {
		absolute, err = filepath.EvalSymlinks(absolute)
	}
	if err != nil {
		return name
	}
	return absolute
}

// gitsOwn are the folders that Git and its tools keep in a repository. Any other may hold more repositories, such as a wiki.
var gitsOwn = []string{"annex", "branches", "custom_hooks", "hooks", "info", "lfs", "logs", "modules", "objects", "refs", "reftable", "rr-cache", "svn", "worktrees"}

// visit searches a path in f.dir, which is inside the folders above.
func (f *finder) visit(inner string, above []fs.FileInfo) error {
	full := filepath.Join(f.dir, inner)
	info, err := os.Stat(full)
	if err == nil && (!info.IsDir() || slices.ContainsFunc(above, func(other fs.FileInfo) bool { return os.SameFile(info, other) })) {
		return nil
	}
	bare := gitDir(full) == full
	if gitDir(full) != "" {
		name := path.Join(f.prefix, strings.TrimSuffix(inner, repoSuffix))
		if other := f.found[name]; other != "" && resolved(gitDir(other)) != resolved(gitDir(full)) {
			return fmt.Errorf("%s and %s would both be named %s", other, full, name)
		} else if other == "" || f.isLinked(other) {
			f.found[name] = full
		}
		if !bare { // What a work tree has inside is its own contents.
			return nil
		}
	}
	var entries []fs.DirEntry
	switch {
	case err != nil:
	case bare:
		entries, err = os.ReadDir(full)
		entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
			return slices.Contains(gitsOwn, entry.Name()) && !exists(full, entry.Name()+"/objects/pack") || entry.Name() == "HEAD"
		})
	case exists(full, "objects/pack"), exists(full, "packed-refs"), exists(full, "HEAD") && (exists(full, "objects") || exists(full, "refs")):
		err = errors.New("it looks like a repository, but lacks HEAD, objects/ or refs/, so Git cannot read it")
	default:
		entries, err = os.ReadDir(full)
	}
	if err != nil && (inner != "lost+found" || !errors.Is(err, fs.ErrPermission)) {
		f.unread = append(f.unread, Failure{full, err.Error()})
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			continue
		}
		if err := f.visit(path.Join(inner, entry.Name()), append(above, info)); err != nil {
			return err
		}
	}
	return nil
}
