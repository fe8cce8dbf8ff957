// Package quarantine keeps what a store gives up, under aside/, for an operator: the copy of an outvoted or damaged
// replica, the objects of pushes that a reopening discarded, and whole disks.
//
// Invariants:
//   - A copy goes when its repository is purged, whether or not the store still holds that.
//   - A copy that may have the only trace of lost pushes is deleted by an operator alone.
package quarantine

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/space"
)

const (
	// wholeDisk stands for a repository in the name of a whole disk that was set aside.
	wholeDisk = "disk"
	// descriptionFile has the name of a repository that was set aside.
	descriptionFile = "description"
	// originsFile names, one to a line, the relatives whose packs such a copy links to.
	originsFile = "origins"
	timeLayout  = "20060102T150405"
)

// Core is what the quarantine needs of its store.
type Core struct {
	// Dir is the data folder.
	Dir      string
	ReadOnly bool
	Groups   uint32
	Disk     *disk.Disk
	Space    *space.Meter
	Jobs     *jobs.Scheduler
	Log      *slog.Logger
	// Date returns the time that a new copy is named for. One from before Cutoff has been kept for long enough.
	Date, Cutoff func() time.Time
	// Reopened reports whether a group has ever been reopened.
	Reopened func(group uint32) bool
	Row      func(repo string) (*pb.Row, error)
	// OrderPurge durably makes a purge due. It returns maintenance.ErrOvertaken if the store has come to hold the repository.
	OrderPurge func(repo string) error
}

// Area is a store's quarantine. It is safe for concurrent use.
type Area struct {
	Core
	overruled overruledCopies
}

func (a *Area) path(parts ...string) string {
	return filepath.Join(a.Dir, disk.QuarantineDir, filepath.Join(parts...))
}

// SetDiskAside moves the contents of a closed store to a subfolder, which leaves an empty disk.
func SetDiskAside(dir string) error {
	to := newPath(dir, wholeDisk, time.Now())
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	// The log goes first: if this is cut short, what remains is empty or plainly damaged.
	for _, name := range []string{disk.LogDir, disk.DatabaseDir, disk.PacksDir, disk.StagedDir, disk.StampFile, disk.UnconfirmedFile} {
		err := os.Rename(filepath.Join(dir, name), filepath.Join(to, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(disk.SyncPath(to), disk.SyncPath(filepath.Dir(to)), disk.SyncPath(dir))
}

// newPath returns a new name under which to set something aside.
func newPath(dir, what string, at time.Time) string {
	return filepath.Join(dir, disk.QuarantineDir, what+"-"+at.UTC().Format(timeLayout)+"-"+disk.UniqueName()[:6])
}

// madeBefore reports whether a name from newPath is from before a time.
func madeBefore(child fs.DirEntry, limit time.Time) bool {
	_, rest, _ := strings.Cut(child.Name(), "-")
	stamp, _, _ := strings.Cut(rest, "-")
	at, err := time.Parse(timeLayout, stamp)
	return err == nil && at.Before(limit)
}

// repoOf returns the name of the repository whose copy a child of the quarantine is.
func (a *Area) repoOf(child fs.DirEntry) (string, error) {
	name, err := os.ReadFile(a.path(child.Name(), descriptionFile))
	return strings.TrimSuffix(string(name), "\n"), err
}

// irreplaceable reports whether a quarantined copy of a repository may hold
// pushes that the cluster has lost. Only an operator deletes such a copy.
func (a *Area) irreplaceable(repo string) bool {
	return a.Reopened(protocol.GroupOf(repo, a.Groups)) || a.hasOverruled(repo)
}

func isDisk(child fs.DirEntry) bool {
	return strings.HasPrefix(child.Name(), wholeDisk+"-")
}

// MayHave reports whether a copy of a repository may be among what was set aside.
func (a *Area) MayHave(repo string) bool {
	asides, err := os.ReadDir(a.path())
	return err != nil || slices.ContainsFunc(asides, func(child fs.DirEntry) bool {
		return isDisk(child) || strings.HasPrefix(child.Name(), disk.NameOf(repo))
	})
}

// Keep sets a copy of a repository aside, which layOut makes in a new folder. It keeps what could be read of a damaged one.
// Origins are the relatives whose packs it links to.
func (a *Area) Keep(repo string, origins []string, layOut func(dir string) error) error {
	dir := newPath(a.Dir, disk.NameOf(repo), a.Date())
	err := a.fill(dir, repo, func(dir string) error {
		err := layOut(dir)
		if len(origins) == 0 || err != nil && !errors.Is(err, git.ErrDamaged) {
			return err
		}
		return os.WriteFile(filepath.Join(dir, originsFile), []byte(strings.Join(origins, "\n")+"\n"), 0o600)
	})
	if err != nil {
		return err
	}
	a.Log.Warn("set a replica's contents aside", "repo", repo, "path", dir)
	return nil
}

// fill durably makes a folder with a copy and its repository's name, or leaves nothing.
func (a *Area) fill(dir, repo string, layOut func(dir string) error) error {
	err := layOut(dir)
	if err == nil || errors.Is(err, git.ErrDamaged) {
		err = errors.Join(os.WriteFile(filepath.Join(dir, descriptionFile), []byte(repo+"\n"), 0o600), a.Disk.SyncTree(dir))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return nil
}

// ExpireRepos deletes the repositories that were set aside before a time.
func (a *Area) ExpireRepos(before time.Time) error {
	return disk.RemoveChildren(a.path(), func(child fs.DirEntry) bool {
		repo, unnamed := a.repoOf(child)
		return !isDisk(child) && madeBefore(child, before) && (unnamed != nil || !a.irreplaceable(repo))
	})
}

// ExpireDisks deletes the disks that were set aside before Cutoff, or at once if they
// stand in the way of the refill. The caller has found that no group is closed. A repository's
// copy goes only if it is not irreplaceable, and a quorum has it at no lower position: see PurgeOrphans for current.
func (a *Area) ExpireDisks(ctx context.Context, current func(repo string) *pb.State) error {
	children, err := os.ReadDir(a.path())
	if a.ReadOnly {
		return err
	}
	for _, child := range children {
		if isDisk(child) && (a.Space.Tight() || madeBefore(child, a.Cutoff())) {
			err = errors.Join(err, a.expireDisk(ctx, a.path(child.Name()), current))
		}
	}
	return err
}

func (a *Area) expireDisk(ctx context.Context, dir string, current func(string) *pb.State) error {
	repos, err := readCensus(dir)
	if err != nil {
		return err
	}
	_, positions, err := a.takeCensus(ctx, dir)
	if err != nil {
		return err
	}
	replaced := map[string]bool{}
	for name := range repos {
		if ctx.Err() != nil || a.irreplaceable(name) {
			continue
		}
		if now := current(name); now != nil && now.Position >= positions[name] {
			replaced[disk.NameOf(name)] = true
		}
	}
	// A damaged disk's census may lack names, so after any reopening its log and database stay.
	whole := len(replaced) == len(repos)
	for group := range a.Groups {
		whole = whole && !a.Reopened(group)
	}
	if !whole {
		return disk.RemoveChildren(filepath.Join(dir, disk.PacksDir), func(child fs.DirEntry) bool { return replaced[child.Name()] })
	}
	a.Log.Info("deleting a disk that was set aside, as the cluster has all that it held", "path", dir)
	return disk.RemoveChildren(filepath.Dir(dir), func(child fs.DirEntry) bool { return child.Name() == filepath.Base(dir) })
}
