package backup

// Before bundles that forks have borrowed may go, what those forks need of them is copied to one bundle in the family's pool.
// The pool has only what its forks reach, and is written again whenever they are no longer the same.
// So a prune or a purge of one repository leaves its objects only where another's own history has them.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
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

func (s *saver) borrowers(family string) ([]borrower, error) {
	each, err := readAll(s.membersOf(family), func(name string) (found []borrower, _ error) {
		chains, err := s.folder.manifests(name)
		for _, file := range slices.Sorted(maps.Keys(chains)) {
			if m := chains[file]; len(m.borrowed()) > 0 && len(m.own()) > 0 {
				found = append(found, borrower{m, file})
			}
		}
		return found, err
	})
	if err != nil {
		return nil, fmt.Errorf("no bundle that a fork may need is removed while %w", err)
	}
	return slices.Concat(each...), nil
}

// recall ends the loans of a repository's bundles, but for those in chains that are kept and that nobody has reason to remove by hand.
// F has the claim of that repository's folder.
func (s *saver) recall(ctx context.Context, f folder, repo string, kept map[string]manifest) error {
	if lends, err := f.lends(repo); err != nil || !lends {
		return err
	}
	lasting, deleted := maps.Clone(kept), !kept[manifestName].Deleted.IsZero()
	maps.DeleteFunc(lasting, func(file string, _ manifest) bool { return deleted || file != manifestName && !expires(file) })
	stays, ours := namedBy(lasting), inDir(repo+repoSuffix)
	others, err := s.fillPool(ctx, f, protocol.FamilyOf(repo), func(key string) bool { return ours(key) && !stays[path.Base(key)] })
	if err != nil || slices.ContainsFunc(others, func(b borrower) bool { return b.needs(ours) }) {
		return err
	}
	return f.remove(lentName)
}

// trimPools takes out of the pools of some repositories what their forks no longer need.
func (s *saver) trimPools(ctx context.Context, repos []string) error {
	families := map[string]bool{}
	for _, name := range repos {
		if family := protocol.FamilyOf(name); !families[family] && len(s.membersOf(family)) > 0 {
			families[family] = true
		}
	}
	failures, _ := readAll(slices.Sorted(maps.Keys(families)), func(family string) (failure, _ error) {
		pooled, err := s.folder.list(family + poolSuffix)
		if len(pooled) > 0 {
			defer s.families.lock(family, exclusive)()
			_, err = s.fillPool(ctx, s.folder, family, func(string) bool { return false })
		}
		return err, nil
	})
	return errors.Join(failures...)
}

// fillPool moves the chains that need a recalled file to the pool, and returns those that stay outside it.
// The caller has the family to itself, and f has the one claim that it may hold.
func (s *saver) fillPool(ctx context.Context, f folder, family string, recalled func(key string) bool) (others []borrower, _ error) {
	all, err := s.borrowers(family)
	if err != nil {
		return nil, err
	}
	dir, byFormat := family+poolSuffix, map[string][]borrower{}
	for _, b := range all {
		if b.needs(recalled) || b.needs(inDir(dir)) {
			byFormat[b.ObjectFormat] = append(byFormat[b.ObjectFormat], b)
		} else {
			others = append(others, b)
		}
	}
	return others, s.claim(dir, func(pool folder) error {
		var pooled []borrower
		for _, chains := range byFormat {
			if err := s.moveToPool(ctx, f, pool, chains); err != nil {
				return err
			}
			pooled = append(pooled, chains...)
		}
		return pool.removeUnneeded(pooled)
	})
}

