package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// What a data folder holds.
const (
	StampFile       = "FORMAT"
	UnconfirmedFile = "UNCONFIRMED"
	BallastFile     = "ballast"
	LogDir          = "log"
	DatabaseDir     = "db"
	PacksDir        = "packs"
	StagedDir       = "staged"
	TempDir         = "tmp"
	QuarantineDir   = "aside"
)

// SyncPath is Sync on the system's own files.
func SyncPath(path string) error { return Sync(vfs.Default, path) }

// RemoveChildren is Disk.RemoveIn on the system's own files.
func RemoveChildren(dir string, doomed func(fs.DirEntry) bool) error {
	children, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, child := range children {
		if doomed(child) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, child.Name())))
		}
	}
	return errors.Join(err, SyncPath(dir)) // An earlier attempt may have removed them, and failed here.
}
