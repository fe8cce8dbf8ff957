package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A folder's format rises when an older build could no longer read it.
const (
	// formatVersion is the least of a folder that this build has started on.
	formatVersion = 2
	// tablesFormat is that of one which may have tables of Rewinds.
	tablesFormat = 3
	newestFormat = tablesFormat
)

const (
	versionLine = "quorate store %d\n"
	stampLines  = versionLine + "groups %d\n"
)

func (s *Store) path(parts ...string) string {
	return filepath.Join(s.options.Dir, filepath.Join(parts...))
}

func (s *Store) folderOf(repo string) string { return s.path(disk.PacksDir, disk.NameOf(repo)) }

// TempDir returns a scratch folder on the same disk, which Open empties.
func (s *Store) TempDir() string { return s.temp }

// WatchScratch is disk.WatchScratch, for a file in TempDir.
func (s *Store) WatchScratch(file *os.File) { s.disk.WatchScratch(file) }

// InUse reports whether a store has ever been opened in dir.
func InUse(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, disk.StampFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// RefuseNewer fails for a folder of a newer format. It is for those who write in one before Open, which reports every other fault.
func RefuseNewer(dir string) error {
	text, _ := os.ReadFile(filepath.Join(dir, disk.StampFile))
	if version, _, err := parseStamp(text); version > newestFormat {
		return fmt.Errorf("opening %s: %w", dir, err)
	}
	return nil
}

func parseStamp(text []byte) (version, groups uint32, err error) {
	_, err = fmt.Sscanf(string(text), stampLines, &version, &groups)
	switch {
	case failsChecksum(text):
		return 0, 0, fmt.Errorf("%w: %s fails its checksum", ErrDiskDamaged, disk.StampFile)
	case version > newestFormat:
		err = fmt.Errorf("it has format %d, and this build reads up to %d: run a newer one", version, newestFormat)
	case err != nil || groups == 0:
		err = fmt.Errorf("%w: %s is unreadable", ErrDiskDamaged, disk.StampFile)
	}
	return version, groups, err
}

// checkStamp refuses a folder of a newer build or another cluster's size, and stamps a new one.
func (s *Store) checkStamp() error {
	file, err := s.options.fs.Open(s.path(disk.StampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return s.writeStamp(formatVersion)
	} else if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil && !pack.Unreadable(err) {
		return err
	}
	version, groups, err := parseStamp(text)
	switch {
	case err != nil:
		return err
	case s.options.Groups != 0 && s.options.Groups != groups:
		return fmt.Errorf("it belongs to a cluster of %d groups, not %d", groups, s.options.Groups)
	}
	s.options.Groups, s.format = groups, version
	s.oldStamp = !bytes.Equal(text, s.stampText(max(version, formatVersion)))
	return nil
}

func (s *Store) stampText(version uint32) []byte {
	return withChecksum(fmt.Appendf(nil, stampLines, version, s.options.Groups))
}

// raiseFormat comes before the first write of what needs that version.
func (s *Store) raiseFormat(version uint32) error {
	s.stamping.Lock()
	defer s.stamping.Unlock()
	if s.format >= version {
		return nil
	}
	return s.writeStamp(version)
}

func (s *Store) writeStamp(version uint32) error {
	if s.options.Groups == 0 {
		return errors.New("it is not a node's data folder")
	}
	system, draft := s.disk.FS, s.path(disk.StampFile+".new")
	if err := errors.Join(system.MkdirAll(s.path(disk.LogDir), 0o700), system.MkdirAll(s.path(disk.DatabaseDir), 0o700)); err != nil {
		return err
	}
	file, err := system.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(s.stampText(version))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := system.Rename(draft, s.path(disk.StampFile)); err != nil {
		return err
	}
	// A parent that the node may not read is not one in which it has just made the folder.
	if err := s.disk.Sync(filepath.Dir(s.path())); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if err := s.disk.Sync(s.path()); err != nil {
		return err
	}
	s.format = version
	return nil
}

// claimFolder locks the folder and, unless it is opened for an export, makes it ready for writes.
func (s *Store) claimFolder() (err error) {
	if s.options.exportTo != "" {
		s.lock, err = db.Lock(db.ReadLocking(s.options.fs), s.path(disk.DatabaseDir))
		return err
	}
	if s.lock, err = db.Lock(s.options.fs, s.path(disk.DatabaseDir)); err != nil {
		return err
	}
	if err := cmp.Or(s.makeFolders(), s.measureSpace()); err != nil {
		return err
	}
	if s.options.readOnly || s.room() == nil {
		return nil
	}
	if err := s.dropBallast(); err != nil {
		return err
	}
	if err := s.room(); err != nil {
		s.options.Log.Error("serving only reads until there is room", "error", err)
		s.options.readOnly = true
	}
	return nil
}

// makeFolders empties the scratch folder but keeps it, as a full disk might not give it back.
func (s *Store) makeFolders() error {
	err := disk.RemoveChildren(s.TempDir(), func(fs.DirEntry) bool { return true })
	for _, dir := range []string{disk.PacksDir, disk.StagedDir, disk.TempDir, disk.QuarantineDir} {
		err = errors.Join(err, os.MkdirAll(s.path(dir), 0o700))
	}
	return errors.Join(err, s.disk.Sync(s.path()))
}
