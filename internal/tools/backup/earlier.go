package backup

// Each bundle is one state of its repository, given the bundles before it.
// When a chain starts afresh, the old one stays under another manifest until its states have expired.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

const (
	// defaultRetention is well past the nodes' default history.
	defaultRetention = 30 * 24 * time.Hour
	retentionName    = "@retention.json"
	// replacedMark is in the name of each manifest that expires.
	replacedMark = "-until-"
)

type retentionFile struct {
	header
	Seconds int64 `json:"keep_seconds"`
}

// retention returns how long earlier states are kept, after changing that unless set is nil.
// The folder remembers it, so that a run without the flag cannot drop what other runs keep.
func (f folder) retention(set *time.Duration) (time.Duration, error) {
	saved := retentionFile{header{Layout: uncheckedLayout}, -1} // Earlier releases gave this file no layout.
	switch err := readJSON(f, retentionName, &saved); {
	case set != nil && *set < 0:
		return 0, errors.New("--keep must not be negative")
	case set != nil:
		return *set, putJSON(f, retentionName, &retentionFile{Seconds: int64(set.Seconds())})
	case errors.Is(err, fs.ErrNotExist):
		return defaultRetention, nil
	case errors.Is(err, errDamaged), err == nil && saved.Seconds < 0:
		return 0, fmt.Errorf("%s is damaged: give --keep to write it again", retentionName)
	case err != nil:
		return 0, err
	}
	return time.Duration(saved.Seconds) * time.Second, nil
}

// checkEarlier names each manifest that is set aside, and whose states could not all be restored.
func (f folder) checkEarlier(repo string, mode Mode) error {
	kept, err := f.manifests(repo)
	delete(kept, manifestName)
	check := f.checker(repo, mode)
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		if damage := check(kept[name]); isLoss(damage) {
			err = errors.Join(err, fmt.Errorf("earlier states cannot be restored, as %w: put it back from a copy, or give them up by removing %s and its bundles", damage, name))
		} else if damage != nil {
			return damage
		}
	}
	return err
}

// keepUntilExpiry sets a chain aside for its earlier states.
func (f folder) keepUntilExpiry(m manifest) error {
	m.Replaced = time.Now().UTC()
	_, err := f.putAside(m, fmt.Sprint(m.series(), replacedMark, m.Replaced.UnixMilli()))
	return err
}

// putAside writes a manifest under a name that no other has, and returns that name.
func (f folder) putAside(m manifest, label string) (string, error) {
	for name, n := "manifest-"+label+".json", 2; ; name, n = fmt.Sprintf("manifest-%s-%d.json", label, n), n+1 {
		there, err := f.readManifest(m.Name, name)
		switch {
		case errors.Is(err, fs.ErrNotExist), err == nil && there.Version == m.Version && m.extends(there):
			return name, f.putManifest(m, name)
		case err != nil && !errors.Is(err, errDamaged):
			return "", err
		}
	}
}

// adoptStrays keeps, as earlier states, the bundles of now's series that no manifest names. They may be a crashed run's,
// but their manifest may as well have been lost, damaged or overwritten. So only expiry removes a bundle.
func (s *saver) adoptStrays(ctx context.Context, f folder, now manifest) error {
	kept, err := f.manifests(now.Name)
	if err != nil {
		return nil //nolint:nilerr // The manifest that cannot be read may name them, and expire reports it.
	}
	strays, err := f.strays(now.Name, kept)
	strays = slices.DeleteFunc(strays, func(name string) bool { return !strings.HasPrefix(name, now.series()+"-") })
	if err != nil || len(strays) == 0 {
		return err
	}
	now.Bundles = nil
	slices.Sort(strays)
	for _, name := range strays {
		b, err := f.describeBundle(now.Name, name)
		if err != nil {
			return err
		}
		if b.Saved.Before(now.Pruned) { // So it expires at once.
			now.Pruned = time.Time{}
		}
		now.Bundles = append(now.Bundles, b)
	}
	// Only the first of a chain stands alone. The others need bundles with lower numbers, and more of those do no harm.
	if last := kept[manifestName]; last.series() == now.series() {
		now.Bundles = slices.Concat(last.Bundles, now.Bundles)
		if last.precedesPruneOf(now) {
			now.Pruned = last.Pruned
		}
	} else {
		offer, _, err := s.offerTo(ctx, now.Description)
		if err != nil {
			return err
		}
		now.Bundles = slices.Concat(offer.bundles, now.Bundles)
	}
	return f.keepUntilExpiry(now)
}

