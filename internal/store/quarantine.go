package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/store/disk"
)

const (
	// quarantinedDisk stands for a repository in the name of a whole disk that was set aside.
	quarantinedDisk = "disk"
	// descriptionFile has the name of a repository that was set aside.
	descriptionFile      = "description"
	quarantineTimeLayout = "20060102T150405"
)

// Quarantine moves the contents of a closed store to a subfolder, which leaves an empty disk.
func Quarantine(dir string) error {
	to := quarantinePath(dir, quarantinedDisk)
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	// The log goes first: if this is cut short, what remains is empty or plainly damaged.
	for _, name := range []string{logDir, databaseDir, packsDir, stagedDir, stampFile, unconfirmedFile} {
		err := os.Rename(filepath.Join(dir, name), filepath.Join(to, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(syncPath(to), syncPath(filepath.Dir(to)), syncPath(dir))
}

// quarantinePath returns a new name under which to set something aside.
func quarantinePath(dir, what string) string {
	return filepath.Join(dir, quarantineDir, what+"-"+time.Now().UTC().Format(quarantineTimeLayout)+"-"+disk.UniqueName()[:6])
}

// quarantinedBefore reports whether a name from quarantinePath is from before a time.
func quarantinedBefore(child fs.DirEntry, limit time.Time) bool {
	_, rest, _ := strings.Cut(child.Name(), "-")
	stamp, _, _ := strings.Cut(rest, "-")
	at, err := time.Parse(quarantineTimeLayout, stamp)
	return err == nil && at.Before(limit)
}

// quarantinedRepo returns the name of the repository whose copy a child of the quarantine is.
func (s *Store) quarantinedRepo(child fs.DirEntry) (string, error) {
	name, err := os.ReadFile(s.path(quarantineDir, child.Name(), descriptionFile))
	return strings.TrimSuffix(string(name), "\n"), err
}

// irreplaceable reports whether a quarantined copy of a repository may hold
// pushes that the cluster has lost. Only an operator deletes such a copy.
func (s *Store) irreplaceable(repo string) bool { return s.options.Reopened(s.group(repo)) }

func isQuarantinedDisk(child fs.DirEntry) bool {
	return strings.HasPrefix(child.Name(), quarantinedDisk+"-")
}

// mayHaveQuarantined reports whether a copy of a repository may be among what was set aside.
func (s *Store) mayHaveQuarantined(repo string) bool {
	asides, err := os.ReadDir(s.path(quarantineDir))
	return err != nil || slices.ContainsFunc(asides, func(child fs.DirEntry) bool {
		return isQuarantinedDisk(child) || strings.HasPrefix(child.Name(), disk.NameOf(repo))
	})
}

// QuarantineDamaged checks the published storage id's objects and, unless they are
// sound, sets them all aside so that a fresh copy can replace them. The
// replica is then diverged.
func (s *Store) QuarantineDamaged(ctx context.Context, repo string) error {
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	tips, err := v.state.tips()
	if err != nil {
		return err
	}
	tips, err = sift(v.state.source(), tips, true)
	if err == nil {
		err = v.verifyObjects(ctx, tips)
	}
	for _, p := range v.state.objects.Packs {
		err = errors.Join(err, v.state.source().Explain(p.Probe()))
	}
	if !errors.Is(err, git.ErrDamaged) {
		return err
	}
	s.options.Log.Warn("setting a damaged repository aside", "repo", repo, "error", err)
	v.state.suspectOrigins(s)
	return s.update(repo, durably, func(c *change) error {
		c.dropObjects(0)
		c.markDiverged()
		return s.quarantine(c.r, c.was)
	})
}

// quarantine keeps what can be read of a state for the operator, as a bare repository.
func (s *Store) quarantine(r *repo, st *repoState) error {
	dir := quarantinePath(s.path(), disk.NameOf(r.name))
	v := &View{s: s, r: r, state: st}
	err := v.layOut(dir, v.writeRefs, s.linkOrCopy)
	if errors.Is(err, git.ErrDamaged) {
		err = nil
	}
	if err == nil {
		err = errors.Join(os.WriteFile(filepath.Join(dir, descriptionFile), []byte(r.name+"\n"), 0o600), s.disk.SyncTree(dir))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	s.options.Log.Warn("set a replica's contents aside", "repo", r.name, "path", dir)
	return nil
}

// expireQuarantine deletes the repositories that were set aside before a time.
func (s *Store) expireQuarantine(before time.Time) error {
	return removeIn(s.path(quarantineDir), func(child fs.DirEntry) bool {
		repo, unnamed := s.quarantinedRepo(child)
		return !isQuarantinedDisk(child) && quarantinedBefore(child, before) && (unnamed != nil || !s.irreplaceable(repo))
	})
}

// ExpireDisks deletes the disks that were set aside more than History ago, or at once if they
// stand in the way of the refill. The caller has found that no group is closed. A repository's
// copy goes only if it is not irreplaceable, and a quorum answers for it: see PurgeOrphans for current.
func (s *Store) ExpireDisks(ctx context.Context, current func(repo string) *pb.State) error {
	children, err := os.ReadDir(s.path(quarantineDir))
	if s.options.readOnly {
		return err
	}
	for _, child := range children {
		if isQuarantinedDisk(child) && (s.space.Tight() || quarantinedBefore(child, time.Now().Add(-s.options.History))) {
			err = errors.Join(err, s.expireDisk(ctx, s.path(quarantineDir, child.Name()), current))
		}
	}
	return err
}

func (s *Store) expireDisk(ctx context.Context, dir string, current func(string) *pb.State) error {
	repos, err := readCensus(dir)
	if err != nil {
		return err
	}
	replaced := map[string]bool{}
	for name := range repos {
		if ctx.Err() == nil && !s.irreplaceable(name) && current(name) != nil {
			replaced[disk.NameOf(name)] = true
		}
	}
	// A damaged disk's census may lack names, so after any reopening its log and database stay.
	whole := len(replaced) == len(repos)
	for group := range s.options.Groups {
		whole = whole && !s.options.Reopened(group)
	}
	if !whole {
		return removeIn(filepath.Join(dir, packsDir), func(child fs.DirEntry) bool { return replaced[child.Name()] })
	}
	s.options.Log.Info("deleting a disk that was set aside, as the cluster has all that it held", "path", dir)
	return removeIn(filepath.Dir(dir), func(child fs.DirEntry) bool { return child.Name() == filepath.Base(dir) })
}
