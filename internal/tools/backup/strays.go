package backup

// A stray is a bundle that no manifest names. It may be a killed run's, but its manifest may as well have been lost, damaged or overwritten.
// So it is never removed, and nor is anything that it may need, until it is a state of some chain again.
// It joins a chain only with proof that it builds on that: its name says so, or Git finds its state complete there.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
)

// nextLabel starts the name of m's next bundle: the series, its number in the chain, and which bundle it follows.
func (m manifest) nextLabel() string {
	label := fmt.Sprintf("%s-%03d", m.series(), len(m.Bundles)+1)
	if len(m.Bundles) > 0 {
		label += m.lastBundle().mark()
	}
	return label
}

// mark is in the name of each bundle that was made to follow b. Earlier releases wrote none.
func (b bundle) mark() string { return fmt.Sprintf("-after.%.12s", b.SHA256) }

// mayBeAdopted reports whether b may have been a stray, whose position only its manifest knew.
func (b bundle) mayBeAdopted() bool { return b.Position == 0 }

type stray struct {
	bundle
	header bundleHeader
	series string
	// first says that it was made to stand alone.
	first bool
}

// strays lists the bundles in a repository's folder that none of some manifests names.
func (f folder) strays(repo string, manifests map[string]manifest) (names []string, _ error) {
	entries, err := f.list(repo + repoSuffix)
	named := namedBy(manifests)
	for _, entry := range entries {
		if name := entry.Name; strings.HasSuffix(name, bundleSuffix) && !named[name] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// allManifests returns a repository's manifests, and an error unless they say all that its bundles need.
func (f folder) allManifests(repo string) (map[string]manifest, error) {
	chains, err := f.manifests(repo)
	if err != nil {
		return nil, advise(err, "no earlier state expires until that file is put back from a copy, or removed")
	}
	strays, err := f.strays(repo, chains)
	if len(strays) > 0 {
		err = fmt.Errorf("no manifest names %s, or says which bundles it needs; no earlier state expires until the lost file is put back from a copy, "+
			"or that bundle is removed", fileOf(repo, strays[0]))
	}
	return chains, err
}

// adoptStrays makes earlier states of those strays that can be restored. Now describes their repository.
func (s *saver) adoptStrays(ctx context.Context, f folder, now manifest) error {
	kept, err := f.manifests(now.Name)
	if err != nil {
		return nil //nolint:nilerr // The manifest that cannot be read may name them, and allManifests reports it.
	}
	names, err := f.strays(now.Name, kept)
	var all []stray
	for i := 0; i < len(names) && err == nil; i++ {
		var one stray
		if one, err = f.describeStray(now.Name, names[i]); err == nil {
			all = append(all, one)
		} else if isLoss(err) {
			err = nil
		}
	}
	slices.SortStableFunc(all, func(a, b stray) int { return cmp.Or(strings.Compare(a.series, b.series), a.Saved.Compare(b.Saved)) })
	for len(all) > 0 && err == nil {
		n := 1 // Those from before a prune expire at once, so they get chains of their own.
		for n < len(all) && all[n].series == all[0].series && all[n].Saved.Before(now.Pruned) == all[0].Saved.Before(now.Pruned) {
			n++
		}
		a := adoption{folder: f, now: now, pending: all[:n:n]}
		err, all = s.adopt(ctx, &a), all[n:]
	}
	return err
}

// adoption is the search for the bases of some strays of one series.
type adoption struct {
	folder
	now     manifest
	pending []stray
}

// adopt tries the cheap proof first, and the repository's own bundles before its relatives'.
func (s *saver) adopt(ctx context.Context, a *adoption) error {
	own := func() ([]manifest, error) { return a.basesIn(a.now.Name) }
	if err := a.tryEach(own, a.byName); err != nil {
		return err
	}
	byContents := func(base manifest) (manifest, []bundle, error) { return a.byContents(ctx, base) }
	if err := a.tryEach(own, byContents); err != nil || !isFork(a.now.Name) {
		return err
	}
	family := protocol.FamilyOf(a.now.Name)
	err := a.tryEach(func() ([]manifest, error) { return a.basesInPool(family) }, byContents)
	for _, lender := range append([]string{family}, s.membersOf(family)...) {
		if err == nil && lender < a.now.Name {
			err = a.tryEach(func() ([]manifest, error) { return a.basesIn(lender) }, byContents)
		}
	}
	return err
}

// tryEach makes chains of the strays that fit on some bases. Fit returns those, and the part of a base that they follow.
func (a *adoption) tryEach(list func() ([]manifest, error), fit func(base manifest) (manifest, []bundle, error)) error {
	if len(a.pending) == 0 {
		return nil
	}
	bases, err := list()
	for len(bases) > 0 && len(a.pending) > 0 && (err == nil || isLoss(err)) {
		var base manifest
		var fitted []bundle
		if base, fitted, err = fit(bases[0]); len(fitted) == 0 {
			bases = bases[1:]
		} else if err == nil {
			err = a.keep(base, fitted)
		}
	}
	if isLoss(err) { // They stay strays.
		return nil
	}
	return err
}

// basesIn returns the chains of a repository as bases, newest first. For the strays' own, the first has no bundles.
func (a *adoption) basesIn(repo string) (bases []manifest, _ error) {
	if repo == a.now.Name {
		bases = append(bases, chainOf(repo, nil))
	}
	chains, err := a.manifests(repo)
	for _, m := range slices.SortedFunc(maps.Values(chains), func(a, b manifest) int { return b.stamp().Saved.Compare(a.stamp().Saved) }) {
		if i := m.firstWith(incomplete); i >= 0 {
			m.Bundles = m.Bundles[:i]
		}
		if len(m.Bundles) > 0 && (repo == a.now.Name || len(m.borrowed()) == 0) { // A chain that borrows lends nothing of its own.
			m.Name, m.Bundles = a.now.Name, asBase(m.Bundles, repo, a.now.Name)
			bases = append(bases, m)
		}
	}
	return bases, err
}

func (a *adoption) basesInPool(family string) (bases []manifest, _ error) {
	entries, err := a.list(family + poolSuffix)
	for _, entry := range slices.DeleteFunc(entries, func(e bucket.Info) bool { return !strings.HasSuffix(e.Name, bundleSuffix) }) {
		b, err := a.describeBundle(a.now.Name, relative(a.now.Name, path.Join(family+poolSuffix, entry.Name)))
		if err != nil {
			return nil, err
		}
		b.Base = true
		bases = append(bases, chainOf(a.now.Name, []bundle{b}))
	}
	return bases, err
}

// take removes the first stray that matches from those that are pending.
func (a *adoption) take(matches func(stray) bool) (_ bundle, found bool) {
	i := slices.IndexFunc(a.pending, matches)
	if i < 0 {
		return bundle{}, false
	}
	b := a.pending[i].bundle
	a.pending = slices.Delete(a.pending, i, i+1)
	return b, true
}

// byName takes strays that were made one after another, to follow one of base's bundles or, if it has none, to stand alone.
func (a *adoption) byName(base manifest) (_ manifest, fitted []bundle, _ error) {
	after := func(b bundle) (bundle, bool) {
		return a.take(func(s stray) bool { return strings.Contains(s.File, b.mark()) })
	}
	next, found := a.take(func(s stray) bool { return s.first && len(base.Bundles) == 0 })
	for !found && len(base.Bundles) > 0 {
		if next, found = after(base.lastBundle()); !found {
			base.Bundles = base.Bundles[:len(base.Bundles)-1]
		}
	}
	for ; found; next, found = after(next) {
		fitted = append(fitted, next)
	}
	return base, fitted, nil
}

// byContents takes the strays that Git finds complete after base and one another.
func (a *adoption) byContents(ctx context.Context, base manifest) (_ manifest, fitted []bundle, _ error) {
	format := a.pending[0].header.format()
	if len(base.Bundles) > 0 {
		if h, err := a.readHeader(base.Name, base.Bundles[0]); err != nil || h.format() != format {
			return base, nil, err
		}
	}
	err := a.withUnbundled(ctx, base, format, func(scratch local) (err error) {
		fits := func(s stray) (fits bool) {
			if err == nil {
				fits, err = a.tryUnbundle(ctx, scratch, s)
			}
			return fits
		}
		for next, found := a.take(fits); found; next, found = a.take(fits) {
			fitted = append(fitted, next)
		}
		return err
	})
	return base, fitted, err
}

// tryUnbundle adds a stray to a scratch repository if its state is then complete, and otherwise leaves that as it was.
func (a *adoption) tryUnbundle(ctx context.Context, scratch local, s stray) (fits bool, _ error) {
	if held, err := scratch.holds(ctx, s.header.needs); err != nil || len(held) < len(s.header.needs) {
		return false, err
	}
	before, err := os.ReadDir(scratch.packDir())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	if err = a.unbundle(ctx, a.now.Name, scratch, s.bundle); err == nil {
		_, err = a.judge(ctx, a.now.Name, scratch, []bundle{s.bundle})
	}
	if !isLoss(err) {
		return err == nil, err
	}
	after, err := os.ReadDir(scratch.packDir())
	for _, file := range after {
		if !slices.ContainsFunc(before, func(old os.DirEntry) bool { return old.Name() == file.Name() }) {
			err = errors.Join(err, os.Remove(filepath.Join(scratch.packDir(), file.Name())))
		}
	}
	return false, err
}

// keep writes the manifest of a chain. As in setAside, that of another series stays for good.
func (a *adoption) keep(base manifest, fitted []bundle) error {
	m := manifest{Description: a.now.Description, Bundles: slices.Concat(base.Bundles, fitted), Tombstones: a.now.Tombstones}
	if fitted[0].Saved.Before(m.Pruned) || len(base.own()) > 0 && base.precedesPruneOf(m) {
		m.Pruned = time.Time{}
	}
	m, err := a.verify(a.ctx, m) // A run may have been killed before it could.
	if err != nil && !isLoss(err) {
		return err
	}
	series, _, _ := strings.Cut(fitted[0].File, "-")
	if series == m.series() {
		return a.keepUntilExpiry(m)
	}
	h, err := a.readHeader(m.Name, fitted[0])
	if err != nil {
		return err
	}
	generation, _, _ := strings.Cut(series, ".")
	m.Generation, _ = strconv.ParseUint(generation, 10, 64) // A stray's name has been checked.
	m.Position, m.Version, m.ObjectFormat, m.Replaced = 0, "", h.format().String(), m.stamp().Saved
	if next := startOf(a.now.Generation); next.After(m.Replaced) {
		m.Replaced = next
	}
	_, err = a.putAside(m, series)
	return err
}

// bundleName matches the series and the number in the name of any release's bundle.
var bundleName = regexp.MustCompile(`^(\d{1,19}(?:\.\d+)?)-(\d+)-`)

func (f folder) describeStray(repo, name string) (s stray, err error) {
	parts := bundleName.FindStringSubmatch(name)
	if parts == nil {
		return s, fmt.Errorf("the name of %s is %w", fileOf(repo, name), errDamaged)
	}
	if s.bundle, err = f.describeBundle(repo, name); err == nil {
		s.header, err = f.readHeader(repo, s.bundle)
	}
	s.series, s.first, s.HeaderSHA256 = parts[1], parts[2] == "001", s.header.sha256
	return s, err
}

// describeBundle makes a manifest's entry from a file alone. Its name has the start of its checksum,
// which stands for the whole if the file does not match it, so that the damage stays known.
func (f folder) describeBundle(repo, name string) (bundle, error) {
	file, err := f.Open(f.ctx, fileOf(repo, name))
	if err != nil {
		return bundle{}, err
	}
	defer file.Close()
	info, err := f.Stat(f.ctx, fileOf(repo, name))
	if err != nil {
		return bundle{}, err
	}
	sum := sha256.New()
	size, err := io.Copy(sum, file)
	b := bundle{stored: stored{name, size, hex.EncodeToString(sum.Sum(nil))}, stamp: stamp{Saved: info.Modified}}
	b.Partial = strings.Contains(path.Base(name), partialMark)
	b.Base = b.Partial // Only its manifest knew what its state deleted.
	if start := strings.TrimSuffix(name[strings.LastIndex(name, "-")+1:], bundleSuffix); !strings.HasPrefix(b.SHA256, start) {
		b.SHA256 = start
	}
	return b, err
}
