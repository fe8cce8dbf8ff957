// Package disktest is a real folder that can lose power, for tests. The binary does not import it.
//
// It keeps a copy of what each sync makes durable. So whatever writes there,
// stock Git too, loses what nobody has synced.
package disktest

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const blockBytes = 4 << 10

// FS is the machine's file system, with a record of what is durable under Root.
type FS struct {
	vfs.FS
	Root string
	// Usage is what GetDiskUsage returns. Unless it says otherwise, all that is not free is used.
	Usage atomic.Pointer[vfs.DiskUsage]
	// Skip, if set, is asked before each sync, which does nothing if it returns true.
	Skip func(path string) bool
	// Fail, if set, is asked before each sync of a file, which fails with EIO if it returns true. As on
	// Linux, reads still show the blocks that were lost, and no later sync writes them unless they are written again.
	Fail atomic.Pointer[func(path string) bool]

	t     testing.TB
	mu    sync.Mutex
	nodes map[uint64]*node
	root  *node
}

// node is a file or a folder. It is held open, so that no other gets its inode.
type node struct {
	file  *os.File
	isDir bool
	// These are as of the last sync.
	data     []byte
	children map[string]*node
	// lost has the offsets of the blocks that a failed sync did not write.
	lost map[int]bool
}

// New returns an empty folder.
func New(t testing.TB) *FS { return over(t, t.TempDir()) }

// over takes all that is under root for durable.
func over(t testing.TB, root string) *FS {
	f := &FS{FS: vfs.Default, Root: root, t: t, nodes: map[uint64]*node{}}
	f.Usage.Store(&vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	f.root = f.nodeAt(root)
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, f.keep(f.nodeAt(path)))
	}))
	t.Cleanup(f.Close)
	return f
}

// Close lets go of the files. Nothing is durable after that.
func (f *FS) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		_ = n.file.Close()
	}
	clear(f.nodes)
}

// nodeAt returns nil if nothing is at path.
func (f *FS) nodeAt(path string) *node {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	return f.nodeOf(file)
}

// nodeOf takes over file.
func (f *FS) nodeOf(file *os.File) *node {
	info, err := file.Stat()
	require.NoError(f.t, err)
	inode := info.Sys().(*syscall.Stat_t).Ino
	if f.nodes[inode] == nil {
		f.nodes[inode] = &node{file: file, isDir: info.IsDir(), lost: map[int]bool{}}
	} else {
		_ = file.Close()
	}
	return f.nodes[inode]
}

func (n *node) dataNow() ([]byte, error) { return io.ReadAll(io.NewSectionReader(n.file, 0, 1<<62)) }

func (f *FS) childrenNow(n *node) map[string]*node {
	children := map[string]*node{}
	dir, err := os.OpenRoot(n.file.Name())
	if err != nil {
		return children // It has been removed or renamed.
	}
	defer dir.Close()
	entries, _ := fs.ReadDir(dir.FS(), ".")
	for _, entry := range entries {
		// Closing any descriptor of the database's lock would release it.
		if entry.Name() == "LOCK" {
			continue
		}
		if child := f.nodeAt(filepath.Join(n.file.Name(), entry.Name())); child != nil {
			children[entry.Name()] = child
		}
	}
	return children
}

func (f *FS) keep(n *node) (err error) {
	if n.isDir {
		n.children = f.childrenNow(n)
		return nil
	}
	now, err := n.dataNow()
	for at := range n.lost {
		clear(blockAt(now, at))
		copy(blockAt(now, at), blockAt(n.data, at))
	}
	n.data = now
	return err
}

func blockAt(data []byte, at int) []byte {
	return data[min(len(data), at):min(len(data), at+blockBytes)]
}

// lose is a sync that fails.
func (n *node) lose() error {
	now, err := n.dataNow()
	for at := 0; at < len(now); at += blockBytes {
		if !bytes.Equal(blockAt(now, at), blockAt(n.data, at)) {
			n.lost[at] = true
		}
	}
	return errors.Join(err, syscall.EIO)
}

// PowerCut returns a new folder with what this one would hold if the power went
// now. Each block and each name that was not synced stays with that chance.
func (f *FS) PowerCut(percent int, seed uint64) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	random, to := rand.New(rand.NewPCG(seed, 0)), f.t.TempDir()
	f.restore(f.root, to, func() bool { return random.IntN(100) < percent })
	return over(f.t, to)
}

func (f *FS) restore(n *node, path string, stays func() bool) {
	if !n.isDir {
		now, err := n.dataNow()
		require.NoError(f.t, err)
		data := slices.Clone(n.data)
		for at := 0; at < len(now); at += blockBytes {
			if block := blockAt(now, at); stays() && !n.lost[at] {
				data = append(data, make([]byte, max(0, at+len(block)-len(data)))...)
				copy(data[at:], block)
			}
		}
		require.NoError(f.t, os.WriteFile(path, data, 0o600))
		return
	}
	require.NoError(f.t, os.MkdirAll(path, 0o700))
	now := f.childrenNow(n)
	names := slices.AppendSeq(slices.Collect(maps.Keys(now)), maps.Keys(n.children))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		child := n.children[name]
		if now[name] != nil && stays() {
			child = now[name]
		}
		if child != nil {
			f.restore(child, filepath.Join(path, name), stays)
		}
	}
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := *f.Usage.Load()
	usage.UsedBytes = cmp.Or(usage.UsedBytes, usage.TotalBytes-usage.AvailBytes)
	return usage, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.watch(name)(f.FS.Create(name, category))
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.watch(name)(f.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.watch(name)(f.FS.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) { return f.watch(name)(f.FS.OpenDir(name)) }

func (f *FS) watch(path string) func(vfs.File, error) (vfs.File, error) {
	return func(opened vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		return &file{opened, f, path}, nil
	}
}

type file struct {
	vfs.File
	system *FS
	path   string
}

func (w *file) WriteAt(p []byte, offset int64) (int, error) {
	if info, err := os.Stat(w.path); err == nil {
		w.system.mu.Lock()
		if n := w.system.nodes[info.Sys().(*syscall.Stat_t).Ino]; n != nil {
			maps.DeleteFunc(n.lost, func(at int, _ bool) bool { return at+blockBytes > int(offset) && at < int(offset)+len(p) })
		}
		w.system.mu.Unlock()
	}
	return w.File.WriteAt(p, offset)
}

func (w *file) SyncData() error { return w.Sync() }

// SyncTo promises nothing.
func (w *file) SyncTo(int64) (bool, error) { return false, nil }

func (w *file) Sync() error {
	f := w.system
	if f.Skip != nil && f.Skip(w.path) {
		return nil
	}
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Dup(int(w.Fd()))
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodeOf(os.NewFile(uintptr(descriptor), w.path))
	if fail := f.Fail.Load(); fail != nil && !n.isDir && (*fail)(w.path) {
		return n.lose()
	}
	return f.keep(n)
}
