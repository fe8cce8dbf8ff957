package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"syscall"

	"quorate/internal/api/types"
)

// restoring is a repository's default branch until its restore ends. It is set
// by the entry that creates the repository, and replaced by the one that applies
// its settings, so the cluster itself remembers which restores to resume.
const restoring = branches + "quorate-restore-in-progress"

var errNewer = errors.New("give --force to overwrite it")

// Restore brings back from dir the repositories whose names start with prefix: those that existed, or else the deleted ones.
func (t *Transfer) Restore(ctx context.Context, dir, prefix string, deleted bool) (Report, error) {
	f, err := openFolder(dir, syscall.LOCK_SH)
	if err != nil {
		return Report{}, err
	}
	defer f.close()
	names, err := f.repos(prefix)
	if err != nil {
		return Report{}, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		m, err := f.manifest(name)
		return err == nil && m.Deleted.IsZero() == deleted
	})
	if len(names) == 0 {
		return Report{}, fmt.Errorf("%s has no such repository to restore", dir)
	}
	tombstones, err := t.list(ctx, prefix, true)
	if err != nil {
		return Report{}, err
	}
	return t.each(ctx, names, func(ctx context.Context, name string) (bool, error) {
		if _, gone := tombstones[name]; gone && !t.Force {
			return false, fmt.Errorf("it was deleted in this cluster, where undelete may bring back more: %w", errNewer)
		}
		m, err := f.manifest(name)
		if err != nil {
			return false, err
		}
		return t.restore(ctx, f, m)
	})
}

func (t *Transfer) restore(ctx context.Context, f folder, m manifest) (changed bool, _ error) {
	r, err := t.remote(m.Name, m.ObjectFormat)
	if err != nil {
		return false, err
	}
	goal, err := f.refs(m)
	if err != nil {
		return false, err
	}
	there, present, err := r.createOrRead(ctx)
	if err != nil {
		return false, err
	}
	updates := present.changes(goal)
	switch {
	case len(updates) == 0 && reflect.DeepEqual(there.Settings, m.Settings):
		return false, nil
	case t.Force && (len(updates) == 0 || there.Head == restoring):
	case t.Force:
		if err := r.unlock(ctx, f, m); err != nil {
			return false, err
		}
	case there.Head != restoring || slices.ContainsFunc(updates, func(u update) bool { return u.old != "" && !isSlice(u) }):
		return false, fmt.Errorf("it exists, and differs from the backup: %w", errNewer)
	}
	if !maps.Equal(present, goal) {
		if err := r.unbundle(ctx, f, m, present, updates); err != nil {
			return true, err
		}
		if err := r.compare(ctx, goal); err != nil {
			return true, err
		}
	}
	_, err = t.Client.Configure(ctx, m.Name, m.Settings)
	return true, err
}

// createOrRead returns what the cluster has under the name, after creating it if that is nothing.
func (r remote) createOrRead(ctx context.Context) (there types.Description, present refs, err error) {
	there, err = r.Client.Describe(ctx, r.name, true)
	existed := !absent(err)
	if !existed {
		there.Summary, err = r.Client.Create(ctx, r.name, types.CreateRequest{DefaultBranch: restoring, ObjectFormat: r.format.String()})
	}
	if err == nil && there.ObjectFormat != r.format.String() {
		err = fmt.Errorf("the backup is %s, but the cluster's repository is %s: delete that first", r.format, there.ObjectFormat)
	}
	if err == nil && existed {
		present, err = r.refs(ctx)
	}
	return there, present, err
}

// unlock lets any reference be written, with no webhook hearing of it, once m's bundles are known to be sound.
func (r remote) unlock(ctx context.Context, f folder, m manifest) error {
	for _, b := range m.Bundles {
		if err := f.readBundle(m.Name, b, func(refs, *io.SectionReader) error { return nil }); err != nil {
			return err
		}
	}
	_, err := r.Client.Configure(ctx, r.name, types.Settings{
		DefaultBranch: new(restoring), ReadOnly: new(false), Blocked: new(false),
		Protections: &[]types.Protection{}, PreReceive: &types.Webhook{}, PostReceive: &types.Webhook{},
	})
	return err
}

// unbundle makes updates, with the objects of m's bundles.
func (r remote) unbundle(ctx context.Context, f folder, m manifest, present refs, updates []update) error {
	if len(m.Bundles) == 1 && m.Bundles[0].Bytes <= r.SliceBytes && len(updates) <= maxUpdates {
		// Its pack will do as it is.
		err := f.readBundle(m.Name, m.Bundles[0], func(_ refs, pack *io.SectionReader) error { return r.push(ctx, updates, pack) })
		if !errors.Is(err, errOverLimit) {
			return err
		}
	}
	return withScratch(r.format, restoring, func(scratch local) error {
		for _, b := range m.Bundles {
			if err := f.readBundle(m.Name, b, func(_ refs, pack *io.SectionReader) error { return scratch.takeIn(ctx, pack) }); err != nil {
				return err
			}
		}
		return send(ctx, scratch, r, present, updates)
	})
}
