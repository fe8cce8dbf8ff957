package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/tools/client"
)

const noLFSStore = "its files of Git LFS were not imported, as it has an lfs_url or the cluster has no lfs_store: upload them with `git lfs push --all`"

// lfsPath returns where Git LFS keeps a file, within its folder of objects.
func lfsPath(id string) string { return path.Join(id[:2], id[2:4], id) }

// importLFS uploads the files that a path's references lead to, from the folder in which Git LFS keeps them.
// It looks at the whole history each time, as an earlier run may have ended between the references and the files.
func (i *importer) importLFS(ctx context.Context, from local, goal refs) error {
	if from.lfsFiles() == "" {
		if i.usesLFS {
			i.note(i.name, "it keeps files in Git LFS, and only their pointers were imported: "+
				"import it from its server's URL, or name that server in the setting lfs_url")
		}
		return nil
	}
	files, err := bucket.Open(from.lfsFiles())
	if err != nil {
		return err
	}
	defer files.Close()
	pointers, err := from.lfsPointers(ctx, goal.ids(""))
	if err != nil {
		return err
	}
	sent, lost, err := i.uploadLFS(ctx, pointers, files, lfsPath)
	i.changed = i.changed || sent > 0
	switch {
	case client.Status(err) == http.StatusNotImplemented:
		i.note(i.name, noLFSStore)
		return nil
	case err == nil && len(lost) > 0:
		return fmt.Errorf("its references are imported, but the source lacks %d of its LFS files: run `git lfs fetch --all` there, "+
			"and import it again (%s)", len(lost), lost[0].why.Error())
	}
	return err
}

// lfsFiles returns the folder that has the repository's files of Git LFS, or nothing if it has none. A server's seldom does.
func (l local) lfsFiles() string {
	dir := filepath.Join(l.Dir, "lfs", "objects")
	if listing, err := os.ReadDir(dir); len(listing) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)) {
		return ""
	}
	return dir
}

// lfsPointers returns the pointers that some objects lead to, each once.
func (l local) lfsPointers(ctx context.Context, tips []string) (pointers []git.LFSPointer, _ error) {
	listing, endListing := l.stream(ctx, bytes.NewReader(revisions(tips, nil)), "rev-list", "--stdin", "--objects", "--no-object-names",
		"--filter=object:type=blob", fmt.Sprint("--filter=blob:limit=", git.MaxLFSPointerBytes+1), "--filter-provided-objects")
	seen := map[string]bool{}
	err := l.read(ctx, listing, func(_ string, object git.Object) {
		if pointer, ok := git.ParseLFSPointer(object.Data); ok && !seen[pointer.ID] {
			pointers, seen[pointer.ID] = append(pointers, pointer), true
		}
	})
	return pointers, errors.Join(err, endListing())
}
