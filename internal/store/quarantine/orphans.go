package quarantine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/base/jobs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/purge"
	"quorate/internal/store/wal"
)

// An orphan is a copy under aside/ of a repository that the store does not
// hold. No entry tells it of a purge, so the store has to ask.

// censusFile, in a disk that was set aside, lists the repositories that it may still have.
const (
	censusFile = "repositories"
	censusLine = "%d %d %q\n"
)

// purgeLevel says how much destruction a copy has been through. The zero value claims none.
type purgeLevel struct {
	storageID uint64
	purgedMs  int64
}

// doomedBy reports whether the copy may hold objects that were destroyed on the way to a state.
func (v purgeLevel) doomedBy(now *pb.State) bool {
	return now.GetMeta().GetPurgedMs() > v.purgedMs ||
		purge.DestroyedAStorageID(now) && (v.storageID == 0 || v.storageID != now.Meta.StorageId)
}

type census map[string]purgeLevel

// Empty reports whether the quarantine is known to be empty.
func (a *Area) Empty() bool {
	asides, err := os.ReadDir(a.path())
	return err == nil && len(asides) == 0
}

// PurgeOrphans has the orphans purged whose repositories have been purged or pruned.
// Current returns the cluster's state of one, or nil if it cannot tell now.
func (a *Area) PurgeOrphans(ctx context.Context, current func(repo string) *pb.State) error {
	asides, err := os.ReadDir(a.path())
	if a.ReadOnly {
		return err
	}
	for _, aside := range asides {
		dir := a.path(aside.Name())
		if isDisk(aside) {
			err = errors.Join(err, a.purgeOrphansOnDisk(ctx, dir, current))
		} else if name, unread := a.repoOf(aside); unread == nil {
			err = errors.Join(err, a.purgeAmong(ctx, a.sourcesOf(aside, name), current))
		}
	}
	return err
}

// sourcesOf returns the repositories whose objects the copy of one may hold. The copies of earlier releases name no origins.
func (a *Area) sourcesOf(aside fs.DirEntry, name string) census {
	sources := census{name: {}, protocol.FamilyOf(name): {}}
	origins, _ := os.ReadFile(a.path(aside.Name(), originsFile)) // Without them, an erasure names the copy to the operator.
	for origin := range strings.Lines(string(origins)) {
		sources[strings.TrimSuffix(origin, "\n")] = purgeLevel{}
	}
	return sources
}

func (a *Area) purgeOrphansOnDisk(ctx context.Context, dir string, current func(string) *pb.State) error {
	repos, err := readCensus(dir)
	saved := len(repos)
	if errors.Is(err, fs.ErrNotExist) {
		repos, _, err = a.takeCensus(ctx, dir)
		saved = -1
	}
	if err != nil {
		return err
	}
	err = a.purgeAmong(ctx, repos, current)
	if len(repos) != saved {
		err = errors.Join(err, repos.save(dir))
	}
	return err
}

// purgeAmong durably orders the purges that are due, and takes their names out of repos.
func (a *Area) purgeAmong(ctx context.Context, repos census, current func(string) *pb.State) error {
	for name, copied := range repos {
		row, err := a.Row(name)
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return err
		}
		if row.State.Position > 0 || a.irreplaceable(name) || !copied.doomedBy(current(name)) {
			continue
		}
		if err := a.OrderPurge(name); err == nil {
			delete(repos, name)
		} else if !errors.Is(err, maintenance.ErrOvertaken) {
			return err
		}
	}
	return nil
}

// heldIn returns the repositories that a child of the quarantine is known to hold.
func (a *Area) heldIn(aside fs.DirEntry) (census, error) {
	if isDisk(aside) {
		return readCensus(a.path(aside.Name()))
	}
	name, err := a.repoOf(aside)
	return census{name: {}}, err
}

func readCensus(dir string) (census, error) {
	text, err := os.ReadFile(filepath.Join(dir, censusFile))
	repos := census{}
	for line := range strings.Lines(string(text)) {
		var name string
		var v purgeLevel
		if _, err := fmt.Sscanf(line, censusLine, &v.storageID, &v.purgedMs, &name); err != nil {
			return nil, fs.ErrNotExist // Take it again.
		}
		repos[name] = v
	}
	return repos, err
}

func (repos census) save(dir string) error {
	var text bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(repos)) {
		fmt.Fprintf(&text, censusLine, repos[name].storageID, repos[name].purgedMs, name)
	}
	path := filepath.Join(dir, censusFile)
	if err := errors.Join(os.WriteFile(path+".new", text.Bytes(), 0o600), disk.SyncPath(path+".new")); err != nil {
		return err
	}
	return os.Rename(path+".new", path) // If that is lost, work is only done again.
}

// takeCensus reads a disk's log and tables one by one, since its database may be why it was set aside.
// It also returns the position of each repository.
func (a *Area) takeCensus(ctx context.Context, dir string) (census, map[string]uint64, error) {
	repos, positions, unfinished := census{}, map[string]uint64{}, census{}
	note := func(key, value []byte) {
		var stored db.StoredRow
		switch nameAt := len(db.GroupKey(db.RowKeys, 0)); {
		case len(key) > 1 && key[0] == db.PurgeKeys:
			unfinished[string(key[1:])] = purgeLevel{}
		case len(key) > 1 && key[0] == db.NameKeys && positions[string(key[1:])] == 0:
			repos[string(key[1:])] = purgeLevel{}
		case len(key) > nameAt && key[0] == db.RowKeys && stored.UnmarshalVT(value) == nil:
			if name, state := string(key[nameAt:]), stored.Row.GetState(); state.GetPosition() >= positions[name] {
				repos[name], positions[name] = purgeLevel{state.GetMeta().GetStorageId(), state.GetMeta().GetPurgedMs()}, state.GetPosition()
			}
		}
	}
	tables, err := fs.Glob(os.DirFS(dir), disk.DatabaseDir+"/*.sst")
	for _, table := range tables {
		if err := readTable(ctx, filepath.Join(dir, table), note); err != nil {
			a.Log.Warn("cannot read all of a table that was set aside", "disk", dir, "table", table, "error", err)
		}
	}
	noteBatch := func(changes []byte) {
		reader := batchrepr.Read(changes)
		for _, key, value, ok, _ := reader.Next(); ok; _, key, value, ok, _ = reader.Next() {
			note(key, value)
		}
	}
	err = errors.Join(err, a.Jobs.Run(ctx, jobs.Spec{Class: jobs.Maintenance}, func(ctx context.Context) error {
		return wal.Batches(vfs.Default, filepath.Join(dir, disk.LogDir), func() error { return jobs.Yield(ctx) }, noteBatch)
	}), ctx.Err())
	maps.Copy(repos, unfinished)
	return repos, positions, err
}

// readTable calls each for the keys that name repositories. Damage among one kind does not hide the others.
func readTable(ctx context.Context, path string, each func(key, value []byte)) error {
	table, err := db.OpenTable(ctx, vfs.Default, path)
	if err != nil {
		return err
	}
	defer table.Close()
	for _, kind := range []byte{db.PurgeKeys, db.NameKeys, db.RowKeys} {
		it, failed := table.NewIter(sstable.NoTransforms, []byte{kind}, []byte{kind + 1}, sstable.AssertNoBlobHandles)
		if failed != nil {
			return failed
		}
		for kv := it.SeekGE([]byte{kind}, 0); kv != nil; kv = it.Next() {
			value, _, _ := kv.Value(nil) // Without it the name still counts.
			each(kv.K.UserKey, value)
		}
		err = errors.Join(err, it.Close())
	}
	return err
}
