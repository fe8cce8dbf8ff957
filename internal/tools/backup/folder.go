package backup

import (
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bucket"
)

// A backup has a folder NAME.git for each repository. No part of a name ends
// in .git, so these never nest. Replacing the manifest is the commit:
// a bundle is durable before a manifest names it, and removed only after.
const repoSuffix = ".git"

// readsAtOnce hides a bucket's round trips.
const readsAtOnce = 16

// folder is a backup, on a filesystem or in an S3 bucket, for as long as one command runs.
type folder struct {
	bucket.Bucket
	ctx context.Context
	// checked has the outcome of checkBase for each file.
	checked *sync.Map
	// misordered has the keys of the bundles in which unbundle has met a delta before its base.
	misordered *sync.Map
	lastBase   *baseCache
	spellings  *spellings
	// claimed is set while this run may write in one folder of it.
	claimed *claimed
}

// claimed remembers what was read in a folder that nobody else changes.
type claimed struct {
	dir   string
	texts sync.Map

	mu      sync.Mutex
	listing map[string]bucket.Info
}

// openFolder is for reading, which needs no lock: a reader checks all that it reads.
func (t *Transfer) openFolder(ctx context.Context, location string) (f folder, _ error) {
	b, err := bucket.Open(location)
	if err != nil {
		return f, err
	}
	b = t.wrap(b)
	err = retry(ctx, func() (err error) {
		f, err = newFolder(ctx, b).withSpellings(b.IgnoresCase())
		return err
	})
	if err != nil {
		b.Close()
	}
	return f, err
}

func newFolder(ctx context.Context, b bucket.Bucket) folder {
	return folder{Bucket: b, ctx: ctx, checked: &sync.Map{}, misordered: &sync.Map{}, lastBase: &baseCache{}}
}

func (f folder) Close() {
	f.lastBase.set("", "")
	f.Bucket.Close()
}

// claim calls do with a folder that may change the files in dir.
func (f folder) claim(dir string, do func(folder) error) error {
	return f.Claim(f.ctx, dir, func(view bucket.Bucket) error {
		f.Bucket, f.claimed = view, &claimed{dir: dir}
		return do(f)
	})
}

func fileOf(repo, name string) string { return path.Join(repo+repoSuffix, name) }

func (f folder) owns(dir string) bool { return f.claimed != nil && f.claimed.dir == dir }

func (f folder) list(dir string) ([]bucket.Info, error) {
	if !f.owns(dir) {
		return f.List(f.ctx, dir)
	}
	f.claimed.mu.Lock()
	defer f.claimed.mu.Unlock()
	if f.claimed.listing == nil {
		listing, err := f.List(f.ctx, dir)
		if err != nil {
			return nil, err
		}
		f.claimed.listing = map[string]bucket.Info{}
		for _, entry := range listing {
			f.claimed.listing[entry.Name] = entry
		}
	}
	return slices.Collect(maps.Values(f.claimed.listing)), nil
}

func (f folder) readFile(file string) ([]byte, error) {
	if !f.owns(path.Dir(file)) {
		return bucket.ReadFile(f.ctx, f, file)
	}
	if text, known := f.claimed.texts.Load(file); known {
		return text.([]byte), nil
	}
	text, err := bucket.ReadFile(f.ctx, f, file)
	if err == nil {
		f.claimed.texts.Store(file, text)
	}
	return text, err
}

// put durably adds a file to the folder that is claimed.
func (f folder) put(write bucket.Writer) error {
	var name string
	size := newCounter()
	err := f.Put(f.ctx, f.claimed.dir, func(w io.Writer) (_ string, err error) {
		name, err = write(io.MultiWriter(w, size))
		return name, err
	})
	if err == nil {
		f.claimed.replace(name, &bucket.Info{Name: name, Size: size.Load()})
	}
	return err
}

func (f folder) putText(name string, text []byte) error {
	err := f.put(func(w io.Writer) (string, error) {
		_, err := w.Write(text)
		return name, err
	})
	if err == nil {
		f.claimed.texts.Store(path.Join(f.claimed.dir, name), text)
	}
	return err
}

// remove deletes a file in the folder that is claimed.
func (f folder) remove(name string) error {
	f.claimed.replace(name, nil)
	return f.Remove(f.ctx, path.Join(f.claimed.dir, name))
}

func (c *claimed) replace(name string, with *bucket.Info) {
	c.texts.Delete(path.Join(c.dir, name))
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.listing, name); c.listing != nil && with != nil {
		c.listing[name] = *with
	}
}

// folders lists the repositories that have a folder.
func (f folder) folders() ([]string, error) {
	names, err := f.dirs(func(dir string) bool { return strings.HasSuffix(f.spellings.owner(dir), repoSuffix) })
	for i, dir := range names {
		names[i] = strings.TrimSuffix(f.spellings.owner(dir), repoSuffix)
	}
	return names, err
}

// dirs returns the folders that are wanted, at any depth, and does not look inside them.
func (f folder) dirs(wanted func(dir string) bool) (found []string, _ error) {
	for dirs := []string{"."}; len(dirs) > 0; {
		listings, err := readAll(dirs, f.list)
		if err != nil {
			return nil, err
		}
		var inner []string
		for i, listing := range listings {
			for _, entry := range listing {
				switch dir := path.Join(dirs[i], entry.Name); {
				case entry.Type.IsRegular():
				case wanted(dir): // A link is listed, so that it fails by its name if it leads out.
					found = append(found, dir)
				case entry.Type.IsDir() && dir != "lost+found" && dir != lfsFolder:
					inner = append(inner, dir)
				}
			}
		}
		dirs = inner
	}
	return found, nil
}

// readAll calls read for several items at once, and returns the results in order.
func readAll[T, R any](items []T, read func(T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	reads, failed := errgroup.WithContext(context.Background())
	reads.SetLimit(readsAtOnce)
	for i := 0; i < len(items) && failed.Err() == nil; i++ {
		reads.Go(func() (err error) {
			results[i], err = read(items[i])
			return err
		})
	}
	return results, reads.Wait()
}

func doAll[T any](items []T, do func(T) error) error {
	_, err := readAll(items, func(item T) (struct{}, error) { return struct{}{}, do(item) })
	return err
}
