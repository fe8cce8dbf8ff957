package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/protocol"
)

// restoreLFS gives a restored repository the files of a saved state, where it or the cluster's store lacks them.
// It goes on past one that the backup has lost.
func (r restorer) restoreLFS(ctx context.Context) (changed bool, _ error) {
	if r.saved.LFS == "" {
		return false, nil
	} else if r.to.DryRun {
		return false, r.rehearseLFS(ctx)
	}
	var lost []lostFile
	upload := func(files []git.LFSPointer) error {
		sent, missing, err := r.to.uploadLFS(ctx, files, r.from.Bucket, func(id string) string { return lfsKey(r.saved.Name, id) })
		changed, lost = changed || sent > 0, append(lost, missing...)
		return err
	}
	present, err := r.to.refs(ctx)
	if err == nil && present[protocol.LFSFilesRef] == r.saved.LFS {
		err = r.to.eachLFSPage(ctx, url.Values{}, upload)
	} else if err == nil { // The repository has kept its own table, so the saved rows are added to that.
		err = r.withSavedLFS(ctx, func(_ local, files []git.LFSPointer) error { return upload(files) })
	}
	if err != nil {
		return changed, err
	}
	return changed, r.to.requireNamed(ctx, lost, "restored")
}

// withSavedLFS calls use with the saved state, and the files that its table has.
func (r restorer) withSavedLFS(ctx context.Context, use func(local, []git.LFSPointer) error) error {
	return r.from.withUnbundled(ctx, r.saved, r.to.format, func(scratch local) error {
		files, err := scratch.lfsRows(ctx, r.saved.LFS)
		if err != nil {
			return err
		}
		return use(scratch, files)
	})
}

// rehearseLFS fails if the backup has lost a file that the saved references lead to.
func (r restorer) rehearseLFS(ctx context.Context) error {
	saved, err := r.from.refs(r.saved)
	if err != nil {
		return err
	}
	return r.withSavedLFS(ctx, func(scratch local, files []git.LFSPointer) error {
		lost, err := eachButLost(files, func(file git.LFSPointer) error { return r.from.checkLFS(r.saved.Name, file, Checked) })
		if err != nil || len(lost) == 0 {
			return err
		}
		named, err := scratch.lfsPointers(ctx, saved.ids(""))
		for _, file := range lost {
			if slices.ContainsFunc(named, func(p git.LFSPointer) bool { return p.ID == file.id }) {
				return fmt.Errorf("the backup has lost an LFS file: %s", file.why.Error())
			}
		}
		return err
	})
}

// lfsRows returns the files that a commit of their table has. A row's path is its key, with slashes in it.
func (l local) lfsRows(ctx context.Context, commit string) (files []git.LFSPointer, _ error) {
	listing, err := l.Output(ctx, nil, "ls-tree", "-r", "--format=%(objectname) %(path)", "--end-of-options", commit)
	if err != nil {
		return nil, err
	}
	var blobs strings.Builder
	for line := range strings.Lines(string(listing)) {
		blob, path, _ := strings.Cut(strings.TrimSpace(line), " ")
		if id := strings.ReplaceAll(path, "/", ""); git.IsLFSID(id) {
			files = append(files, git.LFSPointer{ID: id})
			fmt.Fprintln(&blobs, blob)
		}
	}
	unread := files
	var malformed error
	err = l.read(ctx, strings.NewReader(blobs.String()), func(_ string, row git.Object) {
		var fields struct{ Size int64 }
		malformed = cmp.Or(malformed, json.Unmarshal(row.Data, &fields))
		unread[0].Size, unread = fields.Size, unread[1:]
	})
	return files, cmp.Or(err, malformed)
}
