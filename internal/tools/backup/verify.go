package backup

// A checksum shows only that a bundle is as it was written. Whether it has every object of its state depends on the replica that
// sent it, and on the bundles before it. So Git reads each state once, as a restore would, and the manifest keeps the verdict.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"
)

type verdict string

const (
	complete   verdict = "complete"
	incomplete verdict = "incomplete"
	// misordered is complete, but has a delta before its base, or builds on a bundle that has. Stock Git may refuse it.
	misordered verdict = "misordered"
)

func (v verdict) restorable() bool { return v == complete || v == misordered }

var (
	errIncomplete = fmt.Errorf("%w: it needs objects that neither it nor the bundles before it have", errDamaged)
	// gitLacks matches Git's words for that. Its other failures, as on a full disk, say nothing of the bundle.
	gitLacks = regexp.MustCompile(`unresolved delta|failed to apply delta|fatal: (bad (tree )?object|missing (\w+ )?object|Failed to traverse parents|revision walk setup failed)`)
)

func asIncomplete(key string, err error) error {
	if err != nil && gitLacks.MatchString(err.Error()) {
		return fmt.Errorf("%s is %w", key, errIncomplete)
	}
	return err
}

func (m manifest) firstWith(v verdict) int {
	return slices.IndexFunc(m.Bundles, func(b bundle) bool { return b.Verdict == v })
}

// flaw names the first bundle that was found incomplete.
func (m manifest) flaw() error {
	if i := m.firstWith(incomplete); i >= 0 {
		return fmt.Errorf("%s is %w", fileOf(m.Name, m.Bundles[i].File), errIncomplete)
	}
	return nil
}

func (m manifest) awaitsVerdict() bool {
	return m.flaw() == nil && slices.ContainsFunc(m.Bundles, func(b bundle) bool { return !b.Base && b.Verdict == "" })
}

// verify returns m with a verdict on each state, up to the first that is incomplete. An error says that it could not tell.
func (f folder) verify(ctx context.Context, m manifest) (manifest, error) {
	var scratch unbundled
	defer scratch.remove()
	return f.verifyIn(ctx, m, &scratch)
}

// verifyIn goes on from what scratch has, if m starts with that. It leaves scratch with the bundles that it says it has.
func (f folder) verifyIn(ctx context.Context, m manifest, scratch *unbundled) (manifest, error) {
	if !scratch.starts(m) {
		scratch.remove()
	}
	format, err := parseFormat(m.ObjectFormat)
	if err != nil || !m.awaitsVerdict() {
		return m, err
	}
	m.Bundles = slices.Clone(m.Bundles)
	at := len(scratch.bundles)
	if at == 0 {
		if scratch.local, err = newScratch(format, branches+"main"); err == nil {
			at, err = len(m.base()), f.unbundleBase(ctx, m, scratch.local)
		}
	}
	for err == nil && at < len(m.Bundles) {
		b := &m.Bundles[at]
		if err = f.unbundle(ctx, m.Name, scratch.local, *b); err == nil && !b.Base && b.Verdict == "" {
			b.Verdict, err = f.judge(ctx, m.Name, scratch.local, m.Bundles[:at+1])
		}
		if err == nil {
			at++
		}
	}
	if scratch.bundles = m.Bundles; err != nil {
		scratch.remove()
	}
	if errors.Is(err, errIncomplete) {
		m.Bundles[at].Verdict, err = incomplete, nil
	}
	return m, err
}

// judge fails with errIncomplete unless a repository with some bundles has all that the last one's references reach.
// As Git does after a fetch, it walks no further than the state before, if that is known to be whole.
func (f folder) judge(ctx context.Context, repo string, scratch local, bundles []bundle) (verdict, error) {
	last := len(bundles) - 1
	var before refs
	var earlier errgroup.Group
	if last > 0 && bundles[last-1].Verdict.restorable() {
		earlier.Go(func() (err error) {
			before, err = f.refs(chainOf(repo, bundles[:last]))
			return err
		})
	}
	h, err := f.readHeader(repo, bundles[last])
	if err = cmp.Or(err, earlier.Wait()); err != nil {
		return "", err
	}
	if _, err := scratch.Output(ctx, revisions(h.refs.newSince(before), before.basesOf(h.refs)), "rev-list", "--objects", "--quiet", "--stdin"); err != nil {
		return "", asIncomplete(fileOf(repo, bundles[last].File), err)
	}
	for _, b := range bundles {
		if _, found := f.misordered.Load(fileOf(repo, b.File)); found {
			return misordered, nil
		}
	}
	return complete, nil
}

// manyBases is the number of references whose commits Git reads in about a second.
const manyBases = 50_000

// basesOf returns values of r at which a walk from the new values of later may end. Git reads each, so among very many
// it takes only those that new commits mostly build on. Leaving one out can only make the walk longer.
func (r refs) basesOf(later refs) []string {
	if len(r) <= manyBases {
		return r.ids("")
	}
	bases := r.ids(branches)
	for name, id := range later {
		if old := r[name]; old != id && old != "" {
			bases = append(bases, old)
		}
	}
	return bases
}

// rehearse returns why a restore of m would fail on its files, or nil.
func (f folder) rehearse(ctx context.Context, m manifest) error {
	if err := f.check(m, Checked); err != nil {
		return err
	}
	m, err := f.verify(ctx, m)
	return cmp.Or(err, m.flaw())
}

// verifyKept records a verdict on each of a repository's states that has none. It holds no claim while Git reads them.
// A file that is lost is left to the checks that follow, which say what to do about it.
func (s *saver) verifyKept(ctx context.Context, repo string) (failures error) {
	chains, err := s.folder.manifests(repo)
	if err != nil && !isLoss(err) {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(chains)) {
		m := chains[name]
		if m.Expired || !m.awaitsVerdict() {
			continue
		}
		if m, err = s.folder.verify(ctx, m); err == nil {
			err = s.recordVerdicts(ctx, m, name)
		}
		if !isLoss(err) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// takeVerdicts copies those of verified, as far as m has the same bundles.
func (m manifest) takeVerdicts(verified manifest) {
	for i := 0; i < min(len(m.Bundles), len(verified.Bundles)) && m.Bundles[i].stored == verified.Bundles[i].stored; i++ {
		m.Bundles[i].Verdict = verified.Bundles[i].Verdict
	}
}

// recordVerdicts does that for a manifest's file.
func (s *saver) recordVerdicts(ctx context.Context, verified manifest, name string) error {
	defer s.lockFamily(ctx, verified.Name, shared)()
	return s.claim(ctx, verified.Name+repoSuffix, func(f folder) error {
		m, err := f.readManifest(verified.Name, name)
		if err != nil {
			return err
		}
		m.takeVerdicts(verified)
		// Earlier releases put strays after a base that they guessed. Such a bundle becomes a stray again, for adoptStrays to place.
		if i := m.firstWith(incomplete); i >= 0 && expires(name) && m.Bundles[i].HeaderSHA256 == "" && m.Bundles[i].mayBeAdopted() {
			m.Bundles = m.Bundles[:i]
		}
		return f.putManifest(m, name)
	})
}
