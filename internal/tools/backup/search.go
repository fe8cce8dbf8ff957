package backup

// The search of a backup for erased objects. Whatever might have them and cannot be searched counts as a copy.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// requireBackup refuses a folder that no backup was written to, such as an empty mount point or the one above a backup.
func (t *Transfer) requireBackup(ctx context.Context, dir string) error {
	f, err := t.openFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer f.Close()
	for _, name := range []string{accessName, catalogName} {
		if _, err := f.Stat(ctx, name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	names, err := f.folders() // The first release wrote neither file.
	if err == nil && !slices.ContainsFunc(names, func(name string) bool { _, err := f.manifest(name); return err == nil }) {
		err = fmt.Errorf("%s is not a backup: give the folder that quorate backup was given", dir)
	}
	return err
}

// inBackup returns the files that have, or may have, any of the objects. It goes by the folder for a repository's relatives,
// as the cluster no longer has the objects of one that was purged or rewritten. It searches the family of every repository
// that has had the name, since the leak may be in one that was purged to make way. It returns their files of Git LFS too.
func (t *Transfer) inBackup(ctx context.Context, dir string, e Erasure) (copies []Copy, files []types.LFSStored, _ error) {
	f, err := t.openFolder(ctx, dir)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	repos, err := f.catalog()
	if err != nil {
		return nil, nil, err
	}
	namesakes, err := f.foldersOnceNamed(e.Repo)
	searched := map[string]bool{}
	for _, stored := range append([]string{e.family.StoredName}, namesakes...) {
		if family := protocol.FamilyOf(stored); !searched[family] {
			searched[family] = true
			found, searchErr := f.searchFamily(ctx, repos, Erasure{Repo: stored, Objects: e.Objects})
			saved, listErr := f.savedLFS(ctx, stored)
			copies, files, err = append(copies, found...), append(files, saved...), errors.Join(err, searchErr, listErr)
		}
	}
	return copies, files, err
}

// searchFamily is inBackup for the family of one stored name.
func (f folder) searchFamily(ctx context.Context, repos catalog, e Erasure) (copies []Copy, err error) {
	family := protocol.FamilyOf(e.Repo)
	for _, repo := range repos.names("") {
		found := map[string]string{}
		if ours := protocol.FamilyOf(repo); ours == family {
			found, err = f.search(ctx, repo, e)
		} else if inner, nested := strings.CutSuffix(ours, "/"+family); nested && f.isMisplaced(repo) {
			found["."] = "it is of another backup, inside this one: give --backup " + f.Location(inner)
		}
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(maps.Keys(found)) {
			copies = append(copies, Copy{f.Location(fileOf(repo, name)), found[name]})
		}
	}
	pooled, poolErr := f.searchPool(ctx, family, e.Objects)
	remnants, err := f.remnantsOf(family)
	return slices.Concat(copies, pooled, remnants), errors.Join(poolErr, err)
}

// searchPool goes by the files, as the manifests that named them may have been removed.
func (f folder) searchPool(ctx context.Context, family string, objects []string) (copies []Copy, _ error) {
	entries, err := f.list(family + poolSuffix)
	for _, entry := range entries {
		key, held := path.Join(family+poolSuffix, entry.Name), false
		b, failure := f.describeBundle(family, relative(family, key))
		if m := (manifest{Bundles: []bundle{b}}); failure == nil {
			m.Name, m.ObjectFormat = family, strings.Split(entry.Name, "-")[0]
			held, failure = f.holds(ctx, m, objects)
		}
		if held || failure != nil {
			copies = append(copies, Copy{f.Location(key), "forks share this bundle, which may have the objects: erase them in each fork that has them, and run quorate backup"})
		}
	}
	return copies, err
}

// isMisplaced reports whether a folder is not known to be that of the repository which its path names.
func (f folder) isMisplaced(repo string) bool {
	_, err := f.latest(repo)
	return err != nil && !errors.Is(err, errNoFolder)
}

// search says what to do about each file of a repository's folder that has, or may have, the objects.
func (f folder) search(ctx context.Context, repo string, e Erasure) (map[string]string, error) {
	entries, err := f.list(repo + repoSuffix)
	if err != nil {
		return nil, err
	}
	found, manifests := map[string]string{}, map[string]manifest{}
	for _, entry := range entries {
		name := entry.Name
		if !isManifest(name) {
			continue
		}
		m, err := f.readManifest(repo, name)
		held := false
		if err == nil {
			manifests[name] = m
			held, err = f.holds(ctx, m, e.Objects)
		}
		switch {
		case err != nil:
			found[name] = fmt.Sprintf("its bundles cannot be searched: %v", err)
		case !held:
		case name != manifestName && !expires(name):
			found[name] = "its bundles have the objects: delete them and the manifest"
		case repo != e.Repo && len(m.borrowed()) > 0:
			found[name] = "its own or its borrowed bundles have the objects: run quorate backup and, if this stays, erase them in " + repo + " too"
		case repo != e.Repo:
			found[name] = "its bundles have the objects: erase them in " + repo + " and run quorate backup, and then delete the folder if the repository is gone"
		default:
			found[name] = "its bundles have the objects: run quorate backup, which replaces them, and then delete the folder if the repository is gone"
		}
	}
	named := namedBy(manifests)
	for _, entry := range entries {
		if name := entry.Name; !named[name] && !strings.HasSuffix(name, ".json") {
			found[name] = "no manifest names it, so it cannot be searched: run quorate backup, and delete it if it stays"
		}
	}
	return found, nil
}

// holds reports whether the bundles of a manifest have any of objects.
func (f folder) holds(ctx context.Context, m manifest, objects []string) (bool, error) {
	format, err := parseFormat(m.ObjectFormat)
	if err != nil {
		return false, err
	}
	var held []string
	err = f.withUnbundled(ctx, m, format, func(scratch local) (err error) {
		held, err = scratch.holds(ctx, objects)
		return err
	})
	return len(held) > 0, err
}
