package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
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
	if r.to.DryRun {
		return false, r.from.checkSavedLFS(ctx, r.saved)
	}
	return r.uploadSavedLFS(ctx, nil)
}

// finishLFS is restoreLFS for a repository that is not overwritten. A restore may have been killed after it had brought the
// references, and someone may have pushed since. So it gets those saved files that it has rows for, or that its references lead to.
func (r restorer) finishLFS(ctx context.Context) (changed bool, _ error) {
	if table, err := r.from.lfsTable(r.saved); table == "" || r.to.DryRun {
		return false, err
	}
	own := map[string]bool{}
	err := r.to.eachLFSPage(ctx, url.Values{}, func(files []git.LFSPointer) error {
		for _, file := range files {
			own[file.ID] = true
		}
		return nil
	})
	if err := cmp.Or(err, r.to.addNamed(ctx, own)); err != nil {
		return false, err
	}
	return r.uploadSavedLFS(ctx, own)
}

// uploadSavedLFS uploads only the files with some ids, unless that is nil.
func (r restorer) uploadSavedLFS(ctx context.Context, only map[string]bool) (changed bool, _ error) {
	saved, err := r.from.lfsTable(r.saved)
	if saved == "" {
		return false, err
	}
	var lost []lostFile
	upload := func(files []git.LFSPointer) error {
		files = slices.DeleteFunc(files, func(file git.LFSPointer) bool { return only != nil && !only[file.ID] })
		sent, missing, err := r.to.uploadLFS(ctx, files, r.from.Bucket, func(id string) string { return lfsKey(r.saved.Name, id) })
		changed, lost = changed || sent > 0, append(lost, missing...)
		return err
	}
	present, err := r.to.lfsTable(ctx)
	if err == nil && present == saved {
		err = r.to.eachLFSPage(ctx, url.Values{}, upload)
	} else if err == nil { // The repository has kept its own table, so the saved rows are added to that.
		err = r.from.withSavedLFS(ctx, r.saved, saved, func(_ local, files []git.LFSPointer) error { return upload(files) })
	}
	if err != nil {
		return changed, err
	}
	return changed, r.to.requireNamed(ctx, lost, "restored")
}

// lfsTable returns the commit of the table of files in m's last state, or nothing if that has none.
func (f folder) lfsTable(m manifest) (string, error) {
	all, err := f.refs(m)
	return all[protocol.LFSFilesRef], err
}

// withSavedLFS calls use with m's last state, and the files that its table has.
func (f folder) withSavedLFS(ctx context.Context, m manifest, table string, use func(local, []git.LFSPointer) error) error {
	format, err := parseFormat(m.ObjectFormat)
	if err != nil {
		return err
	}
	return f.withUnbundled(ctx, m, format, func(scratch local) error {
		files, err := scratch.lfsRows(ctx, table)
		if err != nil {
			return err
		}
		return use(scratch, files)
	})
}

// checkSavedLFS fails if the backup has lost a file that the references of m's last state lead to.
func (f folder) checkSavedLFS(ctx context.Context, m manifest) error {
	saved, err := f.refs(m)
	table := saved[protocol.LFSFilesRef]
	key := lfsKey(m.Name, "table "+table)
	if _, whole := f.checked.Load(key); whole || table == "" { // Many forks have their parent's table.
		return err
	}
	return f.withSavedLFS(ctx, m, table, func(scratch local, files []git.LFSPointer) error {
		lost, err := eachButLost(files, func(file git.LFSPointer) error { return f.checkLFS(m.Name, file, Checked) })
		if err != nil {
			return err
		} else if len(lost) == 0 {
			f.checked.Store(key, nil)
			return nil
		}
		named, err := scratch.lfsPointers(ctx, saved.ids(""))
		for _, file := range lost {
			if slices.ContainsFunc(named, func(p git.LFSPointer) bool { return p.ID == file.id }) {
				return fmt.Errorf("%w: %s", errLostLFS, file.why.Error())
			}
		}
		return err
	})
}

var errLostLFS = errors.New("the backup has lost an LFS file")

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
