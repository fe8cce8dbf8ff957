package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/moby/sys/mountinfo"

	"quorate/internal/control/clustermap"
	"quorate/internal/wake"
)

// A node must not take the folder beneath a mount point for its disk, whether that is empty or an old copy. The folder would be
// filled and count as a replica, and mounting the volume would then lose it. The map has the mount point, as the state folder may be on the volume too.
// Control's may be as well, and empty nodes would then found a new cluster. So a note beside the node's settings has it too.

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
	// noted is from the note of the last start.
	noted *clustermap.Info
}

// missingVolume returns the mount point that the node last reported, if the data folder is now beneath it.
func (p *process) missingVolume() string {
	info := cmp.Or(p.control.View().Node(p.cfg.Name).GetInfo(), p.volume.noted)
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
		// A file that was not needed goes too, or it would end a later wait.
		if err := os.Remove(file); err == nil || missing == "" {
			p.volume.givenUp = cmp.Or(missing, p.volume.givenUp)
			p.noteVolume()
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

// awaitNotedVolume keeps a node that has no map from founding a cluster while its volume is missing.
func (p *process) awaitNotedVolume(ctx context.Context) error {
	text, err := os.ReadFile(p.volumeNote())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	point, root, _ := bytes.Cut(text, []byte{0})
	p.volume.noted = &clustermap.Info{MountPoint: point, MountRoot: root}
	if err != nil || p.control.Map() != nil || p.missingVolume() == "" {
		return err
	}
	return p.awaitVolume(ctx)
}

func (p *process) volumeNote() string { return filepath.Join(p.cfg.Folder, p.cfg.Name+".volume") }

// noteVolume may fail, as settings are often read-only.
func (p *process) noteVolume() {
	if p.volume.noted == nil && p.volume.mountPoint == "/" {
		return
	}
	if err := renameio.WriteFile(p.volumeNote(), []byte(p.volume.mountPoint+"\x00"+p.volume.root), 0o600); err != nil {
		p.log.Info("cannot note the data folder's mount point beside the settings, so only control has it", "error", err)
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
