package backup

// Only a fork's manifests say what it has borrowed. So no bundle of a family with forks is removed until all its manifests have been read,
// every bundle in its folders is named by one, and no other job can borrow meanwhile.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"quorate/internal/protocol"
)

// family has the manifests of each repository of one, by their files' names.
type family map[string]map[string]manifest

func (s *sharing) lockFamily(ctx context.Context, repo string, kind lockKind) (unlock func()) {
	return s.families.lock(ctx, protocol.FamilyOf(repo), kind)
}

// readFamily returns what it can read, and an error unless that is all. The caller has the family to itself.
func (s *saver) readFamily(name string) (family, error) {
	type outcome struct {
		chains map[string]manifest
		err    error
	}
	repos := append([]string{name}, s.membersOf(name)...)
	read, _ := readAll(repos, func(repo string) (outcome, error) {
		chains, err := s.folder.allManifests(repo)
		return outcome{chains, err}, nil
	})
	all, err := family{}, error(nil)
	for i, o := range read {
		if all[repos[i]] = o.chains; err == nil && o.err != nil {
			err = fmt.Errorf("no bundle that a fork may need is moved or removed while %w", o.err)
		}
	}
	return all, err
}

func (all family) borrowers() (found []*borrower) {
	for _, repo := range slices.Sorted(maps.Keys(all)) {
		for _, file := range slices.Sorted(maps.Keys(all[repo])) {
			if m := all[repo][file]; !m.Expired && len(m.borrowed()) > 0 && len(m.own()) > 0 {
				found = append(found, &borrower{m, file})
			}
		}
	}
	return found
}

// lasts reports whether forks may rely on one of a repository's chains: it is kept, and nobody has reason to remove it by hand.
func lasts(chains map[string]manifest, file string) bool {
	return chains[manifestName].Deleted.IsZero() && !chains[file].Expired && (file == manifestName || expires(file))
}

// recalled returns what tells the files that forks must stop relying on, by their keys.
func (all family) recalled() func(key string) bool {
	lasting := map[string]bool{}
	for repo, chains := range all {
		for file, m := range chains {
			for _, b := range m.own() {
				lasting[fileOf(repo, b.File)] = lasting[fileOf(repo, b.File)] || lasts(chains, file)
			}
		}
	}
	return func(key string) bool { return strings.HasSuffix(path.Dir(key), repoSuffix) && !lasting[key] }
}

// tidyFamilies calls tidyFamily for those of some repositories that have forks.
func (s *saver) tidyFamilies(ctx context.Context, repos []string) (failed []Failure) {
	names := map[string]bool{}
	for _, repo := range repos {
		if s.hasForks(repo) {
			names[protocol.FamilyOf(repo)] = true
		}
	}
	sorted := slices.Sorted(maps.Keys(names))
	outcomes, _ := readAll(sorted, func(name string) (failure, _ error) {
		return retry(ctx, func() error { return s.tidyFamily(ctx, name) }), nil
	})
	for i, err := range outcomes {
		if err != nil {
			failed = append(failed, Failure{sorted[i], err.Error()})
		}
	}
	return failed
}

// tidyFamily moves to the pool what forks need of chains that do not last, and then removes those that have expired.
func (s *saver) tidyFamily(ctx context.Context, name string) error {
	defer s.lockFamily(ctx, name, exclusive)()
	all, err := s.readFamily(name)
	if err != nil {
		return err
	}
	borrowers, recalled := all.borrowers(), all.recalled()
	if err := s.fillPool(ctx, name, borrowers, recalled); err != nil {
		return err
	}
	lends, held := map[string]bool{}, map[string]bool{}
	for _, b := range borrowers {
		for _, lent := range b.borrowed() {
			key := fileOf(b.Name, lent.File)
			if lends[path.Dir(key)] = true; recalled(key) && !held[path.Dir(key)] {
				held[path.Dir(key)] = true
				err = errors.Join(err, fmt.Errorf("%s has a lost or damaged bundle, so what it needs of %s cannot move to the pool", fileOf(b.Name, b.file), key))
			}
		}
	}
	return errors.Join(err, doAll(slices.Collect(maps.Keys(all)), func(repo string) error {
		dir := repo + repoSuffix
		if _, expired := splitExpired(all[repo]); len(expired) == 0 && !lends[dir] {
			return nil
		}
		return s.claim(ctx, dir, func(f folder) error {
			if lends[dir] {
				if err := f.markLent(repo); err != nil || held[dir] {
					return err
				}
			}
			return f.removeExpired(all[repo])
		})
	}))
}
