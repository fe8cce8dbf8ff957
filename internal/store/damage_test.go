package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
)

// reading is one read, whose answer is its encoded message.
type reading func(*View) ([]byte, error)

func browsing(question *pb.Browse) reading {
	return func(v *View) ([]byte, error) {
		answer, err := v.Browse(question)
		return must(answer.MarshalVT()), err
	}
}

func fetching(want git.ID) reading {
	return func(v *View) ([]byte, error) {
		request := &pb.Fetch{Wants: [][]byte{want.Bytes()}, Done: true}
		answer, err := v.Fetch(request)
		if answer.GetUnknown() != nil { // As a gateway does.
			answer, err = v.Round(v.s.ctx, request, fetch.Small)
		}
		return must(answer.MarshalVT()), err
	}
}

func rawAt(rev, path string) reading {
	return browsing(&pb.Browse{Revs: [][]byte{[]byte(rev)}, Path: []byte(path), What: &pb.Browse_Raw_{Raw: &pb.Browse_Raw{}}})
}

// cold does a read with nothing of the repository in memory.
func (n *node) cold(read reading) ([]byte, error) {
	for range 2 {
		require.NoError(n.t, n.forgetIdle())
	}
	v := must(n.Read(demo))
	defer v.Close()
	return read(v)
}

// flipEachBit calls try with each bit of a file flipped in turn, or only the lowest of each of its first bytes.
func flipEachBit(path string, firstBytes int, try func(where string)) {
	data := must(os.ReadFile(path))
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for at, sound := range data {
		for bit := 0; bit < 8 && (bit == 0 || at >= firstBytes); bit++ {
			must(file.WriteAt([]byte{sound ^ 1<<bit}, int64(at)))
			try(fmt.Sprintf("bit %d of byte %d of %s", bit, at, filepath.Ext(path)))
		}
		must(file.WriteAt([]byte{sound}, int64(at)))
	}
}

func TestNoFlippedBitChangesAnAnswer(t *testing.T) {
	const fanoutBytes = 8 + 256*4
	for ext, firstBytes := range map[string]int{".idx": fanoutBytes, ".pack": 0, ".thin": 1 << 20} {
		t.Run(ext, func(t *testing.T) {
			t.Parallel()
			n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
			n.objects.Cache = pack.NewCache(1 << 20) // A large one takes long to empty.
			n.create(demo, git.SHA1)
			// Stored as they are, these entries take 16 bytes each. So one bit of an offset leads to another.
			plain(client)
			first := client.Commit("first", "a", "aaaa", "b", "bbbb", "c", "cccc")
			n.stageHead(demo, client).commit()
			n.run(demo, "refs/heads/first", first, nil).commit()
			second := client.Commit("second", "d", "dddd")
			n.runHead(demo, client).commit()
			n.foldNow(demo)
			require.NoError(t, n.Sync())
			reads := []reading{
				rawAt("main", "a"), rawAt("first", "b"), rawAt("main", "d"), rawAt(first.String(), "c"), fetching(first), fetching(second),
			}
			var sound [][]byte
			for _, read := range reads {
				sound = append(sound, must(n.cold(read)))
			}

			found := 0
			flipEachBit(n.glob("packs/*/*" + ext)[0], firstBytes, func(where string) {
				for i, read := range reads {
					if answer, err := n.cold(read); errors.Is(err, git.ErrDamaged) {
						found++
					} else if !errors.Is(err, git.ErrLarge) { // The read is then done again, with more room.
						require.NoError(t, err, where)
						require.Equal(t, string(sound[i]), string(answer), "read %d, %s", i, where)
					}
				}
			})
			require.Positive(t, found)
		})
	}
}

// manyFiles are too many for their index, or the order of their entries, to be in memory at the first read.
func manyFiles() (files []string) {
	for i := range 400 {
		files = append(files, fmt.Sprint("many/", i), fmt.Sprint(i))
	}
	return files
}

func TestAnIndexThatIsDamagedWhileInUseHidesNoObject(t *testing.T) {
	n, client := started(t, Options{})
	older := client.Commit("many", manyFiles()...)
	client.Commit("newer")
	n.stageHead(demo, client).commit()
	v := n.view(demo)
	require.Contains(t, string(must(rawAt(strings.Repeat("1", 40), "file")(v))), "no such revision", "the index is sound")

	flip(t, n.glob("packs/*/*.idx")[0], at(string(older.Bytes())))
	for _, read := range []reading{rawAt(older.String(), "file"), fetching(older)} {
		_, err := read(v)
		require.ErrorIs(t, err, git.ErrDamaged)
	}
	require.ErrorIs(t, v.rewrite(n.ctx, v.state.objects.Packs), git.ErrDamaged, "a merge would give the wrong id a right checksum")
}

func TestAReferenceWithoutItsObjectIsDamage(t *testing.T) {
	n, _ := started(t, Options{})
	tip := n.ref(demo, main)
	require.NoError(t, n.update(demo, durably, func(c *change) error { c.dropObjects(0); return nil }))
	for _, read := range []reading{rawAt("main", "file"), rawAt("HEAD", "file"), fetching(tip)} {
		_, err := n.cold(read)
		require.ErrorIs(t, err, git.ErrDamaged)
	}
}

