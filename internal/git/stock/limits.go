package stock

import (
	"errors"
	"os"
	"path/filepath"
	"time"
)

// ErrOverLimit is wrapped by the error of a Git that passed one of its Limits.
var ErrOverLimit = errors.New("these contents take Git more time or memory than a node allows")

// Limits bounds one run of Git.
type Limits struct {
	// CPU is processor time, which a busy machine or a slow reader does not use up.
	CPU time.Duration
	// Deadline is the time after which even a Git that only waits is stopped.
	Deadline time.Duration
	// MemoryBytes counts the heap, and not the packs that Git maps.
	MemoryBytes uint64
}

// Size is the amount of data on which Git works.
type Size struct{ Objects, PackBytes uint64 }

// Unknown stands for data that cannot be measured beforehand, such as the source of an import.
var Unknown = Size{Objects: 50_000_000, PackBytes: 64 << 30}

// Limits returns many times what any command needs for an ordinary repository of that size.
func (s Size) Limits() Limits {
	cpu := 5*time.Minute + time.Duration(s.Objects)*10*time.Millisecond + time.Duration(s.PackBytes>>20)*5*time.Second
	// The fixed part holds a delta's base and result, of up to 512 MiB each, and Git's caches.
	return Limits{CPU: cpu, Deadline: 10 * cpu, MemoryBytes: 2<<30 + s.Objects<<10}
}

// SizeOf measures the packs of a bare repository. What it cannot read counts as nothing, and is for Git to report.
func SizeOf(dir string) (size Size) {
	const indexBytesPerObject = 28 // With SHA-1. Longer ids make the estimate too high, which does no harm.
	if dir == "" {
		return size
	}
	packs := filepath.Join(dir, "objects", "pack")
	files, _ := os.ReadDir(packs)
	for _, file := range files {
		info, err := os.Stat(filepath.Join(packs, file.Name())) // It may be a symbolic link.
		switch ext := filepath.Ext(file.Name()); {
		case err != nil:
		case ext == ".idx":
			size.Objects += uint64(info.Size()) / indexBytesPerObject
		case ext == ".pack":
			size.PackBytes += uint64(info.Size())
		}
	}
	return size
}
