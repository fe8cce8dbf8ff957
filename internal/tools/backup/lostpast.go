package backup

// The files of Rewinds and of rows only stop landings. So the loss of one costs no state: a restore has landings doubt every commit instead.

import (
	"cmp"
	"context"
	"fmt"

	"quorate/internal/api/types"
)

const doubtsAll = "landing takes every commit that is dated before the restore for too old to tell"

// withoutPast returns m with only the files that its states cannot do without.
func (m manifest) withoutPast() manifest {
	m.Landings, m.RewindsFile = nil, nil
	return m
}

// pastOnly returns a manifest with the files that withoutPast leaves out.
func (m manifest) pastOnly() manifest {
	m.Bundles = nil
	return m
}

// lackedPast returns m with only the files of Rewinds and of rows that can be read, and that the repository, which there describes, may need.
func (r remote) lackedPast(ctx context.Context, f folder, m manifest, there types.Description) (_ manifest, err error) {
	if err := r.lookUp(ctx, &m, there); err != nil {
		return m, err
	}
	if (manifest{Description: there}).follows(m) && !m.forgotten { // It saw all that itself.
		return m.withoutPast(), nil
	}
	needed := m.Landings
	if lacked, err := r.lackedLandings(ctx, f, m, there); err == nil {
		needed = lacked.Landings
	} else if !isLoss(err) {
		return m, err
	}
	var failure error
	isSound := func(s stored) bool {
		err := f.checkFile(m.Name, s)
		if !isLoss(err) {
			failure = cmp.Or(failure, err)
		} else if all, _ := f.manifests(m.Name); namedBy(all)[s.File] {
			m.lost = cmp.Or(m.lost, err)
		} else { // A doubt cannot be taken back, so it needs a manifest that still names the file.
			failure = cmp.Or(failure, fmt.Errorf("a backup has replaced %s meanwhile: %w", s.File, errTransient))
		}
		return err == nil
	}
	m.Landings = nil
	for _, l := range needed {
		if failure == nil && isSound(l.stored) {
			m.Landings = append(m.Landings, l)
		}
	}
	if m.RewindsFile != nil && !isSound(m.RewindsFile.stored) {
		m.Rewinds, m.RewindsFile = m.RewindsFile.Changed, nil
	}
	return m, failure
}
