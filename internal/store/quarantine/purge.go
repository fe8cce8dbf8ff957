package quarantine

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/jobs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/purge"
	"quorate/internal/store/wal"
)

// Purge deletes the repositories' set-aside copies.
func (a *Area) Purge(ctx context.Context, due map[string]*db.StoredPurge) error {
	doomed, destroyed, families := map[string]bool{}, map[string]uint64{}, map[string]bool{}
	for name, one := range due {
		if !one.Moved && !a.irreplaceable(name) {
			doomed[disk.NameOf(name)], destroyed[name] = true, math.MaxUint64
			if !one.Inherited {
				families[protocol.FamilyOf(name)] = true
			}
		}
	}
	forks, err := a.forksIn(ctx, families)
	if err != nil {
		return err
	}
	for _, name := range forks {
		doomed[disk.NameOf(name)] = true
	}
	theirs := func(child fs.DirEntry) bool {
		owner, _, _ := strings.Cut(child.Name(), "-")
		return doomed[owner]
	}
	err = errors.Join(disk.RemoveChildren(a.path(), theirs), disk.SyncPath(filepath.Join(a.Dir, disk.StagedDir)))
	if err != nil || len(doomed) == 0 {
		return err
	}
	asides, err := os.ReadDir(a.path())
	for _, aside := range asides {
		if dir := a.path(aside.Name()); isDisk(aside) {
			err = errors.Join(err,
				disk.RemoveChildren(filepath.Join(dir, disk.PacksDir), theirs), disk.RemoveChildren(filepath.Join(dir, disk.StagedDir), theirs),
				a.eraseLog(ctx, filepath.Join(dir, disk.LogDir), destroyed))
		}
	}
	return err
}

func (a *Area) eraseLog(ctx context.Context, dir string, before map[string]uint64) error {
	return a.Jobs.Run(ctx, jobs.Spec{Class: jobs.Cleaning, Subject: purge.Task}, func(ctx context.Context) error {
		return wal.Erase(vfs.Default, dir, before, func() error { return jobs.Yield(ctx) })
	})
}

// forksIn returns the forks in some families that have a copy under aside/. Nothing says whose
// packs such a copy links to, so it goes with the destroyed objects of any relative, unless it is irreplaceable.
func (a *Area) forksIn(ctx context.Context, families map[string]bool) (forks []string, _ error) {
	if len(families) == 0 {
		return nil, nil
	}
	asides, err := os.ReadDir(a.path())
	if err != nil {
		return nil, err
	}
	for _, aside := range asides {
		repos, err := a.heldIn(aside)
		if isDisk(aside) && errors.Is(err, fs.ErrNotExist) {
			repos, _, err = a.takeCensus(ctx, a.path(aside.Name()))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for name := range repos {
			if family := protocol.FamilyOf(name); name != family && families[family] && !a.irreplaceable(name) {
				forks = append(forks, name)
			}
		}
	}
	return forks, nil
}

// Remains returns the folders, within the data folder, that may have a repository's objects, and whether a purge of any is still to come.
// Held says that the store has a replica, and now is the repository's state in the cluster.
func (a *Area) Remains(repo string, held bool, now *pb.State) (folders []string, purging bool, _ error) {
	orphaned := !held && !a.irreplaceable(repo)
	copies, err := os.ReadDir(a.path())
	if err != nil {
		return nil, false, err
	}
	for _, child := range copies {
		dir := filepath.Join(disk.QuarantineDir, child.Name())
		repos, err := a.heldIn(child)
		// A fork's copy may have links to the packs of any relative.
		forks := slices.DeleteFunc(slices.Collect(maps.Keys(repos)), func(name string) bool { return !protocol.MayBeForkOf(name, repo) })
		own := strings.HasPrefix(child.Name(), disk.NameOf(repo))
		has := own || len(forks) > 0
		switch {
		case isDisk(child):
			level, listed := repos[repo]
			purging = purging || orphaned && (err != nil || listed && level.doomedBy(now))
			has = listed && a.irreplaceable(repo) || slices.ContainsFunc(append(forks, repo), func(name string) bool {
				_, err := os.Stat(filepath.Join(a.Dir, dir, disk.PacksDir, disk.NameOf(name)))
				return err == nil
			})
		case orphaned && own:
			purging = purging || purgeLevel{}.doomedBy(now)
		case orphaned && has && !a.irreplaceable(forks[0]):
			level, asked := a.sourcesOf(child, forks[0])[repo]
			purging = purging || asked && level.doomedBy(now)
		}
		if has {
			folders = append(folders, dir)
		}
	}
	return folders, purging, nil
}
