package db

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/store/disk"
)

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
		path := system.PathJoin(dir, name)
		info, err := system.Stat(path)
		if err != nil {
			return err
		}
		if err := disk.Rewrite(system, path, max(info.Size()-maxEditBytes, 0), info.Size()); err != nil {
			return err
		}
	}
	return nil
}
