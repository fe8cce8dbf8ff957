package store

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/disk/disktest"
	"quorate/internal/store/quarantine"
)

// faultyDisk can lose power, and a test can fail or hold its operations.
type faultyDisk struct {
	*disktest.FS
	fault atomic.Pointer[errorfs.InjectorFunc]
}

var roomy = vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}

// under returns options for a store on the disk.
func (d *faultyDisk) under(options Options) Options {
	options.Dir, options.fs = d.Root, errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil {
			return (*fault)(op)
		}
		return nil
	}))
	return options
}

// onLog has fault decide each operation of one kind on the log.
func (d *faultyDisk) onLog(kind errorfs.OpKind, fault func() error) {
	injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, ".log") {
			return fault()
		}
		return nil
	})
	d.fault.Store(&injector)
}

func (d *faultyDisk) failSyncs() {
	d.onLog(errorfs.OpFileSyncData, func() error { return syscall.EIO })
}

func onFaultyDisk(t *testing.T, options Options) (*node, *gittest.Repo, *faultyDisk) {
	disk := &faultyDisk{FS: disktest.New(t)}
	n, client := started(t, disk.under(options))
	return n, client, disk
}

// afterPowerLoss opens what the disk would hold if the power went now, and some share of what was not synced stayed.
func (n *node) afterPowerLoss(disk *faultyDisk, percent int, seed uint64) *node {
	return newNode(n.t, (&faultyDisk{FS: disk.PowerCut(percent, seed)}).under(n.options))
}

func TestPowerLossKeepsEveryRecordAndNeverLowersTheMark(t *testing.T) {
	n, client, disk := onFaultyDisk(t, Options{zoneBytes: 16 << 10})
	var tips []git.ID
	var packs [][]byte
	for i := range 20 {
		tips = append(tips, client.Commit("next", "file", strings.Repeat(fmt.Sprintln(i), 400)))
		packs = append(packs, client.Pack("HEAD", "^HEAD~"))
	}
	first, repos := client.Pack(n.ref(demo, main).String()), []string{"a", "b", "c", "d"}
	recorded := make([]atomic.Uint64, len(repos))
	var pushers sync.WaitGroup
	crash := make(chan struct{})
	for i, repo := range repos {
		n.create(repo, git.SHA1)
		n.run(repo, main, n.ref(demo, main), first).commit()
		pushers.Go(func() {
			for j, tip := range tips {
				crash <- struct{}{}
				recorded[i].Store(n.run(repo, main, tip, packs[j]).commit().entry.Position)
			}
		})
	}
	for seed := range uint64(len(repos) * len(tips)) {
		if <-crash; seed%16 == 0 {
			require.NoError(t, n.db.Flush(t.Context()))
		}
		watermark, least := n.Watermark(), make([]uint64, len(repos))
		for i := range repos {
			least[i] = recorded[i].Load()
		}
		after := n.afterPowerLoss(disk, int(seed%3)*50, seed)
		require.GreaterOrEqual(t, after.Watermark().Writes, watermark.Writes)
		for i, repo := range repos {
			v := after.view(repo)
			require.NoError(t, v.Verify(t.Context()))
			if row := v.Row(); row.State.Position < least[i] {
				require.Equal(t, least[i], row.Recorded.GetEntry().GetPosition())
				_, err := v.Pack(least[i], row.Recorded.Entry.Pushes[0].Push)
				require.NoError(t, err)
			}
		}
		require.NoError(t, after.Close())
	}
	pushers.Wait()
}

