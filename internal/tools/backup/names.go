package backup

// A repository is its stored name and its generation. A backup keeps each under its stored name, as the nodes do, so a rename moves
// no file. A name that an operator types is resolved once, as the command begins, and nothing is written through a former one.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// renamedTo returns the present name in a summary by stored names, or "" if the repository was never renamed.
func renamedTo(repo types.Summary) string {
	if len(repo.Names) == 0 {
		return ""
	}
	return repo.Names[len(repo.Names)-1]
}

func presentName(repo types.Summary) string { return cmp.Or(renamedTo(repo), repo.Name) }

// resolve returns the repository that a command is to write, by a name that the operator has typed. It may be deleted or purged.
// At an old address it fails and tells the present name, as the repository may have another owner by now.
func (t *Transfer) resolve(ctx context.Context, name string) (types.Description, error) {
	return t.Client.Describe(client.AtPresentName(ctx), name, types.DescribeRepoParams{Deleted: true}, asClient)
}

// asClient has a call treated as anyone's, and not as a tool's.
func asClient(h http.Header) { h.Del(types.TransferHeader) }

// pin fails if an earlier attempt of this run has found another repository under the name. A job is repeated after a failover,
// and must not then overwrite one that was made meanwhile.
func (r remote) pin(there types.Summary) error {
	first, pinned := r.pins.Load(r.name)
	if exists := there.Generation != 0 && there.Deleted.IsZero(); pinned && (!exists || first != there.Generation) {
		return errMadeAnew
	} else if exists {
		r.pins.Store(r.name, there.Generation)
	}
	return nil
}

// requireSame fails if the repository is no longer in the generation, or no longer has the names, of a summary by stored names.
func (r remote) requireSame(ctx context.Context, was types.Summary) error {
	now, err := r.Client.Describe(ctx, r.name, types.DescribeRepoParams{})
	if err == nil && (now.Generation != was.Generation || !slices.Equal(now.Names, was.Names)) {
		err = fmt.Errorf("it was renamed or made anew meanwhile: %w", errTransient)
	}
	return err
}

// addRenamed makes a listing by stored names that of the repositories whose present names start with the prefix.
func (t *Transfer) addRenamed(ctx context.Context, params types.ListReposParams, found map[string]types.Summary) error {
	if params.Prefix == "" {
		return nil
	}
	maps.DeleteFunc(found, func(_ string, repo types.Summary) bool { return !strings.HasPrefix(presentName(repo), params.Prefix) })
	for repo, err := range t.Client.ReposBy(client.WithStoredNames(ctx, false), params, atPrimary(true)) {
		if err != nil {
			return err
		} else if _, has := found[repo.StoredName]; repo.StoredName != "" && !has {
			repo.Name, repo.Names = repo.StoredName, []string{repo.Name}
			found[repo.Name] = repo
		}
	}
	return nil
}

// isOf reports whether a saved state may be put into the repository that has its stored name now. A purge frees that name, so the two
// may be different owners'. If their present names differ, only the generation proves that they are one, and only if the rename came later.
func (m manifest) isOf(there types.Summary) bool {
	name := presentName(m.Summary)
	return name == presentName(there) || m.Generation == there.Generation && (name == m.Name || slices.Contains(there.Names, name))
}

// isSaved is isOf also for a repository that has been renamed so often that it may no longer list its saved name, as when two swap names.
// Its history must then show that the saved state came first.
func (r restorer) isSaved(ctx context.Context, there types.Description) (bool, error) {
	if isOf := r.saved.isOf(there.Summary); isOf || len(there.Names) <= protocol.MaxFormerNames {
		return isOf, nil
	}
	saved := r.saved
	err := r.to.lookUp(ctx, &saved, there)
	// A cluster that was put back to before a transfer has one of the saved names, and may have forgotten what would show that.
	mayBeBehind := (saved.forgotten || !there.Deleted.IsZero()) && saved.hadName(presentName(there.Summary))
	return manifest{Description: there}.follows(saved) && !mayBeBehind, err
}

