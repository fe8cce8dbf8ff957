package backup

// This file finds the folders that an operator's names or prefix mean. Only a manifest says what a repository was called.
// The catalog is written later, and a killed run or an earlier release may have left it behind, so it only says where to look first.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// selected returns stored names. It includes the repositories that cannot be read, so that each fails by its name.
// Whoever reads one again must ask Selection.takes. It also returns those that it leaves out because they are marked as deleted.
func (t *Transfer) selected(ctx context.Context, f folder, s *Selection) (names, deleted []string, _ error) {
	if len(s.Names) == 0 {
		return f.selectedByPrefix(*s)
	}
	hints, _ := f.catalogFile() // Without it, every folder is read.
	everything := sync.OnceValues(f.everyManifest)
	s.asked = map[string]string{}
	for _, name := range s.Names {
		stored, err := t.folderInCluster(ctx, f, name)
		if err == nil && stored == "" {
			stored, err = f.folderNamed(name, hints.Repos, everything)
		}
		if err != nil {
			return nil, nil, err
		}
		s.asked[stored] = name
	}
	return slices.Sorted(maps.Keys(s.asked)), nil, nil
}

// folderInCluster returns the folder of the repository that has a name in the cluster, or nothing if there is no such folder.
func (t *Transfer) folderInCluster(ctx context.Context, f folder, name string) (string, error) {
	if err := protocol.ValidRepoName(name); err != nil {
		return "", err
	}
	there, err := t.resolve(ctx, name)
	if client.Status(err) == http.StatusTemporaryRedirect {
		return "", err
	} else if err != nil || there.Purged { // Its own job meets an outage, and checks the name again.
		return "", nil //nolint:nilerr // See above.
	}
	stored := cmp.Or(there.StoredName, name)
	if m, err := f.latest(stored); errors.Is(err, errNoFolder) || m.SavedAs != "" {
		return "", nil
	}
	return stored, nil
}

// savedChain is a manifest, and its file in its repository's folder.
type savedChain struct {
	manifest
	file string
}

// everyManifest returns the manifests of all folders that can be read, without their lists of files.
func (f folder) everyManifest() ([]savedChain, error) {
	folders, err := f.folders()
	if err != nil {
		return nil, err
	}
	found, err := readAll(folders, func(repo string) (all []savedChain, _ error) {
		var chains map[string]manifest
		err := retry(f.ctx, func() (err error) {
			chains, err = f.manifests(repo)
			return err
		})
		for file, m := range chains {
			brief := manifest{Empty: m.stamp(), Replaced: m.Replaced, Expired: m.Expired, SavedAs: m.SavedAs}
			brief.Summary = m.Summary
			all = append(all, savedChain{brief, file})
		}
		if isLoss(err) || errors.As(err, new(misplacedError)) { // Every run of the backup names those.
			err = nil
		}
		return all, err
	})
	return slices.Concat(found...), err
}

// folderNamed returns the folder of the repository that last had a name. A purge frees a name, so several may have had it.
func (f folder) folderNamed(name string, hints catalog, everything func() ([]savedChain, error)) (string, error) {
	var candidates []savedChain
	likely := []string{name}
	for stored, entry := range hints {
		if entry.Name == name {
			likely = append(likely, stored)
		}
	}
	for _, stored := range likely {
		switch m, err := f.latest(stored); {
		case errors.Is(err, errNoFolder):
		case err != nil: // Its own job names the failure, or finds that it has another name.
			return stored, nil //nolint:nilerr // See above.
		case presentName(m.Summary) == name && m.Deleted.IsZero():
			candidates = append(candidates, savedChain{m, manifestName})
		}
	}
	if len(candidates) > 0 {
		return slices.MaxFunc(candidates, byLastUse).Name, nil
	}
	all, err := everything()
	if err != nil {
		return "", err
	}
	return lastNamed(name, all)
}