func TestAFailedWriteNeverHappensAndTheNodeRecovers(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"fsync": errorfs.OpFileSyncData, "write": errorfs.OpFileWriteAt} {
		t.Run(name, func(t *testing.T) {
			n, client, disk := onFaultyDisk(t, Options{})
			published := client.Commit("published", "new", "published")
			unsynced := n.runHead(demo, client)
			disk.onLog(kind, func() error { return syscall.ENOSPC })
			require.NoError(t, unsynced.publish())
			watermark := n.Watermark()
			client.Commit("failed", "new", "failed")
			require.ErrorIs(t, n.runHead(demo, client).record(), syscall.ENOSPC)
			require.Error(t, n.Promise(1, epoch))
			require.Nil(t, n.row(demo).Recorded)
			require.Equal(t, watermark, n.Watermark())
			require.False(t, n.Usage().Writable)
			n.requireSound(demo)

			disk.fault.Store(nil)
			require.NoError(t, n.Sync())
			require.True(t, n.Usage().Writable)
			after := n.afterPowerLoss(disk, 100, 0)
			require.Nil(t, after.row(demo).Recorded)
			require.Empty(t, after.Promises())
			require.Equal(t, published, after.ref(demo, main))
			after.grow(demo, client, 1)
			after.requireSound(demo)
		})
	}
}

func TestTheDatabaseWaitsOutAFullDisk(t *testing.T) {
	n, client, disk := onFaultyDisk(t, Options{})
	require.NoError(t, n.log.CatchUp()) // The flush must have a table to write.
	var refused atomic.Bool
	full := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
			refused.Store(refused.Load() || strings.HasSuffix(op.Path, ".sst"))
			return syscall.ENOSPC
		}
		return nil
	})
	disk.fault.Store(&full)
	flushed := make(chan error)
	go func() { flushed <- n.db.Flush(t.Context()) }()
	require.Eventually(t, refused.Load, timeout, time.Millisecond)
	require.ErrorIs(t, n.Sync(), syscall.ENOSPC)
	require.Equal(t, []uint64{1, 2}, positions(t, n.view(demo), 0))

	disk.fault.Store(nil)
	require.NoError(t, <-flushed)
	n.grow(demo, client, 1)
	n.afterPowerLoss(disk, 0, 0).requireSound(demo)
}

func TestADiskThatFillsDuringAStartIsReportedAsFull(t *testing.T) {
	n, _, disk := onFaultyDisk(t, Options{})
	disk.onLog(errorfs.OpFileWriteAt, func() error { return syscall.ENOSPC })
	require.ErrorIs(t, n.Start(7), ErrFull)
}

func TestANearlyFullDiskRefusesPushesButStillPromises(t *testing.T) {
	n, client, disk := onFaultyDisk(t, Options{ReserveBytes: 1 << 20})
	client.Commit("too much", "new", "too much")
	p := n.runHead(demo, client)
	disk.Usage.Store(&vfs.DiskUsage{AvailBytes: 1 << 19, TotalBytes: 1 << 40})
	require.NoError(t, n.measureSpace())
	require.ErrorIs(t, p.record(), ErrFull)
	_, err := n.check(demo, p.push(), n.packFor(demo, client))
	require.ErrorIs(t, err, ErrFull)
	require.ErrorIs(t, n.Stage(t.Context(), demo, p.push(), nil), ErrFull)
	require.False(t, n.Usage().Writable)
	require.NoError(t, n.Promise(1, epoch))

	disk.Usage.Store(&roomy)
	require.NoError(t, n.measureSpace())
	p.commit()
}

func TestReadsAndPublishesGoOnWhileTheDiskStalls(t *testing.T) {
	n, client, disk := onFaultyDisk(t, Options{})
	n.create("other", git.SHA1)
	tip := client.Commit("stalled", "new", "stalled")
	stalled, other := n.runHead(demo, client), n.runHead("other", client)
	require.NoError(t, n.Sync())
	entered, resume, result := make(chan struct{}, 8), make(chan struct{}), make(chan error)
	disk.onLog(errorfs.OpFileSyncData, func() error {
		entered <- struct{}{}
		<-resume
		return nil
	})
	go func() { result <- stalled.record() }()
	<-entered

	require.Nil(t, n.row(demo).Recorded, "it is not durable yet")
	require.NoError(t, n.view(demo).Verify(t.Context()))
	require.NoError(t, other.publish())
	require.Equal(t, tip, n.ref("other", main))
	require.Equal(t, []uint64{1, 2}, positions(t, n.view("other"), 0))
	require.NoError(t, n.view("other").Verify(t.Context()))
	close(resume)
	require.NoError(t, <-result)
}