// checkOwner keeps a restore from overwriting another owner's repository.
func (r restorer) checkOwner(ctx context.Context, there types.Description) error {
	if there.Purged {
		return nil
	}
	isSaved, err := r.isSaved(ctx, there)
	switch saved, name := presentName(r.saved.Summary), presentName(there.Summary); {
	case err != nil:
		return err
	case !isSaved:
		return fmt.Errorf("the backup's %s was stored under this name, but so is the cluster's %s, which may be another repository. "+
			"If they are the same, run `quorate repo rename %[2]s %[1]s` and restore again. Otherwise restore into another cluster, and import from there", saved, name)
	case r.asked != "" && r.asked != name:
		return fmt.Errorf("%s is now named %s", r.asked, name)
	case r.asked == "" && (!strings.HasPrefix(name, r.prefix) || r.saved.LeftPrefix && name != saved):
		return fmt.Errorf("it has been renamed to %s since the backup: to restore it all the same, give that name", name)
	}
	return nil
}

// leaveOutServers keeps the webhooks and the lfs_url that were saved under another name out of the cluster's repository.
// They lead to the servers of whoever had that name, and a transfer has removed them.
func (r *restorer) leaveOutServers(there types.Description) {
	saved, name := &r.saved.Settings, presentName(r.saved.Summary)
	if name == presentName(there.Summary) {
		return
	}
	if saved.PreReceive.URL != "" && there.Settings.PreReceive.URL == "" || saved.PostReceive.URL != "" && there.Settings.PostReceive.URL == "" ||
		*saved.LFSURL != "" && *there.Settings.LFSURL == "" {
		r.to.note(r.to.name, "it does not get the webhooks or the lfs_url that it had as %s, as its owner may have changed", name)
	}
	saved.PreReceive, saved.PostReceive, saved.LFSURL = there.Settings.PreReceive, there.Settings.PostReceive, there.Settings.LFSURL
}

// repeatRename gives a standby's repository the name that it has been given since the last restore, and returns it as it is then.
// Any other repository stays as it is. So does one that has had that name, even as its stored one, since the backup may then be the older.
func (r restorer) repeatRename(ctx context.Context, there types.Description) (types.Description, error) {
	name, old := presentName(r.saved.Summary), presentName(there.Summary)
	wasRestored := there.PositionOffset != 0 && there.Deleted.IsZero()
	lacksRename := old != name && r.saved.hadName(old) && !(manifest{Description: there}).hadName(name) && r.saved.Deleted.IsZero()
	if !wasRestored || !lacksRename || there.Generation == r.saved.Generation || r.asked != "" && r.asked != name {
		return there, nil
	}
	if isCopy, err := r.hasSavedState(ctx, there); !isCopy || err != nil {
		return there, err
	}
	if r.to.DryRun {
		r.to.note(r.to.name, "would rename %s to %s", old, name)
		there.Names = r.saved.Names
		return there, nil
	}
	if _, err := r.to.Client.Rename(client.WithStoredNames(ctx, false), old, types.RenameRequest{Name: name}, r.to.sameGeneration()); err != nil {
		return there, fmt.Errorf("renaming %s to %s: %w", old, name, err)
	}
	r.to.note(r.to.name, "renamed %s to %s, as in the backup", old, name)
	return r.to.Client.Describe(ctx, r.to.name, types.DescribeRepoParams{Secrets: true, Deleted: true})
}

// hasSavedState reports whether the cluster's repository has references, and exactly those of a state of the saved generation.
// A restore gives its copy a new generation, so only that shows that the copy is of this repository, and has nobody else's work.
func (r restorer) hasSavedState(ctx context.Context, there types.Description) (bool, error) {
	if there.ObjectFormat != r.saved.ObjectFormat {
		return false, nil
	}
	present, err := r.to.refs(ctx)
	if present = present.withoutTables(); err != nil || len(present) == 0 {
		return false, err
	}
	states, err := r.from.states(r.saved.Name)
	slices.SortFunc(states, func(a, b manifest) int { return b.stamp().Saved.Compare(a.stamp().Saved) })
	for _, state := range states {
		if state.Generation != r.saved.Generation {
			continue
		}
		if saved, err := r.from.refs(state); err != nil && !isLoss(err) || maps.Equal(saved.withoutTables(), present) {
			return err == nil, err
		}
	}
	return false, err
}
