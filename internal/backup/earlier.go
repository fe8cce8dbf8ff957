package backup

// Each bundle lists every reference, so each is one state of its repository, given the bundles before it.
// When a chain starts afresh, the old one stays under another manifest until its states have expired.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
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
	Seconds int64 `json:"keep_seconds"`
}

// retention returns how long earlier states are kept, after changing that unless set is nil.
// The folder remembers it, so that a run without the flag cannot drop what other runs keep.
func (f folder) retention(set *time.Duration) (time.Duration, error) {
	if set != nil && *set < 0 {
		return 0, errors.New("--keep must not be negative")
	} else if set != nil {
		return *set, putJSON(f, ".", retentionName, retentionFile{int64(set.Seconds())})
	}
	text, err := f.ReadFile(retentionName)
	if errors.Is(err, fs.ErrNotExist) {
		return defaultRetention, nil
	} else if err != nil {
		return 0, err
	}
	saved := retentionFile{Seconds: -1}
	if json.Unmarshal(text, &saved) != nil || saved.Seconds < 0 {
		return 0, fmt.Errorf("%s is damaged: give --keep to write it again", retentionName)
	}
	return time.Duration(saved.Seconds) * time.Second, nil
}

// expire removes the chains that were replaced more than keep ago, or that may have objects which a prune has destroyed.
func (f folder) expire(repo string, keep time.Duration) error {
	kept, err := f.manifests(repo, "")
	if err != nil {
		return err
	}
	expired, pruned := map[string]manifest{}, kept[manifestName].Pruned
	for name, m := range kept {
		if strings.Contains(name, replacedMark) && (time.Since(m.Replaced) >= keep || pruned.After(m.Pruned)) {
			expired[name] = m
			delete(kept, name)
		}
	}
	needed := namedBy(kept)
	// The manifests go last, so that the next run finishes what a crash leaves.
	for file := range namedBy(expired) {
		if needed[file] || path.Base(file) != file {
			continue
		}
		if err := f.Remove(fileOf(repo, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for name := range expired {
		err = errors.Join(err, f.Remove(fileOf(repo, name)))
	}
	return err
}

// states returns a manifest for each state that is kept of a repository, whose last bundle is that state's.
func (f folder) states(repo string) (states []manifest, _ error) {
	chains, err := f.manifests(repo, "")
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		f.date(chain)
		for i, b := range chain.Bundles {
			if b.Saved.IsZero() { // Its file is gone, and the later bundles need it.
				break
			}
			state := chain
			state.Bundles = chain.Bundles[:i+1]
			states = append(states, state)
		}
	}
	return states, nil
}

// date gives each of m's bundles that an earlier release wrote the time of its file. It was saved then or before.
func (f folder) date(m manifest) {
	for i, b := range m.Bundles {
		if !b.Saved.IsZero() {
			continue
		}
		if info, err := f.Stat(fileOf(m.Name, b.File)); err == nil {
			m.Bundles[i].Saved = info.ModTime().UTC()
		}
	}
}

func (m manifest) lastBundle() bundle { return m.Bundles[len(m.Bundles)-1] }
