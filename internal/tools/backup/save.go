package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// keep checks the files of a repository that the cluster does not have. If it was deleted, they stay, but out of a restore.
func (t *Transfer) keep(ctx context.Context, f folder, name string, tombstone types.Summary, mode Mode) (changed, marked bool, _ error) {
	m, err := f.latest(name)
	if err == nil {
		changed, err = t.markDeleted(f, m, tombstone)
	}
	if err != nil {
		return false, false, err
	}
	marked = changed || !m.Deleted.IsZero()
	if err = f.check(m.withoutPast(), mode); err == nil && mode.verifies() && m.SavedAs == "" {
		err = f.checkSavedLFS(ctx, m)
	}
	if err != nil {
		return changed, marked, fmt.Errorf("%w, and the cluster no longer has the repository", err)
	}
	return changed, marked, t.checkPast(f.checker(name, mode), manifestName, m)
}

// leave is keep for a repository that has been renamed out of the run's prefix. What is pushed to it now is another owner's.
func (t *Transfer) leave(ctx context.Context, f folder, name string, mode Mode) (marked bool, _ error) {
	if m, err := f.manifest(name); err == nil && !m.LeftPrefix {
		m.LeftPrefix = true
		if err := f.putManifest(m, manifestName); err != nil {
			return false, err
		}
	}
	_, marked, err := t.keep(ctx, f, name, types.Summary{}, mode)
	return marked, err
}

