package disk

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/cache"
)

const (
	// maxOpenFiles is the most that the table keeps, and descriptorShare leaves the rest of a low limit to sockets and the database.
	maxOpenFiles    = 4096
	descriptorShare = 4
	tableShards     = 8
)

// handle is an open file. It is closed once the table and every read in progress have let go of it.
type handle struct {
	file  vfs.File
	users atomic.Int32
}

func (h *handle) acquire() bool {
	for {
		if users := h.users.Load(); users == 0 || h.users.CompareAndSwap(users, users+1) {
			return users > 0
		}
	}
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 {
		// Closing a deleted file frees its blocks, and the table's lock must not wait for that.
		go func() { _ = h.file.Close() }() // It was only read.
	}
}

// New returns a disk that keeps as many files open as the process's limit allows.
func New(system vfs.FS) *Disk {
	limit := syscall.Rlimit{Cur: descriptorShare * maxOpenFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return newDisk(system, int64(min(limit.Cur/descriptorShare, maxOpenFiles)))
}

func newDisk(system vfs.FS, openFiles int64) *Disk {
	return &Disk{FS: system, sharing: sharing{turn: make(chan struct{}, 1)}, open: cache.New(cache.Options[string, *handle]{
		Bytes: openFiles * cache.OverheadBytes, Shards: tableShards,
		Dropped: func(_ string, h *handle) { h.release() },
	})}
}

// acquire returns a file for one read. The caller releases it.
func (d *Disk) acquire(path string) (*handle, error) {
	if h, found := d.open.Get(path); found && h.acquire() {
		return h, nil
	}
	removals := d.removals.Load()
	file, err := Open(d.FS, path)
	if err != nil {
		return nil, err
	}
	opens.Inc()
	h := &handle{file: file}
	h.users.Store(2)
	d.open.Add(path, h)
	if d.removals.Load() != removals { // This may be the file that was removed.
		d.open.Remove(path)
	}
	return h, nil
}

// Forget closes a file that has been deleted or replaced.
func (d *Disk) Forget(path string) {
	d.removals.Add(1)
	d.open.Remove(path)
}

// Age closes the files that were not read since the last call.
func (d *Disk) Age() { d.open.Age() }

// Close closes every file, each once the reads in progress are done.
func (d *Disk) Close() {
	for path := range d.open.All() {
		d.Forget(path)
	}
}

// File is a file to be read. It is open only while the table has room for it.
type File struct {
	disk *Disk
	path string
}

// File returns the file at path. It does not open it.
func (d *Disk) File(path string) *File { return &File{d, path} }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	h, err := f.disk.acquire(f.path)
	if err != nil {
		return 0, err
	}
	defer h.release()
	return h.file.ReadAt(p, offset)
}

// Held is a File that stays open until it is released, so that its reads take no lock.
type Held struct {
	*File
	handle *handle
}

// Hold opens the file.
func (f *File) Hold() (Held, error) {
	h, err := f.disk.acquire(f.path)
	return Held{f, h}, err
}

// ReadAt implements io.ReaderAt.
func (h Held) ReadAt(p []byte, offset int64) (int, error) { return h.handle.file.ReadAt(p, offset) }

// Release ends its use.
func (h Held) Release() { h.handle.release() }

// Size returns the file's length.
func (f *File) Size() (int64, error) {
	h, err := f.disk.acquire(f.path)
	if err != nil {
		return 0, err
	}
	defer h.release()
	info, err := h.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

var opens = promauto.NewCounter(prometheus.CounterOpts{
	Name: "quorate_store_opens_total", Help: "Packs and segments of the log that had to be opened to be read.",
})
