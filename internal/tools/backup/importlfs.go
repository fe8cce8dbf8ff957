package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/tools/client"
)

// lfsPath returns where Git LFS keeps a file, within its folder of objects.
func lfsPath(id string) string { return path.Join(id[:2], id[2:4], id) }

// importLFS uploads the files that a path's references lead to, from the folder in which Git LFS keeps them.
// It looks at the whole history each time, as an earlier run may have ended between the references and the files.
func (i *importer) importLFS(ctx context.Context, from local, goal refs) error {
	pointers, err := from.lfsPointers(ctx, goal.ids(""))
	if err != nil {
		return err
	}
	return i.completeLFS(ctx, pointers, "run `git lfs fetch --all` there, and import it again", func(lacked []git.LFSPointer) ([]lostFile, error) {
		dir, err := from.lfsFiles(ctx)
		if err != nil {
			return nil, err
		}
		return i.uploadLFSFrom(ctx, dir, lacked)
	})
}

// completeLFS succeeds once the repository has the file of every pointer, or sends its clients to another server. Bring is given
// those that it lacks, and returns those that the source lacks too. Nothing but the pointers says whether a source uses Git LFS:
// its attributes may be in any folder of any commit, or in none.
func (i *importer) completeLFS(ctx context.Context, pointers []git.LFSPointer, advice string, bring func([]git.LFSPointer) ([]lostFile, error)) error {
	pointers = slices.DeleteFunc(pointers, func(p git.LFSPointer) bool { return p.Size == 0 }) // Git LFS stores nothing for an empty file.
	var lost []lostFile
	for some := range slices.Chunk(pointers, lfsBatch) {
		lacked, err := i.lacksLFS(ctx, some)
		if client.Status(err) == http.StatusNotImplemented {
			return i.requireLFSServer(ctx)
		} else if err == nil && len(lacked) > 0 {
			var losses []lostFile
			losses, err = bring(lacked)
			lost = append(lost, losses...)
		}
		if err != nil {
			return fmt.Errorf("its references are imported, but not all its files of Git LFS: %w", err)
		}
	}
	if len(lost) > 0 {
		return fmt.Errorf("its references are imported, but the source has not given %d of its LFS files (%s): %s. "+
			"To leave them on their server, name that in the setting lfs_url", len(lost), lost[0].why.Error(), advice)
	}
	return nil
}

// requireLFSServer is for a repository that takes no files. That is right only if an admin has named another server for them.
func (i *importer) requireLFSServer(ctx context.Context) error {
	err := i.callLFS(ctx, "locks", nil, &struct{}{}, asClient)
	if client.Status(err) == http.StatusTemporaryRedirect {
		i.note(i.name, "its files of Git LFS were not imported, as its clients are sent to an lfs_url: check that they are there")
		return nil
	} else if transient(err) && client.Status(err) != http.StatusNotImplemented {
		return err
	}
	return errors.New("its references are imported, but the cluster has no place for its files of Git LFS: " +
		"give the gateways an lfs_store and import it again, or name their server in the setting lfs_url")
}

// uploadLFSFrom is uploadLFS from a folder of Git LFS's objects, which need not exist.
func (i *importer) uploadLFSFrom(ctx context.Context, dir string, files []git.LFSPointer) ([]lostFile, error) {
	source, err := bucket.Open(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return slices.Repeat([]lostFile{{why: err}}, len(files)), nil
	} else if err != nil {
		return nil, err
	}
	defer source.Close()
	sent, lost, err := i.uploadLFS(ctx, files, source, lfsPath)
	i.changed = i.changed || sent
	return lost, err
}

// lfsFiles returns the folder in which Git LFS keeps the repository's files, as git-lfs-config(5) describes lfs.storage.
func (l local) lfsFiles(ctx context.Context) (string, error) {
	dir, err := l.commonDir(ctx)
	if err != nil {
		return "", err
	}
	storage := "lfs"
	settings, err := l.ownSettings(ctx, "storage", `^lfs\.storage$`)
	for _, s := range settings {
		storage = cmp.Or(*s.value, "lfs")
	}
	if !filepath.IsAbs(storage) {
		storage = filepath.Join(dir, storage)
	}
	return filepath.Join(storage, "objects"), err
}

// lfsPointers returns the pointers that some objects lead to, each once.
func (l local) lfsPointers(ctx context.Context, tips []string) (pointers []git.LFSPointer, _ error) {
	listing, endListing := l.stream(ctx, bytes.NewReader(revisions(tips, nil)), "rev-list", "--stdin", "--objects", "--no-object-names",
		"--filter=object:type=blob", fmt.Sprint("--filter=blob:limit=", git.MaxLFSPointerBytes+1), "--filter-provided-objects",
		"--missing=allow-any") // Git takes an empty file that is stored as a delta for missing. The cluster has checked that nothing is.
	seen := map[string]bool{}
	err := l.read(ctx, listing, func(_ string, object git.Object) {
		if pointer, ok := git.ParseLFSPointer(object.Data); ok && !seen[pointer.ID] {
			pointers, seen[pointer.ID] = append(pointers, pointer), true
		}
	})
	return pointers, errors.Join(err, endListing())
}
