package backup

import (
	"fmt"
	"maps"
	"strings"

	"quorate/internal/api/types"
)

// A run that follows the feed may save a repository every few seconds, which would be mostly lists of references if each bundle had them all.

const (
	// partialMark is in the name of each partial bundle.
	partialMark = "-changes"
	// manyRefs is how many references make partial bundles worth while, as long as those have under an eighth of them.
	manyRefs, partialShare = 256, 8
)

// refs returns the references of a manifest's last state.
func (f folder) refs(m manifest) (refs, error) {
	all, _, err := f.refsAndChanges(m)
	return all, err
}

// refsAndChanges also returns those that the last bundle lists, if it is partial.
func (f folder) refsAndChanges(m manifest) (all, changed refs, _ error) {
	if len(m.Bundles) == 0 {
		return nil, nil, nil
	}
	whole := len(m.Bundles) - 1
	for whole >= 0 && m.Bundles[whole].Partial {
		whole--
	}
	if whole < 0 {
		return nil, nil, fmt.Errorf("the chain of %s is %w: no bundle lists every reference", m.lastBundle().File, errDamaged)
	}
	h, err := f.readHeader(m.Name, m.Bundles[whole])
	if err != nil || !m.lastBundle().Partial {
		return h.refs, nil, err
	}
	for _, b := range m.Bundles[whole+1:] {
		for _, ref := range b.Deleted {
			delete(h.refs, types.UnescapeRef(ref))
		}
	}
	last, err := f.readHeader(m.Name, m.lastBundle())
	maps.Copy(h.refs, last.refs)
	return h.refs, last.refs, err
}

// partialHeader returns what a partial bundle needs to go from before to all, unless a whole list is better.
// Changed are the references that the bundle before lists, if that is partial.
func partialHeader(before, changed, all refs) (h bundleHeader, deleted []string, worthwhile bool) {
	if len(all) < manyRefs {
		return h, nil, false
	}
	h.refs = refs{}
	maps.Copy(h.refs, changed)
	for _, u := range before.changes(all) {
		if h.refs[u.ref] = u.new; u.new == "" {
			delete(h.refs, u.ref)
			deleted = append(deleted, types.EscapeRef(u.ref))
		} else if u.old != "" && strings.HasPrefix(u.ref, branches) {
			h.needs = append(h.needs, u.old)
		}
	}
	if len(h.refs) == 0 { // Git takes no bundle without one.
		first := all.names()[0]
		h.refs[first] = all[first]
	}
	return h, deleted, len(h.refs)+len(deleted) < len(all)/partialShare
}
