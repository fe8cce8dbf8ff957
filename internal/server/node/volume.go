package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/moby/sys/mountinfo"

	"quorate/internal/store"
	"quorate/internal/wake"
)

// volumeFile, in the state folder, names the mount point under which the data folder was at the last start.
const volumeFile = "volume"

// awaitVolume keeps a node from taking the folder beneath a mount point for a new disk. That folder would be
// filled and count as a replica, and mounting the volume would then lose it.
func (p *process) awaitVolume(ctx context.Context) error {
	file := filepath.Join(p.cfg.State, volumeFile)
	for warnAt := time.Now(); ; {
		last, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		present, err := mountPointOf(p.cfg.Data)
		if err != nil || present == string(last) {
			return err
		}
		if mounted, _ := mountinfo.Mounted(string(last)); mounted || len(last) == 0 || store.InUse(p.cfg.Data) { // A missing path is not mounted.
			return renameio.WriteFile(file, []byte(present), 0o600)
		}
		if time.Now().After(warnAt) {
			p.log.Warn("waiting for the data folder's volume to be mounted; to have the empty folder filled instead, delete the file",
				"mount_point", string(last), "file", file)
			warnAt = time.Now().Add(time.Minute)
		}
		if err := wake.After(ctx, retryGap); err != nil {
			return err
		}
	}
}

// mountPointOf returns the mount point under which a path is, or would be if it were made.
func mountPointOf(path string) (string, error) {
	path, err := filepath.Abs(path)
	for ; err == nil; path = filepath.Dir(path) {
		var resolved string
		if resolved, err = filepath.EvalSymlinks(path); errors.Is(err, fs.ErrNotExist) {
			err = nil
		} else if err == nil {
			path = resolved
			var mounted bool
			if mounted, err = mountinfo.Mounted(path); mounted {
				return path, nil
			}
		}
	}
	return "", err
}