func TestDamageThatCouldHideAWriteIsFoundAtOpen(t *testing.T) {
	for name, damage := range map[string]func(*node, string){
		"a flipped bit in the log": func(n *node, dir string) { flip(n.t, dir+"/log/0000000000000000.log", middle) },
		"a missing segment": func(n *node, dir string) {
			require.NoError(n.t, os.Rename(dir+"/log/0000000000000000.log", dir+"/log/0000000000010000.log"))
		},
		"an unreadable stamp": func(n *node, dir string) { flip(n.t, dir+"/FORMAT", at("groups")) },
	} {
		t.Run(name, func(t *testing.T) {
			n, client := started(t, Options{})
			require.NoError(t, n.Start(7))
			n.grow(demo, client, 3)
			crashed := t.TempDir()
			require.NoError(t, os.CopyFS(crashed, os.DirFS(n.path())))
			damage(n, crashed)
			_, err := Open(Options{Dir: crashed})
			require.ErrorIs(t, err, ErrDiskDamaged)

			require.NoError(t, quarantine.SetDiskAside(crashed))
			fresh := newNode(t, Options{Dir: crashed})
			require.Zero(t, fresh.Watermark().Disk)
			require.Len(t, fresh.glob("aside/disk-*/log"), 1)
		})
	}
}

// Pebble takes damage in its manifest for the end of the file, and a missing marker for a new database.
func TestADatabaseThatSilentlyGoesBackIsReplayedOrFoundDamaged(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"the manifest's last edit": func(n *node) {
			flip(n.t, slices.Max(n.glob("db/MANIFEST-*")), func(data []byte) int { return len(data) - 3 })
		},
		"the marker": func(n *node) { require.NoError(n.t, os.Remove(n.glob("db/marker.manifest.*")[0])) },
	} {
		for _, cleaned := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", cleaned ", cleaned), func(t *testing.T) {
				n, client := started(t, Options{zoneBytes: 1 << 10})
				require.NoError(t, n.db.Flush(t.Context()))
				tip := n.grow(demo, client, 5)
				require.NoError(t, n.Close())
				damage(n)
				if segments := n.glob("log/*"); cleaned {
					require.NoError(t, os.Remove(segments[len(segments)-2]))
				}
				var err error
				if n.Store, err = Open(n.options); err != nil {
					require.ErrorIs(t, err, ErrDiskDamaged)
					return
				}
				t.Cleanup(func() { _ = n.Close() })
				require.Equal(t, tip, n.ref(demo, main))
				require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, positions(t, n.view(demo), 0))
			})
		}
	}
}

func TestADamagedDatabaseIsReported(t *testing.T) {
	reported := make(chan error, 1)
	n, client := started(t, Options{Damaged: func(err error) { reported <- err }})
	n.grow(demo, client, 2)
	n.restart()
	tables := n.glob("db/*.sst")
	require.NoError(t, n.Close())
	for _, table := range tables {
		flip(t, table, func([]byte) int { return 20 })
	}
	s, err := Open(n.options)
	if err == nil { // Open does not read every block.
		defer s.Close()
		_, err = s.Read(demo)
		require.ErrorIs(t, <-reported, ErrDiskDamaged)
	}
	require.ErrorIs(t, err, ErrDiskDamaged)
}

// copyFrom brings a snapshot and its objects from another node, as repair does.
func (n *node) copyFrom(source *node) { require.NoError(n.t, n.Install(demo, n.importFrom(source))) }

// importFrom copies the objects of a source's snapshot, and returns that.
func (n *node) importFrom(source *node) *pb.Snapshot {
	v := source.view(demo)
	snapshot := snapshotOf(n.t, v, n.row(demo).State.Position)
	var data strings.Builder
	mine := n.view(demo).state
	require.NoError(n.t, v.WritePack(n.t.Context(), &data, must(v.state.tips()), must(sift(mine.source(), must(mine.tips()), true))))
	require.NoError(n.t, n.Import(n.t.Context(), demo, v.state.storageID(), v.state.meta().Format, strings.NewReader(data.String())))
	return snapshot
}

