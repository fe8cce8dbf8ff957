package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"quorate/internal/git"
)

// withUnbundled calls use with a temporary repository that has the objects of m's bundles.
func (f folder) withUnbundled(ctx context.Context, m manifest, format git.Format, use func(local) error) error {
	return withScratch(format, branches+"main", func(scratch local) error {
		if err := f.unbundleAll(ctx, m, scratch); err != nil {
			return err
		}
		return use(scratch)
	})
}

func (f folder) unbundleAll(ctx context.Context, m manifest, scratch local) error {
	if err := f.unbundleBase(ctx, m, scratch); err != nil {
		return err
	}
	return f.unbundle(ctx, m.Name, scratch, m.Bundles[len(m.base()):]...)
}

// unbundleBase gives an empty scratch repository the objects of m's base.
func (f folder) unbundleBase(ctx context.Context, m manifest, scratch local) error {
	label := ""
	for _, b := range m.base() {
		label += fileOf(m.Name, b.File) + b.SHA256
	}
	return f.lastBase.fill(ctx, scratch, label, func() error { return f.unbundle(ctx, m.Name, scratch, m.base()...) })
}

func (f folder) unbundle(ctx context.Context, repo string, into local, bundles ...bundle) (err error) {
	for i := 0; i < len(bundles) && err == nil; i++ {
		key := fileOf(repo, bundles[i].File)
		err = f.readPack(repo, bundles[i], func(pack *io.SectionReader) error {
			refused, err := usersIndexes().takeIn(ctx, into, pack)
			if refused {
				f.misordered.Store(key, true)
			}
			return asIncomplete(key, err)
		})
	}
	return err
}

// unbundling prepares the check of a large repository's next state while that is being listed and fetched. Each takes seconds
// for a monorepo, however little is new. The zero value has not begun.
type unbundling struct {
	running sync.WaitGroup
	stop    context.CancelFunc
	scratch unbundled
}

// begin starts on the bundles of the last state, if the next is likely to need just those.
func (u *unbundling) begin(ctx context.Context, f folder, last manifest) {
	format, err := parseFormat(last.ObjectFormat)
	if err != nil || weight(last.Bundles) < minIndexedBytes || last.awaitsVerdict() || last.flaw() != nil || last.overgrown() {
		return
	}
	last.Bundles = slices.Clone(last.Bundles) // The save writes verdicts to them.
	ctx, u.stop = context.WithCancel(ctx)
	u.running.Go(func() {
		scratch, err := newScratch(format, branches+"main")
		if err == nil {
			err = f.unbundleAll(ctx, last, scratch)
		}
		if u.scratch = (unbundled{scratch, last.Bundles}); err != nil {
			u.scratch.remove() // The check starts afresh, and meets the error again.
		}
	})
}

// take waits, and hands over what there is.
func (u *unbundling) take() (scratch unbundled) {
	u.running.Wait()
	scratch, u.scratch = u.scratch, unbundled{}
	return scratch
}

func (u *unbundling) discard() {
	if u.stop != nil {
		u.stop()
	}
	left := u.take()
	left.remove()
}

// baseCache keeps the packs of the last base that was unbundled, as the chains that share one are read one after another.
type baseCache struct {
	filling locks

	mu         sync.Mutex
	label, dir string
}

// fill gives an empty scratch repository the packs of a base. It calls unbundle unless it has them.
func (c *baseCache) fill(ctx context.Context, scratch local, label string, unbundle func() error) error {
	if label == "" {
		return nil
	}
	defer c.filling.lock(ctx, label, exclusive)()
	packs := scratch.packDir()
	if found, err := c.get(label, packs); found {
		return err
	}
	if err := unbundle(); err != nil {
		return err
	}
	dir, err := tempDir("quorate-base-")
	if err != nil {
		return err
	}
	if err := linkAll(packs, dir); err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	c.set(label, dir)
	return nil
}

func (c *baseCache) get(label, into string) (found bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.label != label {
		return false, nil
	}
	return true, linkAll(c.dir, into)
}

func (c *baseCache) set(label, dir string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	os.RemoveAll(c.dir)
	c.label, c.dir = label, dir
}

func linkAll(from, to string) error {
	files, err := os.ReadDir(from)
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, file := range files {
		err = errors.Join(err, os.Link(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
	}
	return err
}
