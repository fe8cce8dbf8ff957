package backup

// A chain may start with a base: bundles that supply objects, and are no states of its own. A fork's base is borrowed from
// another folder, and comes first. A long chain leaves its heavy bundles to the next as a base, so that they are not copied again.

import (
	"path"
	"path/filepath"
	"slices"
	"time"
)

// A chain ends at maxChain states. Once it is minAge old, it ends from minChain states if the later ones outweigh the first.
const (
	minChain, maxChain = 10, 100
	minAge             = 24 * time.Hour
)

func (m manifest) base() []bundle {
	return m.Bundles[:max(slices.IndexFunc(m.Bundles, func(b bundle) bool { return !b.Base }), 0)]
}

func (m manifest) overgrown() bool {
	first := len(m.base())
	states := m.Bundles[first:]
	return len(states) >= maxChain ||
		len(states) >= minChain && time.Since(states[0].Saved) >= minAge && weight(states[1:]) > weight(m.Bundles[:first+1])
}

// nextBase returns the bundles that each outweigh all after them. So a byte is copied again only as often as the data after it doubles.
func (m manifest) nextBase() []bundle {
	kept := len(m.borrowed())
	for kept < len(m.Bundles) && m.Bundles[kept].Bytes > weight(m.Bundles[kept+1:]) {
		kept++
	}
	if kept == len(m.borrowed()) {
		return nil
	}
	return asBase(m.Bundles[:kept], m.Name, m.Name)
}

func weight(bundles []bundle) (bytes int64) {
	for _, b := range bundles {
		bytes += b.Bytes
	}
	return bytes
}

// borrowed returns the bundles that are in other folders.
func (m manifest) borrowed() []bundle {
	n := 0
	for n < len(m.Bundles) && m.Bundles[n].Base && path.Base(m.Bundles[n].File) != m.Bundles[n].File {
		n++
	}
	return m.Bundles[:n]
}

func (m manifest) own() []bundle { return m.Bundles[len(m.borrowed()):] }

// asBase returns the entries that one repository needs for the bundles of another's manifest.
func asBase(bundles []bundle, from, to string) []bundle {
	bundles = slices.Clone(bundles)
	for i, b := range bundles {
		bundles[i].File, bundles[i].Base = relative(to, fileOf(from, b.File)), true
	}
	return bundles
}

// relative undoes fileOf.
func relative(repo, key string) string {
	name, _ := filepath.Rel("/"+repo+repoSuffix, "/"+key) // It cannot fail for two absolute paths.
	return name
}

// chainOf returns a manifest that will do for reading some of a repository's bundles.
func chainOf(repo string, bundles []bundle) (m manifest) {
	m.Name, m.Bundles = repo, bundles
	return m
}