// save brings one repository's backup up to now or later. Family is how its family is locked.
func (s *saver) save(ctx context.Context, f folder, now types.Description, mode Mode, family lockKind) (changed bool, _ error) {
	if now.Head == protocol.RestoringHead {
		return false, errors.New("its restore has not finished, so its backup is left as it is")
	}
	last, err := f.manifest(now.Name)
	if err == nil {
		if err := s.lookUp(ctx, &last, now); err != nil {
			return false, err
		}
	}
	// After a prune the chain starts afresh, so that the destroyed objects leave the backup too.
	goesOn := manifest{Description: now}.follows(last) && last.Pruned.Equal(now.Pruned)
	if mode == trusting && !goesOn {
		return false, errNoIncrement
	}
	if errors.Is(err, errDamaged) || isMisfiled(err, now.Summary) {
		s.note(now.Name, "%v, so the repository is saved afresh", err)
		err = f.keepDamaged(now.Name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if last.Deleted.After(startOf(now.Generation)) {
		s.note(now.Name, "another cluster deleted it at %s, but this one serves it, so the backup has it again", last.Deleted.Format(time.RFC3339))
	}
	if err := f.date(last); err != nil {
		return false, err
	}
	m := manifest{Description: now, Bundles: []bundle{}, Tombstones: last.Tombstones}
	mends := false
	var ahead unbundling
	defer ahead.discard()
	if mode != Full && goesOn {
		if mode != trusting && last.Version != now.Version {
			ahead.begin(ctx, f, last)
		}
		switch damage := f.check(last, mode); {
		case isLoss(damage) && mode == trusting:
			return false, errNoIncrement
		case isLoss(damage):
			s.note(now.Name, "%v, so the repository is saved afresh", damage)
			mends = last.Version == now.Version && len(last.own()) == 1
		case damage != nil:
			return false, damage
		case last.firstWith(misordered) >= 0 && mode == Checked:
			s.note(now.Name, "stock Git cannot read one of its bundles, so the repository is saved afresh")
		case last.Version == now.Version && !s.isOutdated(last) && last.hasRewinds() && last.Deleted.IsZero():
			return false, s.saveUnchangedLFS(ctx, last, mode)
		case last.forgotten: // Bundles can build on any state, but what landing remembers may be of another history.
			m.Bundles, m.Empty = last.Bundles, last.Empty
		default:
			m.Bundles, m.Empty, m.Landings, m.RewindsFile = last.Bundles, last.Empty, last.Landings, last.RewindsFile
		}
	}
	if mends && family == shared && s.hasForks(now.Name) {
		return false, errLends
	}
	if err := s.addBundle(ctx, f, &m, plannedBundle{first: last.Generation == 0, mode: mode}); err != nil {
		return false, err
	}
	lfsErr := s.saveLFS(ctx, m, last.lfsSaved(), mode)
	if lfsErr != nil { // A store that is down, or has lost a file, must not cost the commits their backup. The next save tries again.
		m.LFSLacking = true
	}
	m, unverified := s.verifyNext(ctx, f, m, mode, &ahead)
	if damage := cmp.Or(m.flaw(), unverified); isLoss(damage) {
		if err := f.withdraw(last, m); err != nil {
			return false, err
		} else if mode == trusting {
			return false, errNoIncrement
		} else if mode == Quick { // The sizes did not show the damage.
			return s.save(ctx, f, now, Checked, family)
		}
		return false, fmt.Errorf("%w: %w", damage, errTransient)
	}
	// If Git could not run, as in a full $TMPDIR, the state is still better than none. Every save fails until it has its verdict.
	return true, cmp.Or(s.commit(ctx, f, last, m, mends), unverified, lfsErr)
}

// isOutdated reports whether a manifest lacks a checksum or a verdict, or would let in a release that knows nothing of its forks.
func (s *saver) isOutdated(m manifest) bool {
	return m.Layout == uncheckedLayout || m.awaitsVerdict() || m.Layout == wholeLayout && s.hasForks(m.Name)
}

// verifyNext is verify for a chain that is about to be listed.
func (s *saver) verifyNext(ctx context.Context, f folder, m manifest, mode Mode, ahead *unbundling) (manifest, error) {
	scratch := s.recent.take(m.Name)
	if early := ahead.take(); early.starts(m) {
		scratch.remove()
		scratch = &early
	} else {
		early.remove()
	}
	if mode == trusting {
		defer s.recent.keep(m.Name, scratch)
	} else {
		defer scratch.remove()
	}
	return f.verifyIn(ctx, m, scratch)
}

// withdraw removes the bundle that m would have added, and has last record what Git found. It fails if that bundle itself is at fault.
func (f folder) withdraw(last, m manifest) error {
	if added := m.lastBundle(); !slices.Contains(last.files(), added.stored) {
		if err := f.remove(added.File); err != nil {
			return err
		} else if added.Verdict == incomplete {
			return fmt.Errorf("the cluster has sent a pack that lacks objects: %w", errTransient)
		}
	}
	if last.takeVerdicts(m); last.flaw() == nil {
		return nil
	}
	return f.putManifest(last, manifestName)
}

// commit has m take the place of last.
func (s *saver) commit(ctx context.Context, f folder, last, m manifest, mends bool) (err error) {
	if err := s.keepIfDoubted(ctx, f, last, m); err != nil {
		return err
	}
	if mends && len(m.own()) == 1 && m.lastBundle().Position == m.Position {
		err = s.mend(ctx, f, last, m)
	} else if err = s.setAside(f, last, m); err == nil {
		err = f.putManifest(m, manifestName)
	}
	if err == nil && last.Generation == 0 {
		err = f.remove(draftName)
	}
	return err
}

// mend puts m in place, whose one bundle has the same state as a damaged one, so that no state is lost.
func (s *saver) mend(ctx context.Context, f folder, last, m manifest) error {
	damaged, sound := last.lastBundle(), &m.Bundles[len(m.Bundles)-1]
	m.Empty = last.Empty
	sound.Saved, sound.Position, sound.Version = cmp.Or(damaged.Saved, sound.Saved), damaged.Position, damaged.Version
	last.Expired = true
	if err := f.keepUntilExpiry(last); err != nil {
		return err
	}
	if err := f.putManifest(m, manifestName); err != nil {
		return err
	}
	if !s.hasForks(m.Name) {
		return nil
	}
	all, _ := s.readFamily(protocol.FamilyOf(m.Name)) // A fork that is missed keeps the damaged bundle from being removed.
	return s.substitute(ctx, f, damaged, m, all.borrowers())
}

// setAside keeps last under another name, unless next has all its bundles.
// It stays for good if it may have the only copy of some pushes, and otherwise until it expires.
func (t *Transfer) setAside(f folder, last, next manifest) error {
	last.Replaced = time.Now().UTC()
	switch {
	case last.Generation == 0:
		return nil
	case next.follows(last) && next.extends(last):
		return nil
	case next.follows(last):
		return f.keepUntilExpiry(last)
	}
	label := last.series()
	if last.series() == next.series() {
		label = fmt.Sprintf("%s-%.8s", last.series(), last.Version)
	}
	kept, err := f.putAside(last, label)
	if err == nil && last.Generation == next.Generation {
		t.note(last.Name, "the cluster may have lost pushes since the last run; the bundles that have them stay, with %s", kept)
	}
	return err
}

func (m manifest) extends(last manifest) bool {
	same := func(a, b bundle) bool { return a.File == b.File && a.Saved.Equal(b.Saved) }
	return (last.Empty.Saved.IsZero() || m.Empty.Saved.Equal(last.Empty.Saved)) &&
		len(m.Bundles) >= len(last.Bundles) && slices.EqualFunc(m.Bundles[:len(last.Bundles)], last.Bundles, same)
}

// addBundle makes m's bundles lead to the present references.
func (s *saver) addBundle(ctx context.Context, f folder, m *manifest, next plannedBundle) error {
	r, err := s.remote(m.Name, m.ObjectFormat)
	if err != nil {
		return err
	}
	all, listed, err := r.refsUnder(ctx, m.Description)
	if err != nil {
		return err
	}
	m.LFS = all[protocol.LFSFilesRef]
	if err := s.saveRewinds(ctx, f, r, m); err != nil {
		return err
	}
	if m.Landings, err = r.saveLandings(ctx, f, m.Landings); err != nil {
		return err
	}
	next.stamp = listed
	before, changed, err := f.refsAndChanges(*m)
	switch {
	case err == nil && maps.Equal(all, before) && !m.stamp().Saved.IsZero():
		return nil
	case err != nil && !isLoss(err):
		return err
	case len(all) == 0:
		m.Bundles, m.Empty = []bundle{}, listed
		return nil
	case err != nil:
		m.Bundles, m.Empty = nil, stamp{}
	case m.overgrown():
		m.Bundles, m.Empty = m.nextBase(), stamp{}
		if before, err = f.refs(*m); isLoss(err) {
			m.Bundles = nil
		} else if err != nil {
			return err
		}
	case s.follows:
		if h, deleted, worthwhile := partialHeader(before, changed, all); worthwhile {
			next.header, next.Partial, next.Deleted = h, true, deleted
		}
	}
	return s.fetchBundle(ctx, f, r, m, before, all, next)
}

// plannedBundle has a header only if it is partial.
type plannedBundle struct {
	bundle
	header bundleHeader
	// first says that the folder has no manifest.
	first bool
	// mode is that of the save, which may check the bundles that it borrows more closely than the run's does.
	mode Mode
}

// fetchBundle adds the bundle that takes m from one set of references to another.
func (s *saver) fetchBundle(ctx context.Context, f folder, r remote, m *manifest, before, all refs, next plannedBundle) error {
	// A bundle may require only commits, which only branches are sure to name.
	var wants []string
	haves := before.ids(branches)
	if len(m.Bundles) > 0 {
		wants = all.newSince(before)
	} else {
		if !next.mode.verifies() {
			next.mode = s.Mode
		}
		l, err := s.borrow(ctx, r, m.Description, next.mode)
		if err != nil {
			return err
		}
		m.Bundles, wants, haves = l.bundles, missing(all.ids(""), l.held), l.commits
	}
	label := m.nextLabel()
	if next.Partial {
		label += partialMark
	} else {
		next.header = bundleHeader{refs: all, needs: haves}
	}
	pack := func(w io.Writer) error { return r.fetchAll(ctx, wants, haves, all.ids(branches), w) }
	_, err := f.putBundle(label, types.UnescapeRef(m.Head), r.format, next.header, pack, func(b bundle) error {
		next.stored, next.HeaderSHA256 = b.stored, b.HeaderSHA256
		if m.Bundles = append(m.Bundles, next.bundle); next.first {
			return f.putManifest(*m, draftName)
		}
		return nil
	})
	return err
}
