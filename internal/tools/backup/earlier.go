package backup

// Each bundle is one state of its repository, given the bundles before it.
// When a chain starts afresh, the old one stays under another manifest until its states have expired.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// checkEarlier names each manifest that is set aside, and whose states could not all be restored.
func (t *Transfer) checkEarlier(f folder, repo string, mode Mode) error {
	kept, err := f.manifests(repo)
	kept, _ = splitExpired(kept)
	delete(kept, manifestName)
	check := f.checker(repo, mode)
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		if damage := cmp.Or(check(kept[name].withoutPast()), kept[name].flaw()); isLoss(damage) {
			err = errors.Join(err, fmt.Errorf("earlier states cannot be restored, as %w: put it back from a copy, "+
				"or give them up by removing %s and the bundles that only it names", damage, name))
		} else if damage != nil {
			return damage
		} else if damage = t.checkPast(check, name, kept[name]); damage != nil {
			return damage
		} else if mode.verifies() && !expires(name) { // It is of another history, whose files the cluster does not list.
			if damage = f.checkSavedLFS(f.ctx, kept[name]); damage != nil {
				err = errors.Join(err, fmt.Errorf("the state of %s cannot be restored whole: %w", name, damage))
			}
		}
	}
	return err
}

// checkPast is for a manifest that no run can save afresh. If it has lost a file of landings or of Rewinds, that is only named:
// its states can do without, and the one way to end a failure would be to remove them.
func (t *Transfer) checkPast(check func(manifest) error, file string, m manifest) error {
	damage := check(m.pastOnly())
	if isLoss(damage) {
		t.note(m.Name, "%v; the states of %s can be restored without it, but then %s", damage, file, doubtsAll)
		return nil
	}
	return damage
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

// states returns a manifest for each state that is kept of a repository, whose last bundle is that state's.
func (f folder) states(repo string) (states []manifest, _ error) {
	chains, err := f.manifests(repo)
	if err != nil {
		return nil, err
	}
	chains, _ = splitExpired(chains)
	for name, chain := range chains {
		if err := f.date(chain); err != nil {
			return nil, err
		}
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
func (f folder) date(m manifest) error {
	for i, b := range m.Bundles {
		if !b.Saved.IsZero() {
			continue
		}
		if info, err := f.Stat(f.ctx, fileOf(m.Name, b.File)); err == nil {
			m.Bundles[i].Saved = info.Modified
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (m manifest) lastBundle() bundle { return m.Bundles[len(m.Bundles)-1] }
