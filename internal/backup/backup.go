package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"syscall"
	"time"

	"quorate/internal/api/types"
)

// A chain of bundles starts afresh at maxChain, or from minChain if the later ones outweigh the first.
const minChain, maxChain = 10, 100

// Backup brings dir up to date with the repositories whose names start with prefix. With full it builds on no earlier bundle.
func (t *Transfer) Backup(ctx context.Context, dir, prefix string, full bool) (Report, error) {
	live, err := t.list(ctx, prefix, false)
	if err != nil {
		return Report{}, err
	}
	deleted, err := t.list(ctx, prefix, true)
	if err != nil {
		return Report{}, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Report{}, err
	}
	f, err := openFolder(dir, syscall.LOCK_EX)
	if err != nil {
		return Report{}, err
	}
	defer f.close()
	saved, err := f.repos(prefix)
	if err != nil {
		return Report{}, err
	}
	// Only a tombstone says that a repository was deleted: an empty cluster must not empty its backup.
	for _, name := range saved {
		if tombstone, ok := deleted[name]; ok {
			live[name] = tombstone
		}
	}
	return t.each(ctx, slices.Sorted(maps.Keys(live)), func(ctx context.Context, name string) (bool, error) {
		now, err := t.Client.Describe(ctx, name, true)
		if absent(err) {
			return f.noteDeleted(name, deleted[name].Deleted)
		} else if err != nil {
			return false, err
		}
		return t.save(ctx, f, now, full)
	})
}

func (t *Transfer) list(ctx context.Context, prefix string, deleted bool) (map[string]types.Summary, error) {
	found := map[string]types.Summary{}
	for repo, err := range t.Client.Repos(ctx, prefix, deleted) {
		if err != nil {
			return nil, err
		}
		found[repo.Name] = repo
	}
	return found, nil
}

// noteDeleted keeps a deleted repository's bundles, but out of a restore.
func (f folder) noteDeleted(name string, when time.Time) (bool, error) {
	if when.IsZero() { // It went after the listing. The next run will see that.
		return false, nil
	}
	m, err := f.manifest(name)
	if err != nil || !m.Deleted.IsZero() {
		return false, err
	}
	m.Deleted = when
	return true, f.putManifest(m, manifestName)
}

// save brings one repository's backup up to now or later.
func (t *Transfer) save(ctx context.Context, f folder, now types.Description, full bool) (changed bool, _ error) {
	if now.Head == restoring {
		return false, errors.New("its restore has not finished, so its backup is left as it is")
	}
	last, err := f.manifest(now.Name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	m := manifest{Layout: manifestLayout, Description: now, Bundles: []bundle{}}
	if !full && last.Generation == now.Generation && f.whole(last) {
		if last.Version == now.Version {
			return false, nil
		}
		m.Bundles = last.Bundles
	}
	if err := t.addBundle(ctx, f, &m); err != nil {
		return false, err
	}
	if last.Generation != 0 && last.Generation != m.Generation {
		if err := f.putManifest(last, fmt.Sprintf("manifest-%d.json", last.Generation)); err != nil {
			return false, err
		}
	}
	if err := f.putManifest(m, manifestName); err != nil {
		return false, err
	}
	return true, f.tidy(m)
}

// addBundle makes m's bundles lead to the present references.
func (t *Transfer) addBundle(ctx context.Context, f folder, m *manifest) error {
	r, err := t.remote(m.Name, m.ObjectFormat)
	if err != nil {
		return err
	}
	all, err := r.refsUnder(ctx, m.Description)
	if err != nil {
		return err
	}
	before, err := f.refs(*m)
	switch {
	case err == nil && maps.Equal(all, before):
		return nil
	case err != nil || len(all) == 0 || m.overgrown():
		before, m.Bundles = nil, []bundle{}
	}
	if len(all) == 0 {
		return nil
	}
	held := before.ids("")
	wants := slices.DeleteFunc(all.ids(""), func(id string) bool {
		_, found := slices.BinarySearch(held, id)
		return found
	})
	// A bundle may require only commits, which only branches are sure to name.
	haves := before.ids(branches)
	b, err := f.putBundle(*m, r.format, all, haves, func(w io.Writer) error { return r.fetch(ctx, wants, haves, w) })
	m.Bundles = append(m.Bundles, b)
	return err
}

// refsUnder returns references that held together with an earlier description's generation and settings.
func (r remote) refsUnder(ctx context.Context, was types.Description) (refs, error) {
	all, err := r.refs(ctx)
	var now types.Description
	if err == nil {
		now, err = r.Client.Describe(ctx, r.name, true)
	}
	if absent(err) || err == nil && (now.Generation != was.Generation || !reflect.DeepEqual(now.Settings, was.Settings)) {
		err = fmt.Errorf("it was deleted, or its settings changed, meanwhile: %w", errTransient)
	}
	return all, err
}

func (m manifest) overgrown() bool {
	if len(m.Bundles) < minChain {
		return false
	}
	var later int64
	for _, b := range m.Bundles[1:] {
		later += b.Bytes
	}
	return len(m.Bundles) >= maxChain || later > m.Bundles[0].Bytes
}
