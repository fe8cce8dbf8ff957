package backup

// Before bundles that forks have borrowed may go, what those forks need of them is copied to one bundle in the family's pool.
// The pool has only what its forks reach, and is written again whenever they are no longer the same.
// So a prune or a purge of one repository leaves its objects only where another's own history has them.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bucket"
)

// poolSuffix follows a family's name in that of its pool's folder.
const poolSuffix = "~@pool"

// borrower is a fork's chain that has bundles in another folder.
type borrower struct {
	manifest
	file string
}

// needs reports whether it has borrowed a file whose key matches.
func (b borrower) needs(matches func(key string) bool) bool {
	return slices.ContainsFunc(b.borrowed(), func(lent bundle) bool { return matches(fileOf(b.Name, lent.File)) })
}

func inDir(dir string) func(string) bool {
	return func(key string) bool { return path.Dir(key) == dir }
}

// fillPool moves the chains that need a recalled file to the pool, and takes out of the pool what none needs.
// The caller has the family to itself, and all are its borrowers.
func (s *saver) fillPool(ctx context.Context, family string, all []*borrower, recalled func(key string) bool) error {
	dir, byFormat := family+poolSuffix, map[string][]*borrower{}
	for _, b := range all {
		if b.needs(recalled) || b.needs(inDir(dir)) {
			byFormat[b.ObjectFormat] = append(byFormat[b.ObjectFormat], b)
		}
	}
	return s.claim(ctx, dir, func(pool folder) error {
		for _, chains := range byFormat {
			if err := s.moveToPool(ctx, pool, chains); err != nil {
				return err
			}
		}
		return pool.removeUnneeded(all)
	})
}

// moveToPool gives chains of one object format a bundle that was made for exactly them, unless they have it.
// A chain that has lost a file is left as it is.
func (s *saver) moveToPool(ctx context.Context, pool folder, chains []*borrower) error {
	label := poolLabel(chains)
	isCurrent := func(key string) bool { return strings.HasPrefix(key, path.Join(pool.claimed.dir, label)) }
	if !slices.ContainsFunc(chains, func(b *borrower) bool { return !b.needs(isCurrent) }) {
		return nil
	}
	format, err := parseFormat(chains[0].ObjectFormat)
	if err != nil {
		return err
	}
	return withScratch(format, noBranch, func(scratch local) error {
		sound, needed, err := s.folder.gather(ctx, scratch, chains)
		if err != nil || len(needed) == 0 {
			return err
		}
		tips := refs{}
		for _, id := range needed {
			tips["refs/quorate/pool/"+id] = id
		}
		pack := func(w io.Writer) error { return scratch.packTo(ctx, needed, nil, usualDepth, w) }
		made, err := pool.putBundle(label, "", format, bundleHeader{refs: tips}, pack, nil)
		if err != nil {
			return err
		}
		made.Base, made.Saved, made.Verdict = true, time.Now().UTC(), complete
		return doAll(sound, func(b *borrower) error {
			entry := made
			entry.File = relative(b.Name, path.Join(pool.claimed.dir, made.File))
			return s.rebase(ctx, s.folder, b, []bundle{entry})
		})
	})
}

// poolLabel stands for the first bundles of some chains, which decide what those need.
func poolLabel(chains []*borrower) string {
	var firsts []string
	for _, b := range chains {
		firsts = append(firsts, fileOf(b.Name, b.own()[0].File))
	}
	slices.Sort(firsts)
	sum := sha256.Sum256([]byte(strings.Join(slices.Compact(firsts), "\n")))
	return fmt.Sprintf("%s-%x", chains[0].ObjectFormat, sum[:8])
}

// gather unbundles what some chains have borrowed. It returns those that have lost no file, and the objects there on which they rely.
func (f folder) gather(ctx context.Context, scratch local, chains []*borrower) (sound []*borrower, needed []string, _ error) {
	outcomes := map[string]error{}
	once := func(repo string, b bundle, read func() error) error {
		if _, done := outcomes[fileOf(repo, b.File)]; !done {
			outcomes[fileOf(repo, b.File)] = read()
		}
		return outcomes[fileOf(repo, b.File)]
	}
	for _, chain := range chains {
		err := chain.flaw()
		for i, b := range chain.own() {
			if err == nil && (i == 0 || b.mayBeAdopted()) { // Any other needs only what the state before it reaches.
				err = once(chain.Name, b, func() error {
					h, err := f.readHeader(chain.Name, b)
					if err == nil {
						needed = append(append(needed, h.needs...), h.refs.ids("")...)
					}
					return err
				})
			}
		}
		for _, b := range chain.borrowed() {
			if err == nil {
				err = once(chain.Name, b, func() error { return f.unbundle(ctx, chain.Name, scratch, b) })
			}
		}
		if err == nil {
			sound = append(sound, chain)
		} else if !isLoss(err) {
			return nil, nil, err
		}
	}
	slices.Sort(needed)
	needed, err := scratch.holds(ctx, slices.Compact(needed))
	return sound, needed, err
}

// rebase replaces what a chain has borrowed.
func (s *saver) rebase(ctx context.Context, f folder, b *borrower, base []bundle) error {
	write := func(f folder) error {
		if now, err := f.readManifest(b.Name, b.file); err != nil || !reflect.DeepEqual(now, b.manifest) {
			return cmp.Or(err, bucket.ErrOvertaken)
		}
		b.Bundles = slices.Concat(base, b.own())
		if i := b.firstWith(incomplete); i >= 0 { // It may have been the base that lacked something.
			b.Bundles[i].Verdict = ""
		}
		return f.putManifest(b.manifest, b.file)
	}
	if f.owns(b.Name + repoSuffix) {
		return write(f)
	}
	return s.claim(ctx, b.Name+repoSuffix, write)
}

// removeUnneeded is for the claim of a pool.
func (f folder) removeUnneeded(chains []*borrower) error {
	listing, err := f.list(f.claimed.dir)
	if err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, chain := range chains {
		for _, b := range chain.borrowed() {
			needed[path.Base(b.File)] = true
		}
	}
	listing = slices.DeleteFunc(listing, func(entry bucket.Info) bool {
		return needed[entry.Name] || !strings.HasSuffix(entry.Name, bundleSuffix)
	})
	if err := doAll(listing, func(entry bucket.Info) error { return f.remove(entry.Name) }); err != nil {
		return err
	}
	return f.destroyOldVersions(needed, time.Time{})
}

// substitute gives the chains that have borrowed a damaged bundle those of m, which has the same state.
func (s *saver) substitute(ctx context.Context, f folder, damaged bundle, m manifest, all []*borrower) error {
	return doAll(all, func(b *borrower) error {
		if fileOf(b.Name, b.Bundles[0].File) != fileOf(m.Name, damaged.File) {
			return nil
		}
		return s.rebase(ctx, f, b, slices.Concat(asBase(m.Bundles, m.Name, b.Name), b.borrowed()[1:]))
	})
}
