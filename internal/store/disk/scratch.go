package disk

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
)

const (
	// scratchAge is when a scratch file is written back. Most are gone by then, and Linux waits 30 s by default.
	scratchAge = 10 * time.Second
	// scratchBytes of one file are written back before another's.
	scratchBytes = 16 * stepBytes
)

type rawDescriptor uintptr

func (fd rawDescriptor) Fd() uintptr { return uintptr(fd) }

// WatchScratch writes back a file that only grows, if it stays open for long, in turn with the other large writes. Nobody needs it durable.
// But the kernel would write it all at once, and a cached clone of a gigabyte then holds up the log's syncs for a second.
func (d *Disk) WatchScratch(file *os.File) { (&scratchFile{disk: d, file: file}).watch() }

type scratchFile struct {
	disk *Disk
	file *os.File
	// sent is how many of its bytes are on the disk.
	sent atomic.Int64
}

func (f *scratchFile) watch() {
	time.AfterFunc(scratchAge, func() {
		info, err := f.file.Stat() // It fails once the file is closed.
		for err == nil && f.sent.Load()+stepBytes <= info.Size() && f.disk.sharing.logInUse() {
			err = f.writeBack(min(f.sent.Load()+scratchBytes, info.Size()))
		}
		if err == nil {
			f.watch()
		}
	})
}

func (f *scratchFile) writeBack(to int64) (err error) {
	f.disk.sharing.scratch.Lock()
	defer f.disk.sharing.scratch.Unlock()
	raw, _ := f.file.SyscallConn() // It fails only for a nil file.
	closed := raw.Control(func(fd uintptr) {
		to, err = f.disk.writeBack(rawDescriptor(fd), f.sent.Load(), to, GivesWay)
		f.sent.Store(to)
	})
	return errors.Join(closed, err)
}