// unreadable has every read of the files whose paths have that part fail.
func (d *faultyDisk) unreadable(part string) {
	d.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, part) {
			return syscall.EIO
		}
		return nil
	})))
}

// withEveryIndex gives demo one pack with all the files that a large repository has.
func (n *node) withEveryIndex() {
	v := n.view(demo)
	defer v.Close()
	dir := must(v.GitDir())
	defer dir.Close()
	made := filepath.Join(dir.Path, "new")
	args := []string{"-c", "pack.writeReverseIndex=true", "pack-objects", "-q", "--all", "--write-bitmap-index", made}
	made += "-" + strings.TrimSpace(string(must(dir.Git().Output(n.t.Context(), nil, args...))))
	require.NoError(n.t, dir.WriteCommitGraph(n.t.Context(), made+objects.GraphExt))
	p := must(v.state.objects.NewPack(1, git.SHA1, func(base string) error { return objects.Link(made, base, os.Link) }))
	require.NoError(n.t, n.update(demo, durably, func(c *change) error {
		c.objectChange.DropRecents()
		c.objectChange.AddPack(p)
		return nil
	}))
}

func TestStockGitIsGivenNoDamagedFile(t *testing.T) {
	clone := func(v *View) error {
		dir, err := v.GitDirOfTags(nil)
		if err != nil {
			return err
		}
		return errors.Join(v.VerifyPacks(), dir.Close())
	}
	for _, ext := range []string{".pack", ".idx", ".rev", ".bitmap", ".graph"} {
		for name, damage := range map[string]func(*node, *faultyDisk){
			"flipped":    func(n *node, _ *faultyDisk) { flip(n.t, n.glob("packs/*/*" + ext)[0], middle) },
			"unreadable": func(_ *node, d *faultyDisk) { d.unreadable(ext) },
		} {
			t.Run(ext+" "+name, func(t *testing.T) {
				n, _, disk := onFaultyDisk(t, Options{})
				n.withEveryIndex()
				require.NoError(t, clone(n.view(demo)))
				damage(n, disk)
				require.ErrorIs(t, clone(n.view(demo)), git.ErrDamaged)
				require.ErrorIs(t, n.repack(demo, nil), git.ErrDamaged)
				require.ErrorIs(t, n.Verify(demo), git.ErrDamaged)
				require.NoError(t, n.QuarantineDamaged(t.Context(), demo))
				require.True(t, n.row(demo).Diverged)
			})
		}
	}
}

func TestAReadDoesWithoutADamagedCommitGraphAndReportsIt(t *testing.T) {
	var unsound []string
	n, _ := started(t, Options{Unsound: func(repo string) { unsound = append(unsound, repo) }})
	n.withEveryIndex()
	log := browsing(&pb.Browse{Revs: [][]byte{n.ref(demo, main).AppendHex(nil)}, Limit: 1, What: &pb.Browse_Log_{Log: &pb.Browse_Log{}}})
	sound := must(n.cold(log))
	require.Empty(t, unsound)
	flip(t, n.glob("packs/*/*.graph")[0], middle)
	require.Equal(t, sound, must(n.cold(log)))
	require.Equal(t, []string{demo}, unsound)
}

func TestAnEntryIsNotCopiedAsAnotherKind(t *testing.T) {
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	t.Parallel()
	n.create(demo, git.SHA1)
	tip := client.Commit("many", manyFiles()...)
	n.stageHead(demo, client).commit()
	path := n.glob("packs/*/*.pack")[0]
	data := must(os.ReadFile(path))
	data[pack.HeaderBytes] ^= 0x20 // The first entry is the commit, which this makes a blob.
	require.NoError(t, os.WriteFile(path, data, 0o600))
	for _, read := range []reading{fetching(tip), rawAt("main", "many/1")} {
		_, err := n.cold(read)
		require.ErrorIs(t, err, git.ErrDamaged)
	}
}

func TestAnExportSaysThatItCopiedDamage(t *testing.T) {
	n, _ := started(t, Options{})
	n.withEveryIndex()
	flip(t, n.glob("packs/*/*.graph")[0], middle)
	require.NoError(t, n.Close())
	out := filepath.Join(t.TempDir(), "out")
	_, err := Export(n.path(), demo, out)
	require.ErrorIs(t, err, git.ErrDamaged)
	require.FileExists(t, filepath.Join(out, "packed-refs"))
}

func TestVerifyReadsAThinPacksSummaryAgain(t *testing.T) {
	n, _ := started(t, Options{})
	n.foldNow(demo)
	flip(t, n.glob("packs/*/*.thin")[0], func(data []byte) int { return len(data) - 1 })
	require.ErrorIs(t, n.Verify(demo), git.ErrDamaged)
}