func TestADamagedRepositoryIsFoundAloneAndReplaced(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"a flipped bit in a pack":      func(n *node) { flip(n.t, n.glob("packs/*/*.pack")[0], middle) },
		"a missing pack":               func(n *node) { require.NoError(n.t, os.Remove(n.glob("packs/*/*.pack")[0])) },
		"a truncated index":            func(n *node) { require.NoError(n.t, os.Truncate(n.glob("packs/*/*.idx")[0], 0)) },
		"a flipped bit in a thin pack": func(n *node) { flip(n.t, n.glob("packs/*/*.thin")[0], at("a folded object")) },
		"a flipped bit in its records": func(n *node) {
			flip(n.t, n.glob("packs/*/*.thin")[0], func(data []byte) int { return len(data) - 40 })
		},
		"a missing thin pack": func(n *node) { require.NoError(n.t, os.Remove(n.glob("packs/*/*.thin")[0])) },
		"a flipped bit in the log": func(n *node) {
			flip(n.t, n.filesWith("a recent object")[0], at("a recent object"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			peer, client := started(t, Options{})
			n := newNode(t, Options{})
			n.copyFrom(peer)
			n.create("other", git.SHA1)
			plain(client)
			for _, text := range []string{"a folded object", "a recent object"} {
				n.foldNow(demo)
				client.Commit("more", "new", text)
				p := peer.runHead(demo, client).commit()
				p, err := n.check(demo, p.push(), n.packFor(demo, client))
				require.NoError(t, err)
				p.commit()
			}
			n.restart()
			require.NoError(t, n.view(demo).Verify(t.Context()))

			damage(n)
			n.disk.Close() // A file that is open outlives its name.
			require.ErrorIs(t, n.view(demo).Verify(t.Context()), git.ErrDamaged)
			n.restart()
			require.ErrorIs(t, n.scrub(demo), git.ErrDamaged)
			n.requireSound("other")

			require.NoError(t, n.QuarantineDamaged(t.Context(), demo))
			require.True(t, n.row(demo).Diverged)
			n.copyFrom(peer)
			require.False(t, n.row(demo).Diverged)
			require.NotEmpty(t, n.glob("aside/*/packed-refs"))
			n.requireSound(demo)
		})
	}
}

func TestASnapshotReplacesAnEarlierShelfAndKeepsNoStaleRecord(t *testing.T) {
	peer, client := started(t, Options{})
	n := newNode(t, Options{})
	n.copyFrom(peer)
	old := client.Commit("recorded", "new", "recorded")
	require.NoError(t, n.runHead(demo, client).record())
	n.copyFrom(peer)
	require.NotNil(t, n.row(demo).Recorded, "the position is the same")

	peer.alter(demo, func(m *pb.Meta) { m.Generation, m.StorageId = 2, 2 })
	tip := peer.grow(demo, gittest.New(t, git.SHA1), 2)
	snapshot := snapshotOf(t, peer.view(demo), 0)
	require.ErrorIs(t, n.Install(demo, snapshot), replica.ErrRecheck, "its objects are not here")
	n.copyFrom(peer)
	n.restart()
	require.Nil(t, n.row(demo).Recorded)
	require.Equal(t, tip, n.ref(demo, main))
	require.False(t, n.has(old))
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, positions(t, n.view(demo), 0))
	require.Equal(t, peer.GroupDigest(n.group(demo)), n.GroupDigest(n.group(demo)))
	n.requireSound(demo)
}

func TestImportRefusesAPackThatIsNotConnected(t *testing.T) {
	n, client := started(t, Options{})
	client.Commit("skipped", "a", "skipped")
	tip := client.Commit("sent", "b", "sent")
	err := n.Import(t.Context(), demo, 1, pb.ObjectFormat_SHA1, strings.NewReader(string(client.Pack("HEAD", "^HEAD~"))))
	require.ErrorAs(t, err, new(*git.Missing))
	require.False(t, n.has(tip))
}

func TestNothingRunsThatCouldRaiseTheMarkBeforeStart(t *testing.T) {
	s, err := Open(Options{Dir: t.TempDir(), Groups: testGroups})
	require.NoError(t, err)
	defer s.Close()
	var idle atomic.Bool
	go func() {
		s.workers.Wait()
		idle.Store(true)
	}()
	require.Eventually(t, idle.Load, timeout, time.Millisecond)
}

