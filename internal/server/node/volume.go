package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"

	"quorate/internal/wake"
)

// A node must not take the folder beneath a mount point for its disk, whether that is empty or an old copy. The folder would be
// filled and count as a replica, and mounting the volume would then lose it. The map has the mount point, as the state folder may be on the volume too.

// noVolumeFile is what an operator puts in the state folder to say that the volume will not return. It serves once.
const noVolumeFile = "no-volume"

var errNoVolume = errors.New("the data folder's volume is not mounted")

// volume says where the data folder is.
type volume struct {
	// path is the folder's, without symbolic links, and mountPoint the deepest one on that path.
	path, mountPoint string
	// root is the folder of its filesystem that is mounted there.
	root string
	// givenUp is a mount point that the node no longer waits for.
	givenUp string
}

// missingVolume returns the mount point that the node last reported, if the data folder is now beneath it.
func (p *process) missingVolume() string {
	info := p.control.View().Node(p.cfg.Name).GetInfo()
	last, lastRoot := string(info.GetMountPoint()), string(info.GetMountRoot())
	// In a container the folder is always a mount point. What is bound there may be from beneath the volume, unless it is a whole filesystem.
	bound := last == p.volume.mountPoint && last != "/" && p.volume.root != lastRoot && p.volume.root != "/"
	if !isWithin(last, p.volume.path) || len(last) <= len(p.volume.mountPoint) && !bound || last == p.volume.givenUp {
		return ""
	}
	return last
}

func (p *process) awaitVolume(ctx context.Context) error {
	file := filepath.Join(p.cfg.State, noVolumeFile)
	for warnAt := time.Now(); ; {
		if err := p.findVolume(); err != nil {
			return err
		}
		missing := p.missingVolume()
		if err := os.Remove(file); err == nil && missing != "" {
			p.volume.givenUp = missing
			return nil
		} else if missing == "" { // A file that was not needed is gone too, or it would end a later wait.
			return nil
		}
		if time.Now().After(warnAt) {
			p.log.Warn("waiting for the data folder's volume to be mounted; if it is gone for good, create the file", "mount_point", missing, "file", file)
			warnAt = time.Now().Add(time.Minute)
		}
		if err := wake.After(ctx, retryGap); err != nil {
			return err
		}
	}
}

// findVolume looks where the data folder is, or would be if it were made.
func (p *process) findVolume() error {
	path, err := filepath.Abs(p.cfg.Data)
	for unmade := ""; err == nil; path, unmade = filepath.Dir(path), filepath.Join(filepath.Base(path), unmade) {
		var resolved string
		if resolved, err = filepath.EvalSymlinks(path); err == nil {
			p.volume.path = filepath.Join(resolved, unmade)
			p.volume.mountPoint, p.volume.root, err = mountOf(resolved)
			break
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return err
}

// mountOf returns the deepest mount on a path, and the last one if there are several there.
func mountOf(path string) (point, root string, _ error) {
	mounts, err := mountinfo.GetMounts(nil)
	for _, m := range mounts {
		if isWithin(m.Mountpoint, path) && len(m.Mountpoint) >= len(point) {
			point, root = m.Mountpoint, m.Root
		}
	}
	return point, root, err
}

func isWithin(folder, path string) bool {
	within, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(within)
}
