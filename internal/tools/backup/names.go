package backup

// A backup keeps each repository under its stored name, as the nodes do, so a rename moves no file.
// Its manifest has the names that clients know, and the catalog has the present one too, so that a restore can find it by that.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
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

// addRenamed adds to a listing by stored names those whose present names start with the prefix.
func (t *Transfer) addRenamed(ctx context.Context, params types.ListReposParams, found map[string]types.Summary) error {
	if params.Prefix == "" {
		return nil
	}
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

// storedAs returns the folder for a name that an operator gives. A repository that exists comes before a deleted one.
func (c catalog) storedAs(name string) string {
	best := name
	for _, stored := range slices.Sorted(maps.Keys(c)) {
		if had, listed := c[best]; c[stored].Name == name && (!listed || had.Deleted && !c[stored].Deleted) {
			best = stored
		}
	}
	return best
}

// isOf reports whether a saved state may be put into the repository that has its stored name now. A purge frees that name, so the two
// may be different owners'. If their present names differ, only the generation proves that they are one, and only if the rename came later.
func (m manifest) isOf(there types.Summary) bool {
	name := presentName(m.Summary)
	return name == presentName(there) || m.Generation == there.Generation && (name == m.Name || slices.Contains(there.Names, name))
}

// checkOwner keeps a restore from overwriting another owner's repository.
func (r restorer) checkOwner(there types.Summary) error {
	switch saved, name := presentName(r.saved.Summary), presentName(there); {
	case there.Purged:
	case !r.saved.isOf(there):
		return fmt.Errorf("the backup's %s was stored under this name, but so is the cluster's %s, which may be another repository. "+
			"If they are the same, run `quorate repo rename %[2]s %[1]s` and restore again. Otherwise restore into another cluster, and import from there", saved, name)
	case !strings.HasPrefix(name, r.prefix):
		return fmt.Errorf("it has been renamed to %s since the backup: to restore it all the same, give its name %s", name, r.saved.Name)
	}
	return nil
}

// relatives returns what only the cluster can tell of a family that renames have touched.
func (t *Transfer) relatives(ctx context.Context, repo string) (types.Relatives, error) {
	relatives, err := t.Client.ListRelatives(ctx, repo)
	if client.Status(err) == http.StatusNotFound && !absent(err) { // The gateway is yet to be upgraded, so nothing has been renamed.
		return types.Relatives{StoredName: repo}, nil
	}
	return relatives, err
}