// expire removes the chains that were replaced more than keep ago, or that may have objects which a prune has destroyed.
func (s *saver) expire(ctx context.Context, f folder, repo string) error {
	kept, err := f.manifests(repo)
	if err != nil {
		return fmt.Errorf("%w; no earlier state expires until that file is put back from a copy, or removed", err)
	}
	expired, latest, pruned := map[string]manifest{}, kept[manifestName], false
	for name, m := range kept {
		if expires(name) && (time.Since(m.Replaced) >= s.retention || m.precedesPruneOf(latest)) {
			expired[name], pruned = m, pruned || m.precedesPruneOf(latest)
			delete(kept, name)
		}
	}
	if err := s.recall(ctx, f, repo, kept); err != nil {
		return err
	}
	// The manifests go last, so that the next run finishes what a crash leaves.
	if err := f.removeBundles(namedBy(expired), kept); err != nil {
		return err
	}
	if pruned {
		err = f.destroyOldVersions(repo+repoSuffix, namedBy(kept))
	}
	for name := range expired {
		err = errors.Join(err, f.remove(name))
	}
	return errors.Join(err, f.removeStrayLandings(repo, kept))
}

// precedesPruneOf reports whether m's chain began before the last prune that another manifest knows of. Another generation
// may be another cluster's, which never heard of that prune, so there only the clocks can tell.
func (m manifest) precedesPruneOf(other manifest) bool {
	began := m.Empty.Saved
	if own := m.own(); len(own) > 0 {
		began = own[0].Saved
	}
	return m.Pruned.Before(other.Pruned) && (m.Generation == other.Generation || !began.After(other.Pruned))
}

func expires(manifest string) bool { return strings.Contains(manifest, replacedMark) }

// removeBundles spares those that a kept manifest names, and those of other folders.
func (f folder) removeBundles(files map[string]bool, kept map[string]manifest) error {
	needed := namedBy(kept)
	return doAll(slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(file string) bool { return needed[file] || path.Base(file) != file }), f.remove)
}

// states returns a manifest for each state that is kept of a repository, whose last bundle is that state's.
func (f folder) states(repo string) (states []manifest, _ error) {
	chains, err := f.manifests(repo)
	if err != nil {
		return nil, err
	}
	for name, chain := range chains {
		f.date(chain)
		if name == manifestName { // It may have been renamed to that.
			chain.Replaced = time.Time{}
		} else if chain.Replaced.IsZero() {
			if chain.Replaced, err = f.setAsideAt(repo, name, chains); err != nil {
				return nil, err
			}
		}
		if !chain.Empty.Saved.IsZero() {
			state := chain
			state.Bundles = nil
			states = append(states, state)
		}
		for i, b := range chain.Bundles {
			if b.Saved.IsZero() { // Its file is gone, and the later bundles need it.
				break
			}
			if state := chain; !b.Base {
				state.Bundles = chain.Bundles[:i+1]
				states = append(states, state)
			}
		}
	}
	return states, nil
}

// setAsideAt returns when an earlier release, which did not record it, replaced one of a repository's chains. That is the time
// of its manifest's file. As a copy may have made that later, it is no later than the start of the next generation.
// One that began before the chain's last state is a standby's, whose start ended nothing.
func (f folder) setAsideAt(repo, name string, chains map[string]manifest) (time.Time, error) {
	info, err := f.Stat(f.ctx, fileOf(repo, name))
	if err != nil {
		return time.Time{}, err
	}
	saved, replaced := chains[name].stamp().Saved, info.Modified
	for _, other := range chains {
		if start := startOf(other.Generation); other.Generation > chains[name].Generation && start.After(saved) && start.Before(replaced) {
			replaced = start
		}
	}
	if replaced.Before(saved) {
		return saved, nil
	}
	return replaced, nil
}

// date gives each of m's bundles that an earlier release wrote the time of its file. It was saved then or before.
func (f folder) date(m manifest) {
	for i, b := range m.Bundles {
		if !b.Saved.IsZero() {
			continue
		}
		if info, err := f.Stat(f.ctx, fileOf(m.Name, b.File)); err == nil {
			m.Bundles[i].Saved = info.Modified
		}
	}
}

func (m manifest) lastBundle() bundle { return m.Bundles[len(m.Bundles)-1] }
