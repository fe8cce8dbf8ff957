package backup

// A backup keeps each repository under its stored name, as the nodes do, so a rename moves no file.
// Its manifest has the names that clients know, and the catalog has the present one too, so that a restore can find it by that.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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

// checkOwner keeps a restore of one tenant's prefix from overwriting a repository that has since passed to another.
func (r restorer) checkOwner(there types.Summary) error {
	if name := presentName(there); !there.Purged && there.Name != "" && !strings.HasPrefix(name, r.prefix) {
		return fmt.Errorf("it has been renamed to %s since the backup: to restore it all the same, give its name %s", name, r.saved.Name)
	}
	return nil
}

// relatives returns what only the cluster can tell of a family that renames have touched.
func (t *Transfer) relatives(ctx context.Context, repo string) (types.Relatives, error) {
	relatives, err := t.Client.ListRelatives(ctx, repo)
	if absent(err) { // The gateway is yet to be upgraded, so nothing has been renamed.
		return types.Relatives{StoredName: repo}, nil
	}
	return relatives, err
}