func TestAFileThatAStartCannotReadIsDamage(t *testing.T) {
	for _, part := range []string{".log", ".sst", "MANIFEST", "OPTIONS", disk.StampFile} {
		t.Run(part, func(t *testing.T) {
			n, client, disk := onFaultyDisk(t, Options{})
			require.NoError(t, n.db.Flush(t.Context()))
			n.grow(demo, client, 1)
			require.NoError(t, n.Sync())
			disk = &faultyDisk{FS: disk.PowerCut(0, 0)}
			disk.unreadable(part)
			_, err := Open(disk.under(n.options))
			require.ErrorIs(t, err, ErrDiskDamaged)
		})
	}
}

func TestATableThatCannotBeReadIsDamage(t *testing.T) {
	for name, use := range map[string]func(*node) error{
		"to a read": func(n *node) error {
			_, err := n.Read(demo)
			return err
		},
		"to the scrub": func(n *node) error { return n.db.Verify(n.ctx.Err) },
	} {
		t.Run(name, func(t *testing.T) {
			reported := make(chan error, 1)
			n, _, disk := onFaultyDisk(t, Options{Damaged: func(err error) { reported <- err }})
			require.NoError(t, n.Sync())
			require.NoError(t, n.db.Flush(t.Context()))
			require.NoError(t, errors.Join(n.forgetIdle(), n.forgetIdle()))
			disk.unreadable(".sst")
			require.ErrorIs(t, use(n), ErrDiskDamaged)
			require.ErrorIs(t, <-reported, syscall.EIO)
		})
	}
}

func TestOneFailedReadOfATableIsNotDamage(t *testing.T) {
	n, _, disk := onFaultyDisk(t, Options{})
	tip := n.ref(demo, main)
	var failed atomic.Bool
	disk.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})))
	n.restart()
	require.Equal(t, tip, n.ref(demo, main))
	require.True(t, failed.Load())
}

func TestTheScrubFindsAFlippedBitInATableThatNobodyReads(t *testing.T) {
	n, _ := started(t, Options{})
	require.NoError(t, n.Sync())
	require.NoError(t, n.db.Flush(t.Context()))
	last := &db.StoredScrub{After: demo}
	require.NoError(t, n.scrubNext(last.CloneVT()))
	flip(t, n.glob("db/*.sst")[0], func([]byte) int { return 20 })
	require.ErrorIs(t, n.scrubNext(last), ErrDiskDamaged)
}

// badBlock has reads of the log's first segment fail until it is written to. They can only be told by where they begin.
func (d *faultyDisk) badBlock() {
	d.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch first := strings.HasSuffix(op.Path, "0000000000000000.log"); {
		case first && op.Kind == errorfs.OpFileWriteAt && op.Offset == 0:
			d.fault.Store(nil)
		case first && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && op.Offset < 4<<10):
			return syscall.EIO
		}
		return nil
	})))
}

func TestDamageInTheLogStopsNoCleaningAndIsReported(t *testing.T) {
	for name, damage := range map[string]func(*node, *faultyDisk){
		"a bad block": func(_ *node, d *faultyDisk) { d.badBlock() },
		"zeros": func(n *node, _ *faultyDisk) {
			file := must(os.OpenFile(n.glob("log/*")[0], os.O_WRONLY, 0))
			must(io.WriteString(file, strings.Repeat("\x00", 4<<10)))
			require.NoError(n.t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			var unsound []string
			n, client, disk := onFaultyDisk(t, Options{zoneBytes: 16 << 10, Unsound: func(repo string) { unsound = append(unsound, repo) }})
			n.create("other", git.SHA1)
			for range 6 {
				client.Commit("more", "noise", noise(6<<10))
				n.runHead("other", client).commit()
			}
			n.foldNow("other")
			require.NoError(t, n.Sync())
			first := n.glob("log/*")[0]
			damage(n, disk)
			require.NoError(t, n.cleanLog(time.Now(), 0))
			require.Equal(t, []string{demo}, unsound)

			require.NoError(t, n.QuarantineDamaged(t.Context(), demo))
			require.NoError(t, n.cleanLog(time.Now(), 0))
			require.NoFileExists(t, first)
			n.requireSound("other")
		})
	}
}

func TestDamageInTheLogHidesNothingFromAPurge(t *testing.T) {
	const secret = "a secret that must leave the disk"
	for name, damage := range map[string]func(*node, *faultyDisk){
		"a bad block": func(_ *node, d *faultyDisk) { d.badBlock() },
		"a flipped bit in its frame's header": func(n *node, _ *faultyDisk) {
			flip(n.t, n.glob("log/*")[0], func(data []byte) int { return strings.LastIndex(string(data), demo+"PACK") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, client, disk := onFaultyDisk(t, Options{})
			plain(client)
			client.Commit("leak", "secret", noise(8<<10)+secret)
			n.runHead(demo, client).commit()
			n.alter(demo, func(m *pb.Meta) { m.StorageId = 0 })
			require.NoError(t, n.Sync())
			damage(n, disk)
			require.NoError(t, n.purge())
			require.Empty(t, n.filesWith(secret))
		})
	}
}