// lastNamed is folderNamed among all manifests.
func lastNamed(name string, all []savedChain) (string, error) {
	latest := map[string]savedChain{}
	for _, c := range all {
		if c.file == manifestName {
			latest[c.Name] = c
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(all), func(c savedChain) bool {
		if last := latest[c.Name]; c.file != manifestName {
			return c.Expired || presentName(c.Summary) != name || c.Generation == last.Generation || last.hadName(name) && c.Deleted.IsZero()
		}
		return presentName(c.Summary) != name || c.SavedAs != ""
	})
	if len(candidates) == 0 {
		for _, stored := range slices.Sorted(maps.Keys(latest)) {
			if c := latest[stored]; c.hadName(name) && c.SavedAs == "" {
				return "", errRenamedInBackup(name, presentName(c.Summary))
			}
		}
		return "", fmt.Errorf("%s: %w", name, errNotSaved)
	}
	last := slices.MaxFunc(candidates, byLastUse)
	if last.file != manifestName && presentName(latest[last.Name].Summary) != name {
		return "", fmt.Errorf("the repository that last had the name %s is in %s, and a later one has its folder: "+
			"to restore it, rename that file to %s in a copy of the backup", name, fileOf(last.Name, last.file), manifestName)
	}
	return last.Name, nil
}

// hadName reports whether a name is the saved repository's present, stored or former one.
func (m manifest) hadName(name string) bool { return m.Name == name || slices.Contains(m.Names, name) }

// byLastUse orders repositories of one name by when they are last known to have had it. One that still exists comes last.
func byLastUse(a, b savedChain) int {
	end := func(c savedChain) time.Time {
		if c.file == manifestName && c.Deleted.IsZero() {
			return time.Unix(1<<40, 0)
		}
		return cmp.Or(c.Deleted, c.Replaced)
	}
	return cmp.Or(end(a).Compare(end(b)), a.stamp().Saved.Compare(b.stamp().Saved))
}

func errRenamedInBackup(former, present string) error {
	return fmt.Errorf("the backup has %s under its later name %s: to restore that repository, give that name", former, present)
}

// selectedByPrefix reads the latest manifest of every folder, as any may have been renamed into the prefix.
func (f folder) selectedByPrefix(s Selection) (names, deleted []string, _ error) {
	all, err := f.catalog()
	listed := all.names("")
	type verdict struct{ leftOut, marked bool }
	verdicts, readErr := readAll(listed, func(name string) (verdict, error) {
		var m manifest
		err := retry(f.ctx, func() (err error) {
			m, err = f.latest(name)
			return err
		})
		switch {
		case errors.Is(err, bucket.ErrUnreachable):
			return verdict{}, err
		case err != nil:
			return verdict{leftOut: !all[name].isUnder(name, s.Prefix) || errors.Is(err, errNoFolder) && all[name].Deleted != s.Deleted}, nil
		case !strings.HasPrefix(presentName(m.Summary), s.Prefix):
			return verdict{leftOut: true}, nil
		}
		return verdict{!s.takes(m), !m.Deleted.IsZero()}, nil
	})
	for i, v := range verdicts {
		if !v.leftOut {
			names = append(names, listed[i])
		} else if v.marked {
			deleted = append(deleted, listed[i])
		}
	}
	if err == nil && len(names)+len(deleted) == 0 {
		err = errNotSaved
	}
	return names, deleted, cmp.Or(readErr, err)
}

// foldersOnceNamed returns the folders in which any state is of a repository that had a name.
func (f folder) foldersOnceNamed(name string) ([]string, error) {
	all, err := f.everyManifest()
	hints, hintsErr := f.catalogFile() // They stand in for a manifest that cannot be read.
	found := map[string]bool{name: true}
	for _, c := range all {
		if c.hadName(name) {
			found[c.Name] = true
		}
	}
	for stored, entry := range hints.Repos {
		if entry.Name == name {
			found[stored] = true
		}
	}
	return slices.Sorted(maps.Keys(found)), cmp.Or(err, hintsErr)
}
