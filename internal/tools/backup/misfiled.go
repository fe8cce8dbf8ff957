package backup

// Release 0.7.0 knew no stored names. Run against a later cluster, it saved a renamed repository, or a fork with a name of its own,
// in a second folder under its present name, and could write a manifest with that name in the true folder. Later runs mend both.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"quorate/internal/api/types"
)

// isMisfiled reports whether a manifest could not be read because it calls a repository by another of its names.
func isMisfiled(err error, repo types.Summary) bool {
	misplaced, ok := errors.AsType[misplacedError](err)
	return ok && slices.Contains(repo.Names, misplaced.of.Name)
}

// retireMisfiled marks the second folders among some that the cluster has no repository for, and amends their entries.
// Their states stay until --keep-deleted removes them, but no restore takes them for the latest.
func (s *saver) retireMisfiled(ctx context.Context, folders map[string]bool, listed listing, amended catalog) (failed []Failure) {
	holders := map[string]types.Summary{}
	for _, repos := range []map[string]types.Summary{listed.deleted, listed.live} {
		for _, repo := range repos {
			for _, name := range repo.Names {
				if folders[name] && name != repo.Name {
					holders[name] = repo
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		retired := false
		err := retry(ctx, func() error {
			return s.claim(ctx, name+repoSuffix, func(f folder) (err error) {
				retired, err = f.retire(name, holders[name])
				return err
			})
		})
		if err != nil {
			failed = append(failed, Failure{name, err.Error()})
		} else if retired {
			amended[name] = catalogEntry{Deleted: true}
			delete(folders, name)
		}
	}
	return failed
}

// retire marks a folder if it is of the repository that holds its name, which only the generation proves.
// It is no second folder until the true one has caught up with it.
func (f folder) retire(name string, holder types.Summary) (retired bool, _ error) {
	m, err := f.manifest(name)
	if err != nil {
		return false, err
	}
	own, _ := f.manifests(holder.Name) // Its own job has named any failure.
	for _, saved := range own {
		if saved.Generation == m.Generation && saved.Position >= m.Position {
			m.Deleted, m.SavedAs = time.Now().UTC(), holder.Name
		}
	}
	if m.SavedAs == "" && holder.Generation == m.Generation { // If it was deleted before any such run, this is its last state.
		m.Deleted = holder.Deleted
	}
	if m.Deleted.IsZero() {
		return false, nil
	}
	return true, f.putManifest(m, manifestName)
}
