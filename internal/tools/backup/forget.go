package backup

// With Options.KeepDeleted, a run removes the folders of repositories that were deleted longer ago than that.
//
// Invariants:
//   - Only a folder whose latest manifest is marked as deleted goes, and never one whose name the cluster serves.
//   - No folder goes while a fork borrows from it. tidyFamily first moves what forks need to the pool.
//   - That manifest goes last. A run starts here, so it finishes what a killed run has left before it would miss the other files.

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
)

// forgetDeleted removes those of some repositories that are due, and marks their entries as forgotten. It returns their names.
func (s *saver) forgetDeleted(ctx context.Context, entries catalog, listed listing) (gone []string, failed []Failure) {
	if s.KeepDeleted == nil || listed.incomplete != nil {
		return nil, nil
	}
	families := map[string][]string{}
	for name, entry := range entries {
		if _, live := listed.live[name]; entry.Deleted && !live && entry.isUnder(name, s.Prefix) {
			families[protocol.FamilyOf(name)] = append(families[protocol.FamilyOf(name)], name)
		}
	}
	var mu sync.Mutex
	_ = doAll(slices.Collect(maps.Keys(families)), func(family string) error { // Each failure is its family's alone.
		var removed []string
		err := retry(ctx, func() error {
			more, err := s.forgetInFamily(ctx, family, families[family], listed)
			removed = append(removed, more...)
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		if gone = append(gone, removed...); err != nil {
			failed = append(failed, Failure{family, "no more of its deleted repositories are removed from the backup: " + err.Error()})
		}
		return nil
	})
	for _, name := range gone {
		entries[name] = catalogEntry{forgotten: true}
	}
	if len(gone) > 0 {
		s.note(wholeCluster, "removed from the backup, as they were deleted over %v ago: %d repositories", *s.KeepDeleted, len(gone))
	}
	return gone, failed
}

// forgetAgain is forgetDeleted for the entries that a run has amended, and for the families in which it failed at the run's start.
func (s *saver) forgetAgain(ctx context.Context, all, amended catalog, failed []Failure, listed listing) []Failure {
	entries, again := maps.Clone(amended), map[string]bool{}
	for _, failure := range failed {
		again[failure.Name] = true
	}
	for name, entry := range all {
		if _, has := entries[name]; !has && again[protocol.FamilyOf(name)] {
			entries[name] = entry
		}
	}
	gone, failed := s.forgetDeleted(ctx, entries, listed)
	for _, name := range gone {
		amended[name] = entries[name]
	}
	return failed
}

func (s *saver) forgetInFamily(ctx context.Context, name string, deleted []string, listed listing) (gone []string, _ error) {
	defer s.lockFamily(ctx, name, exclusive)()
	all, err := s.readFamily(name)
	if err != nil {
		return nil, err
	}
	lends := map[string]bool{}
	for _, b := range all.borrowers() {
		for _, lent := range b.borrowed() {
			lends[path.Dir(fileOf(b.Name, lent.File))] = true
		}
	}
	due := slices.DeleteFunc(slices.Clone(deleted), func(repo string) bool {
		since := all[repo][manifestName].Deleted
		if tombstone := listed.deleted[repo]; all[repo][manifestName].wasDeletedAgain(tombstone) {
			since = tombstone.Deleted
		}
		return since.IsZero() || time.Since(since) < *s.KeepDeleted || lends[repo+repoSuffix]
	})
	for _, repo := range due {
		delete(all, repo)
	}
	maps.DeleteFunc(all, func(_ string, chains map[string]manifest) bool { return len(chains) == 0 })
	if len(due) > 0 && len(all) == 0 { // First, as nothing would lead a later run to these.
		if err := s.removeTree(ctx, path.Join(lfsFolder, protocol.LFSFolder(name))); err != nil {
			return nil, err
		}
	}
	var mu sync.Mutex
	err = doAll(due, func(repo string) error {
		err := s.claim(ctx, repo+repoSuffix, folder.removeAll)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			gone = append(gone, repo)
		}
		return err
	})
	if err != nil || len(due) == 0 || !s.hasForks(name) {
		return gone, err
	}
	return gone, s.claim(ctx, name+poolSuffix, func(pool folder) error { return pool.removeUnneeded(all.borrowers()) })
}

// removeAll empties the folder that is claimed. The manifests go after the files that they name, and the latest after the others.
func (f folder) removeAll() error {
	listing, err := f.list(f.claimed.dir)
	var steps [3][]string
	for _, entry := range listing {
		switch {
		case !entry.Type.IsRegular():
		case entry.Name == manifestName:
			steps[2] = append(steps[2], entry.Name)
		case isManifest(entry.Name):
			steps[1] = append(steps[1], entry.Name)
		default:
			steps[0] = append(steps[0], entry.Name)
		}
	}
	for i := 0; i < len(steps) && err == nil; i++ {
		err = doAll(steps[i], f.remove)
	}
	return err
}

// removeTree removes a folder of folders of files, if there is one.
func (s *saver) removeTree(ctx context.Context, dir string) error {
	inner, err := s.folder.list(dir)
	if err != nil || len(inner) == 0 {
		return err
	}
	return s.claim(ctx, dir, func(folder) error {
		return doAll(inner, func(entry bucket.Info) error {
			if !entry.Type.IsDir() || strings.HasPrefix(entry.Name, bucket.PartialPrefix) {
				return nil
			}
			return s.claim(ctx, path.Join(dir, entry.Name), folder.removeAll)
		})
	})
}