func TestAFullDiskOpensReadOnlyWithAllItHeldAndSaysWhenThereIsRoom(t *testing.T) {
	told := make(chan struct{})
	n, client, disk := onFaultyDisk(t, Options{OnSpaceRecovered: func() { close(told) }})
	require.NoError(t, n.Start(7))
	n.create("dropped", git.SHA1)
	require.NotEqual(t, n.group(demo), n.group("dropped"))
	require.NoError(t, n.db.Flush(t.Context())) // What follows is only in the log.
	require.NoError(t, n.Drop(n.group("dropped")))
	require.NoError(t, n.Promise(1, epoch))
	tip := n.grow(demo, client, 2)
	client.Commit("recorded", "new", "recorded")
	require.NoError(t, n.runHead(demo, client).record())
	watermark := n.Watermark()

	disk = &faultyDisk{FS: disk.PowerCut(0, 0)}
	disk.Usage.Store(&vfs.DiskUsage{TotalBytes: roomy.TotalBytes})
	refuse := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})
	disk.fault.Store(&refuse)
	n.options = disk.under(n.options)
	n.open()
	require.ErrorIs(t, n.Start(8), ErrFull, "a new id must be written")
	require.NoError(t, n.Start(7))
	require.Equal(t, watermark, n.Watermark())
	require.Len(t, n.Promises(), 1)
	require.Equal(t, []string{demo}, n.Unfinished())
	require.Zero(t, n.row("dropped").State.Position)
	require.Equal(t, tip, n.ref(demo, main))
	require.Equal(t, []uint64{1, 2, 3, 4}, positions(t, n.view(demo), 0))
	require.NoError(t, n.view(demo).Verify(t.Context()))
	require.ErrorIs(t, n.Promise(2, epoch), ErrFull)
	require.ErrorIs(t, n.MarkDiverged(demo), ErrFull)
	require.False(t, n.Usage().Writable)

	disk.fault.Store(nil)
	disk.Usage.Store(&roomy)
	<-told
	n.restart()
	n.grow(demo, client, 1)
	n.requireSound(demo)
}

func TestAddedHistoryShowsOnlyOnceItsSnapshotIsInstalled(t *testing.T) {
	for name, scenario := range map[string]struct {
		added [][2]int
		first uint64
	}{
		"it leads up":           {[][2]int{{2, 3}, {3, 5}}, 1},
		"it starts after a gap": {[][2]int{{3, 5}}, 4},
		"it ends before a gap":  {[][2]int{{2, 4}}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			peer, client := started(t, Options{})
			n := newNode(t, Options{})
			n.copyFrom(peer)
			for range 5 {
				peer.alter(demo, func(m *pb.Meta) { m.Delivered++ })
			}
			snapshot := snapshotOf(t, peer.view(demo), 0)
			require.Error(t, n.AddHistory(demo, snapshot.Entries[1:3]), "one is published")
			for _, span := range scenario.added {
				require.NoError(t, n.AddHistory(demo, snapshot.Entries[span[0]:span[1]]))
			}
			n.restart()
			require.Empty(t, snapshotOf(t, n.view(demo), 2).Entries)

			snapshot.Entries = snapshot.Entries[5:]
			require.NoError(t, n.Install(demo, snapshot))
			kept := snapshotOf(t, n.view(demo), 0).Entries
			require.Equal(t, scenario.first, kept[0].Position)
			require.Len(t, kept, int(8-scenario.first))
			n.grow(demo, client, 1)
		})
	}
}

func TestAFolderWithoutItsDatabaseIsDamagedAndNotFull(t *testing.T) {
	n, _ := started(t, Options{})
	require.NoError(t, n.Close())
	for _, path := range n.glob("db/*") {
		require.NoError(t, os.Remove(path))
	}
	_, err := DiskID(n.path())
	require.ErrorIs(t, err, ErrDiskDamaged, "a node would wait for room for ever")
}
