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
	"sync"

	"quorate/internal/api/types"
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
	err := r.to.eachLFSPage(ctx, url.Values{}, func(page types.LFSPage) error {
		for _, file := range page.Files {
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
	u := &savedUpload{restorer: r, only: only, dropped: map[string]bool{}}
	u.named = sync.OnceValues(func() (map[string]bool, error) {
		named := map[string]bool{}
		return named, r.to.addNamed(ctx, named)
	})
	present, err := r.to.lfsTable(ctx)
	if err == nil {
		err = r.to.eachLFSPage(ctx, url.Values{}, func(page types.LFSPage) error {
			if present != saved { // This only tells what the repository has dropped since.
				page.Files = nil
			}
			return u.send(ctx, page)
		})
	}
	if err == nil && present != saved { // The repository has kept its own table, so the saved rows are added to that.
		err = r.from.withSavedLFS(ctx, r.saved, saved, func(_ local, rows types.LFSPage, _ bool) error { return u.send(ctx, rows) })
	}
	if err != nil {
		return u.changed, err
	}
	return u.changed, r.to.requireNamed(ctx, u.lost, "restored")
}

// savedUpload is one run of uploadSavedLFS.
type savedUpload struct {
	restorer
	only, dropped map[string]bool
	named         func() (map[string]bool, error)
	changed       bool
	lost          []lostFile
}

// send uploads those of some files that the repository lacks. A dropped one goes only if a reference leads to it:
// an erase may have deleted it on purpose, and a backup keeps what its earlier runs have saved.
func (u *savedUpload) send(ctx context.Context, rows types.LFSPage) error {
	for _, id := range rows.Dropped {
		u.dropped[id] = true
	}
	files := slices.DeleteFunc(rows.Files, func(file git.LFSPointer) bool { return u.only != nil && !u.only[file.ID] })
	for some := range slices.Chunk(files, lfsBatch) {
		lacked, err := u.to.lacksLFS(ctx, some)
		if err == nil && slices.ContainsFunc(lacked, func(file git.LFSPointer) bool { return u.dropped[file.ID] }) {
			var named map[string]bool
			named, err = u.named()
			lacked = slices.DeleteFunc(lacked, func(file git.LFSPointer) bool { return u.dropped[file.ID] && !named[file.ID] })
		}
		if err != nil {
			return err
		}
		sent, lost, err := u.to.uploadLFS(ctx, lacked, u.from.Bucket, func(id string) string { return lfsKey(u.saved.Name, id) })
		if u.changed, u.lost = u.changed || sent, append(u.lost, lost...); err != nil {
			return err
		}
	}
	return nil
}

// lfsTable returns the commit of the table of files in m's last state, or nothing if that has none.
func (f folder) lfsTable(m manifest) (string, error) {
	all, err := f.refs(m)
	return all[protocol.LFSFilesRef], err
}

// withSavedLFS calls use with m's last state, and the files that its table has.
func (f folder) withSavedLFS(ctx context.Context, m manifest, table string, use func(_ local, rows types.LFSPage, withheld bool) error) error {
	format, err := parseFormat(m.ObjectFormat)
	if err != nil {
		return err
	}
	return f.withUnbundled(ctx, m, format, func(scratch local) error {
		rows, withheld, err := scratch.lfsRows(ctx, m.Name, table)
		if err != nil {
			return err
		}
		return use(scratch, rows, withheld)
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
	return f.withSavedLFS(ctx, m, table, func(scratch local, rows types.LFSPage, withheld bool) error {
		lost, err := eachButLost(rows.Files, func(file git.LFSPointer) error { return f.checkLFS(m.Name, file, Checked) })
		if err != nil {
			return err
		} else if len(lost) == 0 {
			if !withheld { // Otherwise a relative with the same table has more files.
				f.checked.Store(key, nil)
			}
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

// lfsRows returns the files that a repository has by a commit of their table, and whether that has rows which its parent keeps from it.
// A row's path is its key, with slashes in it.
func (l local) lfsRows(ctx context.Context, repo, commit string) (rows types.LFSPage, withheld bool, _ error) {
	listing, err := l.Output(ctx, nil, "ls-tree", "-r", "--format=%(objectname) %(path)", "--end-of-options", commit)
	if err != nil {
		return rows, false, err
	}
	var blobs strings.Builder
	var unread []string
	for line := range strings.Lines(string(listing)) {
		blob, path, _ := strings.Cut(strings.TrimSpace(line), " ")
		if id := strings.ReplaceAll(path, "/", ""); git.IsLFSID(id) {
			unread = append(unread, id)
			fmt.Fprintln(&blobs, blob)
		}
	}
	var malformed error
	err = l.read(ctx, strings.NewReader(blobs.String()), func(_ string, blob git.Object) {
		var row struct {
			Size    int64  `json:"size"`
			Dropped bool   `json:"dropped"`
			OnlyFor string `json:"only_for"`
		}
		id := unread[0]
		unread, malformed = unread[1:], cmp.Or(malformed, json.Unmarshal(blob.Data, &row))
		if !protocol.HasLFSFile(repo, row.OnlyFor) {
			withheld = true
			return
		}
		if rows.Files = append(rows.Files, git.LFSPointer{ID: id, Size: row.Size}); row.Dropped {
			rows.Dropped = append(rows.Dropped, id)
		}
	})
	return rows, withheld, cmp.Or(err, malformed)
}
