package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// finder looks for the repositories in a folder. It follows links, as Git's servers do.
type finder struct {
	prefix, dir string
	found       map[string]string
	// unread are the places that may have a repository, and cannot be imported.
	unread []Failure
}

// findRepos names each repository under dir by its path there, without .git.
func findRepos(prefix, dir string) (found map[string]string, unread []Failure, _ error) {
	f := finder{prefix: prefix, dir: dir, found: map[string]string{}}
	if err := f.visit(".", nil); err != nil {
		return nil, nil, err
	}
	if len(f.found)+len(f.unread) == 0 {
		return nil, nil, fmt.Errorf("there is no repository in %s", dir)
	}
	return f.found, f.unread, nil
}

// visit searches a path in f.dir, which is inside the folders above.
func (f *finder) visit(inner string, above []fs.FileInfo) error {
	full := filepath.Join(f.dir, inner)
	info, err := os.Stat(full)
	if err == nil && (!info.IsDir() || slices.ContainsFunc(above, func(other fs.FileInfo) bool { return os.SameFile(info, other) })) {
		return nil
	}
	if gitDir(full) != "" {
		name := path.Join(f.prefix, strings.TrimSuffix(inner, repoSuffix))
		if f.found[name] != "" {
			return fmt.Errorf("%s and %s would both be named %s", f.found[name], full, name)
		}
		f.found[name] = full
		return nil
	}
	var entries []fs.DirEntry
	switch {
	case err != nil:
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
