package backup

// A chain expires in two steps. Its manifest is marked, and its files are then removed, the manifest last.
// So no state is listed whose files a run has removed, and the next run finishes whatever a failure leaves.
// Files are removed only once every manifest that could name them has been read: see tidyFamily.

import (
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
	// replacedMark is in the name of each manifest that expires, and doubtedMark in that of one that only a prune ends.
	replacedMark, doubtedMark = "-until-", "-doubted-"
)

type retentionFile struct {
	header
	Seconds int64 `json:"keep_seconds"`
}

// retention returns how long earlier states are kept, after changing that unless set is nil.
// The folder remembers it, so that a run without the flag cannot drop what other runs keep. The catalog has a second copy.
func (f folder) retention(set *time.Duration) (time.Duration, error) {
	saved := retentionFile{header{Layout: uncheckedLayout}, -1} // Earlier releases gave this file no layout.
	switch err := readJSON(f, retentionName, &saved); {
	case set != nil && *set < 0:
		return 0, errors.New("--keep must not be negative")
	case err != nil && !isLoss(err):
		return 0, err
	case set != nil:
		return *set, putJSON(f, retentionName, &retentionFile{Seconds: int64(set.Seconds())})
	case errors.Is(err, fs.ErrNotExist):
		copied, err := f.catalogFile()
		if keep := time.Duration(copied.KeepSeconds) * time.Second; err == nil && keep > defaultRetention {
			return f.retention(&keep)
		}
		return defaultRetention, err
	case err != nil, saved.Seconds < 0:
		return 0, fmt.Errorf("%s is damaged: give --keep to write it again", retentionName)
	}
	return time.Duration(saved.Seconds) * time.Second, nil
}

// markExpired marks the chains that were replaced longer ago than the retention, or that may have objects which a prune has destroyed.
// It returns all the repository's manifests.
func (s *saver) markExpired(f folder, repo string) (map[string]manifest, error) {
	chains, err := f.allManifests(repo)
	for name, m := range chains {
		isDue := strings.Contains(name, replacedMark) && time.Since(m.Replaced) >= s.retention
		if err == nil && expires(name) && !m.Expired && (isDue || m.precedesPruneOf(chains[manifestName])) {
			m.Expired = true
			chains[name], err = m, f.putManifest(m, name)
		}
	}
	return chains, err
}

// splitExpired parts a repository's manifests.
func splitExpired(chains map[string]manifest) (kept, expired map[string]manifest) {
	kept, expired = map[string]manifest{}, map[string]manifest{}
	for name, m := range chains {
		if m.Expired {
			expired[name] = m
		} else {
			kept[name] = m
		}
	}
	return kept, expired
}

// removeExpired removes those of a repository's chains that are marked. No fork may need their bundles.
func (f folder) removeExpired(chains map[string]manifest) error {
	kept, expired := splitExpired(chains)
	err := f.removeBundles(namedBy(expired), kept)
	pruned := func(m manifest) bool { return m.precedesPruneOf(kept[manifestName]) }
	if err == nil && slices.ContainsFunc(slices.Collect(maps.Values(expired)), pruned) {
		err = f.destroyOldVersions(namedBy(kept), time.Time{})
	}
	if err != nil {
		return err
	}
	return doAll(slices.Collect(maps.Keys(expired)), f.remove)
}

// precedesPruneOf reports whether m's chain began before the last prune that another manifest knows of. Another generation
// may be another cluster's, which never heard of that prune, so there only the clocks can tell.
func (m manifest) precedesPruneOf(other manifest) bool {
	// A former primary may bring a prune that never crossed. It was no part of a history that was saved after it, and did not know of it.
	isCopy := other.InheritedThrough != 0 && other.Promoted.IsZero()
	if m.Generation == other.Generation && (isCopy || other.switchedSince(m)) && m.stamp().Saved.After(other.Pruned) {
		return false
	}
	began := m.Empty.Saved
	if own := m.own(); len(own) > 0 {
		began = own[0].Saved
	}
	return m.Pruned.Before(other.Pruned) && (m.Generation == other.Generation || !began.After(other.Pruned))
}

func expires(manifest string) bool {
	return strings.Contains(manifest, replacedMark) || strings.Contains(manifest, doubtedMark)
}

// removeBundles spares those that a kept manifest names, and those of other folders.
func (f folder) removeBundles(files map[string]bool, kept map[string]manifest) error {
	needed := namedBy(kept)
	return doAll(slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(file string) bool { return needed[file] || path.Base(file) != file }), f.remove)
}
