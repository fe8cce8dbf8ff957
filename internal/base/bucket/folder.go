package bucket

// A network filesystem may not pass a lock on, so writers are fenced as well. A claim makes a stage, which is a folder of its own,
// and takes away every other stage beside it before it reads anything. Each change is then a rename into its stage or out of it.
// So a claim that has been overtaken changes nothing more, however long it was paused, and one that crashed holds up nobody.

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
)

// PartialPrefix starts the name of a stage, and of a file that is being written outside one.
const PartialPrefix = "partial-"

const stagePrefix = PartialPrefix + "@"

// folder is a Bucket on a filesystem. No link leads out of it.
type folder struct {
	root *os.Root
	lock *os.File
	// stage is set in the view of a claim.
	stage string
	// onSync, unless nil, is told of each folder that is synced. Only a loss of power would show that otherwise.
	onSync func(dir string)
}

func (f *folder) Location(key string) string { return filepath.Join(f.root.Name(), key) }

func (f *folder) Open(_ context.Context, key string) (io.ReadCloser, error) { return f.root.Open(key) }

func (f *folder) Stat(_ context.Context, key string) (Info, error) { return infoOf(f.root.Stat(key)) }

func infoOf(info fs.FileInfo, err error) (Info, error) {
	if err != nil {
		return Info{}, err
	}
	return Info{info.Name(), info.Mode().Type(), info.Size(), info.ModTime().UTC()}, nil
}

func (f *folder) List(_ context.Context, dir string) (all []Info, _ error) {
	entries, err := fs.ReadDir(f.root.FS(), dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if info, err := infoOf(entry.Info()); err == nil {
			all = append(all, info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return all, nil
}

func (f *folder) Put(_ context.Context, dir string, write Writer) error {
	partial := f.partial(dir)
	file, err := f.begin(dir, partial)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, pieceBytes)
	name, err := write(buffered)
	if err = errors.Join(err, buffered.Flush()); err != nil {
		return errors.Join(err, file.Close(), f.root.RemoveAll(partial))
	}
	return f.finish(file, partial, path.Join(dir, name))
}

// begin makes a partial file that is meant for dir.
func (f *folder) begin(dir, partial string) (*os.File, error) {
	if err := f.makeDurably(dir); err != nil {
		return nil, err
	}
	return f.root.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// finish closes a partial file, and either makes it durable under a key or removes it.
func (f *folder) finish(file *os.File, partial, key string) error {
	err := errors.Join(file.Sync(), file.Close())
	if err == nil {
		err = f.root.Rename(partial, key)
	}
	if err != nil {
		return errors.Join(err, f.root.RemoveAll(partial))
	}
	return f.sync(path.Dir(key))
}

func (f *folder) Remove(_ context.Context, key string) error {
	partial := f.partial(path.Dir(key))
	err := f.root.Rename(key, partial)
	if err == nil {
		return f.root.RemoveAll(partial)
	}
	if !f.has(key) {
		return nil
	}
	return err
}

func (f *folder) has(key string) bool {
	_, err := f.root.Lstat(key)
	return !errors.Is(err, fs.ErrNotExist)
}

// IgnoresCase looks for a file by a spelling that is not listed, so it needs no permission to write.
func (f *folder) IgnoresCase() bool {
	entries, _ := fs.ReadDir(f.root.FS(), ".") // Any other call meets the failure too.
	listed := map[string]bool{}
	for _, entry := range entries {
		listed[entry.Name()] = true
	}
	for _, entry := range entries {
		for _, other := range []string{strings.ToUpper(entry.Name()), strings.ToLower(entry.Name())} {
			if _, err := f.root.Lstat(other); !listed[other] && f.has(entry.Name()) {
				return err == nil
			}
		}
	}
	return false
}

// partial returns a new name for a file on its way into dir or out of it.
func (f *folder) partial(dir string) string {
	if f.stage != "" {
		dir = f.stage
	}
	return path.Join(dir, PartialPrefix+rand.Text())
}

func (f *folder) Lock(context.Context) (err error) {
	if f.lock, err = f.root.Open("."); err == nil {
		err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return fmt.Errorf("cannot lock %s: %w", f.root.Name(), err)
	}
	return nil
}

func (f *folder) Claim(ctx context.Context, dir string, do func(Bucket) error) error {
	if err := f.makeDurably(dir); err != nil {
		return err
	}
	view := &folder{root: f.root, stage: path.Join(dir, stagePrefix+rand.Text())}
	if err := f.root.Mkdir(view.stage, 0o700); err != nil {
		return err
	}
	err := view.fenceOthers(ctx, dir)
	if err == nil {
		err = do(view)
	}
	if err != nil && !f.has(view.stage) {
		return fmt.Errorf("%s: %w", f.Location(dir), ErrOvertaken)
	}
	err = errors.Join(err, f.root.RemoveAll(view.stage))
	if info, _ := f.root.Lstat(dir); info != nil && info.IsDir() {
		_ = f.root.Remove(dir) // This fails unless it is empty.
	}
	return err
}

func (f *folder) fenceOthers(ctx context.Context, dir string) error {
	entries, err := fs.ReadDir(f.root.FS(), dir)
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		unfinished := strings.HasPrefix(entry.Name(), stagePrefix) || strings.HasPrefix(entry.Name(), PartialPrefix) && entry.Type().IsRegular()
		if unfinished && name != f.stage {
			err = errors.Join(err, f.Remove(ctx, name))
		}
	}
	return err
}

// makeDurably comes before anything is put in a folder, so one that has an entry is durable already.
// An empty one may not be: whoever made it may have yet to sync its parent, or may have been killed.
func (f *folder) makeDurably(dir string) error {
	if dir == "." {
		return nil
	} else if err := f.requireEntry(dir); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		return err
	}
	if err := f.makeDurably(path.Dir(dir)); err != nil {
		return err
	}
	if err := f.root.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return f.sync(path.Dir(dir))
}

// requireEntry returns io.EOF for an empty folder.
func (f *folder) requireEntry(dir string) error {
	file, err := f.root.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	return err
}

func (f *folder) sync(dir string) error {
	if f.onSync != nil {
		f.onSync(dir)
	}
	file, err := f.root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (*folder) OldVersions(context.Context, string) ([]Remnant, error) { return nil, nil }

func (*folder) KeepNoVersions(string) {}

func (*folder) Uploads(context.Context, string) ([]Remnant, error) { return nil, nil }

func (f *folder) Close() {
	_ = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_UN) // A child process shares the lock until its exec. This fails only if there is none.
	f.lock.Close()
	f.root.Close()
}
