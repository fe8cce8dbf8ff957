package model_test

// This file has backups and restores, and the model of what the backup holds.

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// savedRepo is a repository as a backup last found it alive.
type savedRepo struct {
	*repo
	// gone says that a later backup has found it deleted or purged.
	gone bool
}

type backupModel struct {
	// latest is by stored name, as the backup's folders are. Displaced has those whose folders other generations have taken.
	latest    map[string]*savedRepo
	displaced []*savedRepo
}

func (b *backupModel) save(s *state) {
	for _, saved := range b.latest {
		saved.gone = true
	}
	for _, r := range s.live() {
		if old := b.latest[r.stored]; old != nil && old.generation != r.generation {
			b.displaced = append(b.displaced, old)
		}
		b.latest[r.stored] = &savedRepo{repo: r.clone()}
	}
}

func (b *backupModel) knows(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(b.latest)), func(saved *savedRepo) bool { return saved.holds(name) })
}

// lastNamed returns those of which one was the last to have a name. Sure is false if that may have lost its folder.
func (b *backupModel) lastNamed(name string) (found []*savedRepo, sure bool) {
	for _, stored := range slices.Sorted(maps.Keys(b.latest)) {
		if saved := b.latest[stored]; saved.name == name && !saved.gone {
			return []*savedRepo{saved}, true
		} else if saved.name == name {
			found = append(found, saved)
		}
	}
	return found, len(found) > 0 && !slices.ContainsFunc(b.displaced, func(saved *savedRepo) bool { return saved.name == name })
}

func (w *world) wholeBackup() string { return filepath.Join(w.backups, "all") }

func (w *world) backup() {
	if len(w.live()) == 0 { // The command takes that for a mistake.
		return
	}
	w.begin("back up")
	w.command(w.primary, "backup", w.wholeBackup()).OK(w.t)
	w.saved.save(w.state)
}

// backupPrefix makes a backup that could be handed to a tenant. Its manifests and its bundles' headers name commits in plain text.
func (w *world) backupPrefix(tenant string) {
	if len(w.listing(tenant, false)) == 0 {
		return
	}
	w.begin("back up %s", tenant)
	folder := filepath.Join(w.backups, tenant)
	w.command(w.primary, "backup", folder, "--prefix", tenant).OK(w.t)
	var all strings.Builder
	require.NoError(w.t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "@lfs") {
			return err
		}
		text, err := os.ReadFile(path)
		w.requireKnown(tenant, string(text), path)
		all.Write(text)
		return err
	}))
	for _, name := range w.listing(tenant, false) {
		for ref, tip := range w.holder(name).refs {
			require.True(w.t, strings.Contains(all.String(), tip.id), "the backup lacks %s of %s", ref, name)
		}
	}
}

// restore forces one name back to what the backup has, by the table in docs/renames.md.
func (w *world) restore(name string) {
	w.begin("restore %s", name)
	failed := w.failed(w.command(w.primary, "restore", w.wholeBackup(), name, "--force"))
	if r := w.holder(name); r != nil {
		w.restoreOver(r, name, failed)
	} else {
		w.restoreAnew(name, failed)
	}
	w.check(name)
}

func (w *world) restoreOver(r *repo, name string, failed bool) {
	saved := w.saved.latest[r.stored]
	same := r.name == name && saved != nil && (saved.name == name || saved.generation == r.generation)
	require.Equal(w.t, !same, failed, "it overwrites only the saved repository, and only under its present name")
	if failed {
		return
	}
	if r.deleted {
		r.deleted, r.generation = false, w.next()
	}
	r.refs = maps.Clone(saved.refs)
	maps.Copy(r.seen, saved.seen)
	w.restoreFiles(r, saved)
	if len(r.locks) == 0 && len(saved.locks) > 0 { // One that has never had a lock gets the backup's.
		if len(w.locksAt(w.gateways[0], operator, name)) > 0 {
			r.locks = maps.Clone(saved.locks)
		}
	}
}

func (w *world) restoreAnew(name string, failed bool) {
	found, sure := w.saved.lastNamed(name)
	possible := slices.DeleteFunc(slices.Clone(found), func(saved *savedRepo) bool { return w.holder(saved.stored) != nil })
	if failed {
		require.False(w.t, sure && len(possible) == len(found), "the backup has it, and its names are free")
		return
	}
	r := w.add(name)
	w.learnStoredName(w.gateways[0], name)
	i := slices.IndexFunc(possible, func(saved *savedRepo) bool { return saved.stored == r.stored })
	require.GreaterOrEqual(w.t, i, 0, "it has restored %s, which was not the last of that name", r.stored)
	saved := possible[i]
	r.former = slices.DeleteFunc(slices.Clone(saved.former), func(old string) bool { return w.holder(old) != nil })
	r.refs, r.seen, r.locks, r.isFork = maps.Clone(saved.refs), maps.Clone(saved.seen), maps.Clone(saved.locks), saved.isFork
	w.restoreFiles(r, saved)
}

func (w *world) restoreFiles(r *repo, saved *savedRepo) {
	for f, how := range saved.files {
		if how == inherited || how > dropped && r.files[f] == dropped {
			how = kept
		}
		if r.files[f] <= dropped {
			r.files[f] = how
		}
	}
	w.disinherit(r)
}

// drill restores the whole backup into a new cluster, with a store of its own, and checks that as if it were the primary. It ends a run.
func (w *world) drill() {
	if len(w.live()) == 0 {
		return
	}
	w.begin("restore everything into a new cluster")
	c := harness.Start(w.t, oneNode...)
	killAtEnd(w.t, c)
	w.command(c, "restore", w.wholeBackup()).OK(w.t)
	w.primary, w.gateways, w.tokens[operator] = c, gatewaysOf(c, "drill"), c.Token
	for _, tenant := range tenants {
		w.tokens[tenant] = c.Quorate("token", "create", "--grant=admin:"+tenant+"*")
	}
	for _, r := range w.all() {
		if r.deleted {
			w.state.purge(r)
		}
	}
	for _, r := range w.all() {
		r.files = map[*file]holding{}
		w.restoreFiles(r, w.saved.latest[r.stored])
	}
	w.check(names...)
}
