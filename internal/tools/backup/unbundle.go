package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"quorate/internal/git"
)

// withUnbundled calls use with a temporary repository that has the objects of m's bundles.
func (f folder) withUnbundled(ctx context.Context, m manifest, format git.Format, use func(local) error) error {
	return withScratch(format, branches+"main", func(scratch local) error {
		takeIn := func(bundles []bundle) (err error) {
			for i := 0; i < len(bundles) && err == nil; i++ {
				err = f.unbundle(ctx, m.Name, bundles[i], scratch)
			}
			return err
		}
		base, label := m.base(), ""
		for _, b := range base {
			label += fileOf(m.Name, b.File) + b.SHA256
		}
		if err := f.lastBase.fill(scratch, label, func() error { return takeIn(base) }); err != nil {
			return err
		}
		if err := takeIn(m.Bundles[len(base):]); err != nil {
			return err
		}
		return use(scratch)
	})
}

func (f folder) unbundle(ctx context.Context, repo string, b bundle, into local) error {
	return f.readPack(repo, b, func(pack *io.SectionReader) error { return into.takeIn(ctx, pack) })
}

// baseCache keeps the packs of the last base that was unbundled, as the chains that share one are read one after another.
type baseCache struct {
	filling locks

	mu         sync.Mutex
	label, dir string
}

// fill gives an empty scratch repository the packs of a base. It calls unbundle unless it has them.
func (c *baseCache) fill(scratch local, label string, unbundle func() error) error {
	if label == "" {
		return nil
	}
	defer c.filling.lock(label, exclusive)()
	packs := filepath.Join(scratch.Dir, "objects", "pack")
	if found, err := c.get(label, packs); found {
		return err
	}
	if err := unbundle(); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "quorate-base-")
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
