// Package disk is the store's one way to its file system.
//
// Invariants:
//   - Every sync goes through FS, so a test can tell what a power cut would keep.
//   - A sync that failed is never merely repeated. Linux reports the failure once, and goes on showing
//     the bytes that it did not write. So those bytes are thrown away or written again.
//   - Files are read through one table, which bounds the open ones at any
//     number of repositories. Nothing stored is mapped.
//   - Whatever may wait for the disk detaches from the event loop first.
package disk

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/cache"
	"quorate/internal/base/loop"
)

// Disk is safe for concurrent use.
type Disk struct {
	FS   vfs.FS
	open *cache.Cache[string, *handle]
	// removals counts the calls of Forget.
	removals atomic.Uint64
	sharing  sharing
}

// Sync syncs a file or a folder.
func Sync(system vfs.FS, path string) error {
	loop.Detach()
	file, err := system.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Sync syncs a file or a folder.
func (d *Disk) Sync(path string) error { return Sync(d.FS, path) }

// SyncLarge syncs a file without holding up the log's writes, and returns its size.
func (d *Disk) SyncLarge(path string) (size int64, err error) {
	loop.Detach()
	file, err := d.FS.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if _, err := d.writeBack(file, 0, info.Size(), GivesWay); err != nil {
		return 0, err
	}
	return info.Size(), file.Sync()
}

// Rewrite makes durable the data that was read at an offset, even if a process that has since died failed to sync it.
func Rewrite(system vfs.FS, path string, offset int64, data []byte) error {
	loop.Detach()
	file, err := system.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeAndSync(file, data, offset)
}

// SyncTree syncs a folder, all that is in it, and its parent.
func (d *Disk) SyncTree(dir string) error {
	loop.Detach()
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, d.Sync(path))
	})
	return errors.Join(err, d.Sync(filepath.Dir(dir)))
}

// Create makes a new file from what fill writes. It does not sync it.
func (d *Disk) Create(path string, fill func(io.Writer) error) error {
	loop.Detach()
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(fill(file), file.Close())
}

// writers has the buffers of Extend. Linux takes a large write with less work for each page.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// Extend durably writes a file from an offset on, and returns where that ends. It makes the file if there is none, and fails with io.EOF
// if it ends before the offset. After any other failure the file ends at the offset, so the attempt takes up no space.
func (d *Disk) Extend(path string, offset int64, urgency Urgency, fill func(io.Writer) error) (end int64, err error) {
	loop.Detach()
	file, err := d.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return 0, err
	} else if info.Size() < offset { // Writing would leave a hole.
		return 0, fmt.Errorf("%s is too short: %w", path, io.EOF)
	}
	defer func() {
		if err != nil {
			_ = os.Truncate(path, offset) // The next attempt overwrites whatever stays.
		}
	}()
	at := io.NewOffsetWriter(file, offset)
	out := writers.Get().(*bufio.Writer)
	defer writers.Put(out)
	out.Reset(at)
	if err := errors.Join(fill(out), out.Flush()); err != nil {
		return 0, err
	}
	written, _ := at.Seek(0, io.SeekCurrent) // It fails only for a place before the start.
	if _, err := d.writeBack(file, offset, offset+written, urgency); err != nil {
		return 0, err
	}
	return offset + written, file.SyncData()
}

// Remove deletes a file or a folder, which may be absent. It does not sync that.
func (d *Disk) Remove(path string) error {
	loop.Detach()
	defer d.Forget(path)
	return d.FS.RemoveAll(path)
}

// RemoveIn durably removes those of a folder's children for which doomed holds. The folder may be absent.
// It syncs the folder even if it removes nothing, as an earlier attempt may have failed just before that.
func (d *Disk) RemoveIn(dir string, doomed func(name string) bool) error {
	loop.Detach()
	children, err := d.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, child := range children {
		if doomed(child) {
			err = errors.Join(err, d.Remove(filepath.Join(dir, child)))
		}
	}
	return errors.Join(err, d.Sync(dir))
}

// UniqueName returns a name that no file has had.
func UniqueName() string {
	var b [16]byte
	rand.Read(b[:])
	return hex.EncodeToString(b[:])
}

// NameOf stands for a repository in paths, whatever its name holds.
func NameOf(repo string) string {
	sum := sha256.Sum256([]byte(repo))
	return hex.EncodeToString(sum[:16])
}