// moveToPool gives chains of one object format a bundle that was made for exactly them, unless they have it.
// A chain that has lost a file is left as it is.
func (s *saver) moveToPool(ctx context.Context, f, pool folder, chains []borrower) error {
	label := poolLabel(chains)
	isCurrent := func(key string) bool { return strings.HasPrefix(key, path.Join(pool.claimed.dir, label)) }
	if !slices.ContainsFunc(chains, func(b borrower) bool { return !b.needs(isCurrent) }) {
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
		made, err := pool.putBundle(label, "", format, tips, nil, func(w io.Writer) error { return scratch.packTo(ctx, needed, nil, usualDepth, w) })
		if err != nil {
			return err
		}
		made.Base, made.Saved = true, time.Now().UTC()
		return doAll(sound, func(b *borrower) error {
			entry := made
			entry.File = relative(b.Name, path.Join(pool.claimed.dir, made.File))
			return s.rebase(f, b, []bundle{entry})
		})
	})
}

// poolLabel stands for the first bundles of some chains, which decide what those need.
func poolLabel(chains []borrower) string {
	var firsts []string
	for _, b := range chains {
		firsts = append(firsts, fileOf(b.Name, b.own()[0].File))
	}
	slices.Sort(firsts)
	sum := sha256.Sum256([]byte(strings.Join(slices.Compact(firsts), "\n")))
	return fmt.Sprintf("%s-%x", chains[0].ObjectFormat, sum[:8])
}

// gather unbundles what some chains have borrowed. It returns those that have lost no file, and the objects there on which they rely.
func (f folder) gather(ctx context.Context, scratch local, chains []borrower) (sound []*borrower, needed []string, _ error) {
	outcomes := map[string]error{}
	once := func(repo string, b bundle, read func() error) error {
		if _, done := outcomes[fileOf(repo, b.File)]; !done {
			outcomes[fileOf(repo, b.File)] = read()
		}
		return outcomes[fileOf(repo, b.File)]
	}
	for i, chain := range chains {
		err := once(chain.Name, chain.own()[0], func() error {
			h, err := f.readHeader(chain.Name, chain.own()[0])
			if err == nil {
				needed = append(append(needed, h.needs...), h.refs.ids("")...)
			}
			return err
		})
		for _, b := range chain.borrowed() {
			if err == nil {
				err = once(chain.Name, b, func() error { return f.unbundle(ctx, chain.Name, b, scratch) })
			}
		}
		if err == nil {
			sound = append(sound, &chains[i])
		} else if !isLoss(err) {
			return nil, nil, err
		}
	}
	slices.Sort(needed)
	needed, err := scratch.holds(ctx, slices.Compact(needed))
	return sound, needed, err
}

// rebase replaces what a chain has borrowed.
func (s *saver) rebase(f folder, b *borrower, base []bundle) error {
	write := func(f folder) error {
		if now, err := f.readManifest(b.Name, b.file); err != nil || !reflect.DeepEqual(now, b.manifest) {
			return cmp.Or(err, bucket.ErrOvertaken)
		}
		b.Bundles = slices.Concat(base, b.own())
		return f.putManifest(b.manifest, b.file)
	}
	if f.owns(b.Name + repoSuffix) {
		return write(f)
	}
	return s.claim(b.Name+repoSuffix, write)
}

// removeUnneeded is for the claim of a pool.
func (f folder) removeUnneeded(chains []borrower) error {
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
	if err := doAll(listing, func(entry bucket.Info) error { return f.remove(entry.Name) }); err != nil || len(listing) == 0 {
		return err
	}
	return f.destroyOldVersions(f.claimed.dir, needed)
}

// substitute gives the chains that have borrowed a damaged bundle those of m, which has the same state.
func (s *saver) substitute(f folder, damaged bundle, m manifest) error {
	if lends, err := f.lends(m.Name); err != nil || !lends {
		return err
	}
	all, err := s.borrowers(protocol.FamilyOf(m.Name))
	if err != nil {
		return err
	}
	return doAll(all, func(b borrower) error {
		if fileOf(b.Name, b.Bundles[0].File) != fileOf(m.Name, damaged.File) {
			return nil
		}
		return s.rebase(f, &b, slices.Concat(asBase(m.Bundles, m.Name, b.Name), b.borrowed()[1:]))
	})
}
