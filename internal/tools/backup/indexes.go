package backup

// To check a new state, Git needs the objects of the bundles before it, and to index those is nearly all the work.
// So the index of each large bundle is kept in the user's cache, and the next run only copies the bundle's pack beside it.
// An index has ids and offsets, and no object's contents. It is named by its pack's checksum, and losing it costs only time.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/git"
)

const (
	// minIndexedBytes is the size of a pack that Git indexes in about a second.
	minIndexedBytes = 16 << 20
	// indexLife is how long an index outlasts its last use.
	indexLife = 35 * 24 * time.Hour
)

// indexCache is a folder, or empty if there is none.
type indexCache string

func usersIndexes() indexCache {
	dir, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return indexCache(filepath.Join(dir, "quorate", "bundle-indexes"))
}

// takeIn is local.takeInAnyOrder for a pack whose bytes have been checked.
func (c indexCache) takeIn(ctx context.Context, into local, pack *io.SectionReader) (refused bool, _ error) {
	if c == "" || pack.Size() < minIndexedBytes {
		return into.takeInAnyOrder(ctx, pack)
	}
	format, _, err := into.describe(ctx)
	if err != nil {
		return false, err
	}
	checksum := make([]byte, format.Size())
	if _, err := pack.ReadAt(checksum, pack.Size()-int64(len(checksum))); err != nil {
		return false, err
	}
	name := "pack-" + hex.EncodeToString(checksum)
	kept, own := filepath.Join(string(c), name+".idx"), filepath.Join(into.packDir(), name)
	if isIndexOf(kept, format, checksum) && copyFile(kept, own+".idx") == nil {
		_ = os.Chtimes(kept, time.Time{}, time.Now()) // Otherwise it is only made again sooner.
		return false, writeFile(own+".pack", pack)
	}
	refused, err = into.takeInAnyOrder(ctx, pack)
	// Git adds their bases to a thin pack, which then has another name. So only a pack that needs no other is kept.
	if _, absent := os.Stat(own + ".idx"); err == nil && absent == nil && os.MkdirAll(string(c), 0o700) == nil {
		c.trim()
		_ = copyFile(own+".idx", kept) // The next run then indexes it again.
	}
	return refused, err
}

// isIndexOf reports whether a file is a whole index of the pack with a checksum. An index ends with that, and then with its own.
func isIndexOf(path string, format git.Format, checksum []byte) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	sum, end := format.Checksum(), make([]byte, 2*format.Size())
	if _, err := file.ReadAt(end, info.Size()-int64(len(end))); err != nil {
		return false
	}
	_, err = io.CopyN(sum, file, info.Size()-int64(format.Size()))
	return err == nil && bytes.Equal(end, sum.Sum(bytes.Clone(checksum)))
}

func (c indexCache) trim() {
	entries, _ := os.ReadDir(string(c)) // What cannot be listed stays.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > indexLife {
			os.Remove(filepath.Join(string(c), entry.Name()))
		}
	}
}

func copyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeFile(to, file)
}

// writeFile has a file appear whole, as another run may be reading the one that it replaces.
func writeFile(path string, contents io.Reader) error {
	file, err := os.CreateTemp(filepath.Dir(path), "tmp_")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	if err = errors.Join(err, file.Close()); err == nil {
		return os.Rename(file.Name(), path)
	}
	return errors.Join(err, os.Remove(file.Name()))
}
