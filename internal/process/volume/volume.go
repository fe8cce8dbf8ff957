// Package volume keeps a node or a control from taking the folder beneath a mount point for its data, whether that is empty or an old copy.
// The folder would be filled and count as a member, and mounting the volume would then lose it.
//
// A process on a volume counts its starts in the data folder, and notes that count and the volume elsewhere. A folder that
// has the count is the data, however it is mounted now. Any other will do only on the noted volume, where the data has been deleted or put back.
//
// The state folder may be on the volume too, so the note is beside the process's settings. The map also has each node's.
package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"quorate/internal/base/wake"
	"quorate/internal/config"
)

const (
	// noVolumeFile is what an operator puts in the state folder to say that the volume will not return. It serves once.
	noVolumeFile = "no-volume"
	// startsFile is in the data folder.
	startsFile = "STARTS"
	retryGap   = 100 * time.Millisecond
)

// Note says where the data was at a start.
type Note struct {
	Mount
	Starts int64
}

// Volume says where a data folder is.
type Volume struct {
	Note
	cfg *config.Process
	log *slog.Logger
	// data is the folder as configured, and path is without symbolic links.
	data, path string
	// found is the count in the folder, and givenUp that of a note which the operator has overruled.
	found, givenUp int64
	noted          Note
	reported       func() *Note
}

// Find looks where a data folder is. Reported returns the note that others have, or nil.
func Find(cfg *config.Process, data string, log *slog.Logger, reported func() *Note) (*Volume, error) {
	v := &Volume{cfg: cfg, data: data, log: log, reported: reported}
	if text, err := os.ReadFile(v.notePath()); err == nil {
		point, numbers, _ := strings.Cut(string(text), "\x00")
		v.noted.Point = point
		_, _ = fmt.Sscan(numbers, &v.noted.Kind, &v.noted.Inode, &v.noted.Starts) // Earlier releases wrote a path there.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return v, v.find()
}

func (v *Volume) last() Note {
	last := v.noted
	if reported := v.reported(); reported != nil && reported.Starts >= last.Starts {
		last = *reported
	}
	if last.covers(v.path) {
		last.Starts = max(last.Starts, 1) // Earlier releases counted none.
	}
	return last
}

// Missing returns the mount point of the volume that the process must wait for, if any.
func (v *Volume) Missing() string {
	last := v.last()
	if max(v.found, v.givenUp) >= last.Starts || !last.covers(v.path) || last.isMounted() {
		return ""
	}
	return last.Point
}

// Await returns once the volume is mounted, or the operator has given it up.
func (v *Volume) Await(ctx context.Context) error {
	file := filepath.Join(v.cfg.State, noVolumeFile)
	for warnAt := time.Now(); ; {
		if err := v.find(); err != nil {
			return err
		}
		missing := v.Missing()
		// A file that was not needed goes too, or it would end a later wait.
		if err := os.Remove(file); missing == "" {
			return v.find() // The volume may have come since the folder was read.
		} else if err == nil {
			v.givenUp = v.last().Starts
			return nil
		}
		if time.Now().After(warnAt) {
			v.log.Warn("waiting for the data folder's volume to be mounted; if it is gone for good, create the file", "mount_point", missing, "file", file)
			warnAt = time.Now().Add(time.Minute)
		}
		if err := wake.After(ctx, retryGap); err != nil {
			return err
		}
	}
}

// Mark counts a start, once the process is sure that the folder is its data. Either write may fail,
// as a full disk still serves reads and settings are often read-only.
func (v *Volume) Mark() {
	last := v.last()
	if last.Starts == 0 && !v.covers(v.path) {
		return // It has never been on a volume.
	}
	v.Starts = max(last.Starts, v.found) + 1
	v.found, v.noted = v.Starts, v.Note
	if err := renameio.WriteFile(filepath.Join(v.data, startsFile), fmt.Appendln(nil, v.Starts), 0o600, renameio.WithTempDir(v.data)); err != nil {
		v.log.Info("cannot count the start in the data folder", "error", err)
	}
	if err := v.writeNote(); err != nil {
		v.log.Info("cannot note the data folder's volume beside the settings", "error", err)
	}
}

func (v *Volume) notePath() string { return filepath.Join(v.cfg.Folder, v.cfg.Name+".volume") }

func (v *Volume) writeNote() error {
	if v.cfg.Folder == "" {
		return nil
	}
	return renameio.WriteFile(v.notePath(), fmt.Appendf(nil, "%s\x00%d %d %d", v.Point, v.Kind, v.Inode, v.Starts), 0o600)
}

// find looks where the data folder is, or would be if it were made, and what it holds.
func (v *Volume) find() error {
	path, err := filepath.Abs(v.data)
	var existing string
	if err == nil {
		existing, v.path, err = resolve(path)
	}
	if err == nil {
		v.Mount, err = mountOf(existing)
	}
	text, _ := os.ReadFile(filepath.Join(v.data, startsFile)) // A count that cannot be read is none.
	v.found, _ = strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return err
}

// resolve returns an absolute path without symbolic links, and the longest part of that which exists.
// It follows a link whose target is missing too, as that may be on a volume.
func resolve(path string) (existing, whole string, err error) {
	existing, err = filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return existing, existing, err
	}
	existing, parent, err := resolve(filepath.Dir(path))
	whole = filepath.Join(parent, filepath.Base(path))
	target, noLink := os.Readlink(whole)
	switch {
	case err != nil || noLink != nil:
		return existing, whole, err
	case filepath.IsAbs(target):
		return resolve(filepath.Clean(target))
	}
	return resolve(filepath.Join(parent, target))
}
