package db

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/loop"
	"quorate/internal/store/disk"
)

const tableExt = ".sst"

// watchedFS reports bytes that cannot be read as damage. Pebble takes only a wrong
// checksum for that, and would fail the same reads and compactions for ever.
// It is also where Pebble's background work can be made to give way.
type watchedFS struct {
	vfs.FS
	db *DB
}

func (w watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := disk.Open(w.FS, name, options...)
	if err != nil {
		return nil, w.db.check(err)
	}
	return watchedFile{file, w.db, slices.Contains(options, vfs.SequentialReadsOption)}, nil
}

func (w watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, tableExt) {
		return file, err
	}
	return newTable{file, w.db.pacer, w.db.pacer.newStepper()}, nil
}

// newTable is the output of a flush or a compaction. Pebble holds no lock while it writes
// one, and the goroutine that makes the next block waits until the last is written.
type newTable struct {
	vfs.File
	pacer *pacer
	step  func(isBehind bool)
}

func (t newTable) Write(p []byte) (int, error) {
	t.step(t.pacer.isBehind())
	return t.File.Write(p)
}

type watchedFile struct {
	vfs.File
	db *DB
	// sequential says that its reader goes through much of it. A compaction of deleted keys does, and writes next to nothing.
	sequential bool
}

// Read may be tried again, as the system moves on in a file only by the bytes that it returns without an error.
func (w watchedFile) Read(p []byte) (int, error) {
	n, err := disk.Reread(func() (int, error) { return w.File.Read(p) })
	return n, w.db.check(err)
}

func (w watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if w.sequential {
		loop.GiveWay()
	}
	n, err := disk.Reread(func() (int, error) { return w.File.ReadAt(p, offset) })
	return n, w.db.check(err)
}

// Verify reads every block of every table from the disk. Pace is called before each table, and ends the work with an error.
func (d *DB) Verify(pace func() error) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := pace(); err != nil {
			return err
		}
		// A compaction may have deleted it since.
		err := d.verifyTable(d.files.PathJoin(d.dir, table.BackingSSTNum.String()+tableExt))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return d.check(err)
		}
	}
	return nil
}

func (d *DB) verifyTable(path string) error {
	table, err := OpenTable(context.Background(), d.files, path)
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ValidateBlockChecksums()
}

// OpenTable opens one table by itself, with no cache, to be read from end to end.
func OpenTable(ctx context.Context, system vfs.FS, path string) (*sstable.Reader, error) {
	file, err := system.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := &pebble.Options{Merger: SumMerger}
	options.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}

// maxEditBytes is far more than one edit of the manifest takes.
const maxEditBytes = 1 << 20

// rewriteManifests makes the last edit durable. Pebble exits if it cannot sync an edit. The next start
// would read that edit from the page cache, and delete the tables that the manifest on the disk still needs.
func rewriteManifests(system vfs.FS, dir string) error {
	names, err := system.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		if err := rewriteEnd(system, system.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func rewriteEnd(system vfs.FS, path string) error {
	file, err := system.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset := max(info.Size()-maxEditBytes, 0)
	data, err := io.ReadAll(io.NewSectionReader(file, offset, maxEditBytes))
	if err != nil {
		return err
	}
	return disk.Rewrite(system, path, offset, data)
}
