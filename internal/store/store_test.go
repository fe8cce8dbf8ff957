package store

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

func TestPushesAndTagsSurviveARestart(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		n, client := newNode(t, Options{}), gittest.New(t, format)
		require.NoError(t, n.Start(7))
		require.NoError(t, n.Promise(2, epoch))
		n.create(demo, format)
		tip := n.grow(demo, client, 3)
		client.Git("tag", "--annotate", "--message=one", "v1")
		n.run(demo, "refs/tags/v1", client.ID("v1"), client.Pack("v1", "^main")).commit()
		before, watermark := snapshotOf(t, n.view(demo), 0).Refs, n.Watermark()

		n.restart()
		require.Equal(t, before, snapshotOf(t, n.view(demo), 0).Refs)
		require.Equal(t, tip.Bytes(), before[1].Peeled)
		require.Equal(t, watermark, n.Watermark())
		require.True(t, epoch.EqualVT(n.Promises()[2]))
		require.EqualValues(t, 5, n.view(demo).Row().State.Position)
		require.Equal(t, protocol.GroupTerm(demo, n.view(demo).Row().State), n.GroupDigest(n.group(demo)))
		require.EqualValues(t, 1, n.Usage().Repositories)
		require.Empty(t, n.glob("packs/*"), "a small repository needs no folder")
		n.requireSound(demo)
	})
}

func TestAPackIsWrittenOnce(t *testing.T) {
	n, client := started(t, Options{})
	plain(client)
	client.Commit("once", "new", "these words are stored one time")
	n.runHead(demo, client).commit()
	require.NoError(t, n.Close())
	files := n.filesWith("stored one time")
	require.Len(t, files, 1)
	data, err := os.ReadFile(files[0])
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(data, []byte("stored one time")))
}

func TestAViewDoesNotChange(t *testing.T) {
	n, client := started(t, Options{})
	v, old := n.view(demo), n.ref(demo, main)
	tip := n.grow(demo, client, 1)
	n.foldNow(demo)

	id, err := v.Ref(main)
	require.NoError(t, err)
	require.Equal(t, old.Bytes(), id)
	require.Equal(t, []uint64{1, 2}, positions(t, v, 0))
	fetched, err := v.Fetch(&pb.Fetch{Wants: [][]byte{tip.Bytes()}, Done: true})
	require.NoError(t, err)
	require.Equal(t, tip.Bytes(), fetched.Unknown)
	require.NoError(t, v.Verify(t.Context()))
}

func TestRecordedObjectsAreInvisibleUntilPublished(t *testing.T) {
	for _, how := range []string{"inline", "staged"} {
		t.Run(how, func(t *testing.T) {
			n, client := started(t, Options{})
			tip := client.Commit("hidden", "new", "hidden")
			p := map[string]func(string, *gittest.Repo) proposal{"inline": n.runHead, "staged": n.stageHead}[how](demo, client)
			require.NoError(t, p.record())

			_, err := n.check(demo, n.pushOf(demo, "refs/heads/other", tip, nil), nil)
			require.ErrorAs(t, err, new(*git.Missing))
			dir, err := n.view(demo).GitDir()
			require.NoError(t, err)
			_, err = dir.Git().Output(t.Context(), nil, "cat-file", "-e", tip.String())
			require.Error(t, err)

			require.NoError(t, p.publish())
			n.run(demo, "refs/heads/other", tip, nil).commit()
			n.requireSound(demo)
		})
	}
}

func TestARecordedEntryIsFinishedAfterARestart(t *testing.T) {
	n, client := started(t, Options{})
	tip := client.Commit("pending", "new", "pending")
	p := n.runHead(demo, client)
	require.NoError(t, p.record())

	n.restart()
	require.Equal(t, []string{demo}, n.Unfinished())
	data, err := n.view(demo).Pack(p.entry.Position, p.push())
	require.NoError(t, err)
	again, err := n.check(demo, p.push(), data)
	require.NoError(t, err)
	require.NoError(t, again.publish())
	require.Equal(t, tip, n.ref(demo, main))
	require.Nil(t, n.row(demo).Recorded)
	n.requireSound(demo)
}

func TestPublishingAnotherEntryDropsTheRecordedOne(t *testing.T) {
	n, client := started(t, Options{})
	lost := client.Commit("lost", "new", "lost")
	require.NoError(t, n.runHead(demo, client).record())
	client.Git("reset", "--hard", "HEAD~")
	client.Commit("won", "new", "won")
	winner := n.runHead(demo, client)
	require.NoError(t, winner.publish())

	require.False(t, n.has(lost))
	data, err := n.view(demo).Pack(winner.entry.Position, winner.push())
	require.NoError(t, err)
	require.True(t, protocol.DescribesPack(winner.push().Pack, data))
	n.requireSound(demo)
}

func TestALandingStoresTheObjectsThatItMade(t *testing.T) {
	n, client := started(t, Options{})
	tip := n.grow(demo, client, 1)
	client.Git("reset", "--hard", "HEAD~")
	head := client.Commit("aside", "new", "aside")
	data := client.Pack("HEAD", "^HEAD~")
	push := n.pushOf(demo, main, head, data)
	push.Op = pb.Op_OP_LAND
	check, err := n.view(demo).Check(push, data, nil)
	require.NoError(t, err)
	outcome, err := check.Land(tip.Bytes(), nil, nil, nil)
	require.NoError(t, err)
	n.propose(demo, push, outcome, check).commit()

	n.restart()
	require.Equal(t, git.IDOf(outcome.Landed.New), n.ref(demo, main))
	n.requireSound(demo)
}

func TestNothingShowsAcrossRepositoriesOrShelves(t *testing.T) {
	n, _ := started(t, Options{})
	tip := n.ref(demo, main)
	n.create(demo+"~fork", git.SHA1)
	n.alter(demo, func(m *pb.Meta) { m.Generation, m.StorageId = 2, 2 })
	for range 2 {
		for _, repo := range []string{demo, demo + "~fork"} {
			require.Zero(t, n.ref(repo, main))
			_, err := n.check(repo, n.pushOf(repo, main, tip, nil), nil)
			require.ErrorAs(t, err, new(*git.Missing))
		}
		n.restart()
	}
}

func positions(t *testing.T, v *View, after uint64) (all []uint64) {
	require.NoError(t, v.Entries(after, func(e *pb.Entry) bool {
		all = append(all, e.Position)
		return true
	}))
	return all
}

func (n *node) keyedPush(key, ref string) {
	push := n.pushOf(demo, ref, n.ref(demo, main), nil)
	push.Key = key
	p, err := n.check(demo, push, nil)
	require.NoError(n.t, err)
	p.commit()
}

func TestHistoryAndKeysAreKeptByTime(t *testing.T) {
	t.Parallel()
	n := newNode(t, Options{History: time.Hour})
	n.now = time.Now().Add(-2 * minHistory)
	n.create(demo, git.SHA1)
	n.grow(demo, gittest.New(t, git.SHA1), 1)
	n.keyedPush("old", "refs/heads/a")
	n.keyedPush("twice", "refs/heads/b")
	n.now = time.Now().Add(-protocol.KeyLifetime)
	n.keyedPush("twice", "refs/heads/c")
	requireKey := func(key string, want uint64) {
		_, position, err := n.view(demo).Keyed(key)
		require.NoError(t, err)
		require.Equal(t, want, position)
	}
	requireKey("old", 3)
	requireKey("twice", 5)

	require.NoError(t, n.trim(demo))
	n.restart()
	requireKey("old", 0)
	requireKey("twice", 5)
	require.Equal(t, []uint64{5}, positions(t, n.view(demo), 4))
	require.ErrorIs(t, n.view(demo).Entries(3, nil), replica.ErrTrimmed)
	require.ErrorIs(t, n.view(demo).SmallEntries(4, 10, nil), git.ErrLarge)
}

func TestListsShowWritesThatAreNotDurableYet(t *testing.T) {
	t.Parallel()
	n := newNode(t, Options{})
	n.create("p~b", git.SHA1)
	n.alter("p~c", func(m *pb.Meta) { m.DeletedMs = 1000 })
	require.NoError(t, n.propose("p~a", &pb.Push{}, &pb.Outcome{Meta: &pb.Meta{Generation: 1}}, nil).publish())

	list, err := n.List(n.group("p"))
	require.NoError(t, err)
	require.Len(t, list, 3)
	for i, name := range []string{"p~a", "p~b", "p~c"} {
		require.True(t, list[i].EqualVT(&pb.Summary{Repo: name, Position: 1, Id: n.row(name).State.Id}))
	}

	require.NoError(t, n.Sync())
	var names []string
	require.NoError(t, n.Repos("p~", "p~a", func(name string, _ *pb.Row) bool {
		names = append(names, name)
		return true
	}))
	require.Equal(t, []string{"p~b", "p~c"}, names)
	expired, err := n.Expired(func(string) time.Time { return time.UnixMilli(1001) })
	require.NoError(t, err)
	require.Len(t, expired, 1)
	require.Contains(t, expired, "p~c")
}

func TestASmallCacheLosesNothing(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{cacheBytes: 16 << 10}), gittest.New(t, git.SHA1)
	tip := client.Commit("one", "file", "one")
	data := client.Pack("HEAD")
	for i := range 50 {
		n.create(fmt.Sprint(i), git.SHA1)
		require.NoError(t, n.run(fmt.Sprint(i), main, tip, data).publish())
	}
	for i := range 50 {
		require.Equal(t, tip, n.ref(fmt.Sprint(i), main))
	}
	require.Less(t, n.repos.Len(), 20)
}

func TestAStagedPackComesBackAsItWasSentUntilItExpires(t *testing.T) {
	n, client := started(t, Options{})
	client.Commit("thin", "file", string(bytes.Repeat([]byte("a line that stays\n"), 51)))
	sent := n.packFor(demo, client)
	p := n.stageHead(demo, client)
	require.NoError(t, p.record())

	n.restart()
	require.NoError(t, n.expireStaged(time.Now()), "it is recorded, so it stays")
	reader, err := n.Staged(t.Context(), demo, p.push().Pack)
	require.NoError(t, err)
	got, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, sent, got)

	p, err = n.check(demo, p.push(), nil)
	require.NoError(t, err)
	require.NoError(t, p.publish())
	require.NoError(t, n.expireStaged(time.Now()))
	_, err = n.Staged(t.Context(), demo, p.push().Pack)
	require.ErrorIs(t, err, replica.ErrNoPack)
	require.Empty(t, n.glob("staged/*"))
	n.requireSound(demo)
}

func TestAPackStagedTooEarlyIsFinishedByItsCheck(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	text := string(bytes.Repeat([]byte("a line that stays\n"), 50))
	first := client.Commit("first", "file", text)
	second := client.Commit("second", "file", text+"more")
	data := client.Pack("HEAD", "^HEAD~")
	push := n.pushOf(demo, "refs/heads/other", second, data)
	push.Pack.Staged = true
	require.ErrorAs(t, n.Stage(t.Context(), demo, push, bytes.NewReader(data)), new(*git.Missing))
	n.create(demo, git.SHA1)
	_, err := n.check(demo, push, nil)
	require.ErrorAs(t, err, new(*git.Missing))

	n.run(demo, main, first, client.Pack("HEAD~")).commit()
	p, err := n.check(demo, push, nil)
	require.NoError(t, err)
	p.commit()
	n.requireSound(demo)
}

func TestACheckWaitsForAStageInProgress(t *testing.T) {
	n, client := started(t, Options{})
	tip := client.Commit("slow", "new", "slow")
	data := n.packFor(demo, client)
	push := n.pushOf(demo, main, tip, data)
	push.Pack.Staged = true
	_, err := n.check(demo, push, nil)
	require.ErrorIs(t, err, replica.ErrNoPack)

	reader, writer := io.Pipe()
	results := make(chan error, 2)
	go func() { results <- n.Stage(t.Context(), demo, push, reader) }()
	_, _ = writer.Write(data[:10])
	v := n.view(demo)
	go func() {
		_, err := v.Check(push, nil, nil)
		results <- err
	}()
	_, _ = writer.Write(data[10:])
	require.NoError(t, writer.Close())
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

func TestStageKeepsNothingOfABadPack(t *testing.T) {
	n, _ := started(t, Options{})
	junk := []byte("PACK and then nothing like one, for as long as a pack must be")
	push := &pb.Push{Pack: protocol.InlinePack(junk), Rules: &pb.Rules{Version: 1}}
	require.ErrorContains(t, n.Stage(t.Context(), demo, push, bytes.NewReader(junk[1:])), "not the one")
	require.ErrorAs(t, n.Stage(t.Context(), demo, push, bytes.NewReader(junk)), new(*git.Rejection))
	require.Empty(t, append(n.glob("tmp/*"), n.glob("staged/*")...))
}

func TestExportWritesABareRepositoryAndChangesNoCounter(t *testing.T) {
	n, client := started(t, Options{})
	n.foldNow(demo)
	tip := n.grow(demo, client, 1)
	client.Commit("unpublished", "new", "unpublished")
	require.NoError(t, n.runHead(demo, client).record())
	require.NoError(t, n.Start(7))
	watermark, published, out := n.Watermark(), n.row(demo).State, filepath.Join(t.TempDir(), "out.git")
	_, err := Export(n.path(), demo, out)
	require.ErrorContains(t, err, "a running node has it open")
	require.NoError(t, n.Close())

	exported, err := Export(n.path(), demo, out)
	require.NoError(t, err)
	require.True(t, published.EqualVT(exported.State), "it has %v", exported.State)
	exported.State = nil
	require.Equal(t, Exported{Position: 3, Refs: 1, Recorded: true, Disk: 7, Stored: demo}, exported)
	requireFsck(t, out)
	head, err := stock.Git{Dir: out}.Output(t.Context(), nil, "rev-parse", "HEAD")
	require.NoError(t, err)
	require.Equal(t, tip.String()+"\n", string(head))
	_, err = stock.Git{Dir: out}.Output(t.Context(), nil, "gc", "--quiet")
	require.NoError(t, err)
	packs, _ := filepath.Glob(filepath.Join(out, "objects", "pack", "*.pack"))
	require.Len(t, packs, 1, "Git's own maintenance replaces the packs")
	n.open()
	require.Equal(t, watermark, n.Watermark())
}

func TestExportRefusesWhatItCannotDo(t *testing.T) {
	n, _ := started(t, Options{})
	require.NoError(t, n.Close())
	_, err := Export(n.path(), "absent", t.TempDir())
	require.ErrorContains(t, err, `no repository "absent"`)
	_, err = Export(n.path(), demo, n.path())
	require.ErrorContains(t, err, "not empty")
	_, err = Export(t.TempDir(), demo, t.TempDir())
	require.ErrorContains(t, err, "not a node's data folder")
}

func TestOpenRefusesANewerFormatAndAnotherCluster(t *testing.T) {
	n, _ := started(t, Options{})
	require.NoError(t, n.Close())
	_, err := Open(Options{Dir: n.path(), Groups: testGroups + 1})
	require.ErrorContains(t, err, "cluster of 4 groups")

	require.NoError(t, os.WriteFile(n.path(disk.StampFile), []byte("quorate store 4\nanything"), 0o600))
	_, err = Open(n.options)
	require.ErrorContains(t, err, "run a newer one")
	require.NotErrorIs(t, err, ErrDiskDamaged)
}

func TestAnEntryFromTheFutureHoldsUpNoTrim(t *testing.T) {
	t.Parallel()
	n := newNode(t, Options{History: time.Hour})
	const old, future = -2 * minHistory, 1000 * minHistory
	for _, fromNow := range []time.Duration{future, old, future, old, future, 0, old} {
		n.now = time.Now().Add(fromNow)
		n.alter(demo, func(m *pb.Meta) { m.Delivered++ })
	}
	require.NoError(t, n.trim(demo))
	n.restart()
	require.ErrorIs(t, n.view(demo).Entries(3, nil), replica.ErrTrimmed)
	require.Equal(t, []uint64{5, 6, 7}, positions(t, n.view(demo), 4), "a clock that is behind must end nothing that is younger")
}

func TestARunFromTheFutureThatIsLongerThanABatchIsTrimmed(t *testing.T) {
	t.Parallel()
	e, trimmed := expiry{cutoffMs: 10, nowMs: 20}, uint64(0)
	const lastOld = 2*trimBatch + 5
	for count := trimBatch; count == trimBatch; {
		var batch []uint64
		for number := trimmed + 1; ; number++ {
			timeMs := int64(30)
			switch number {
			case lastOld:
				timeMs = 5
			case lastOld + 3:
				timeMs = 15
			}
			if !gather(&e, &batch, number, number, timeMs) {
				break
			}
		}
		count = len(slices.DeleteFunc(batch, func(number uint64) bool { return number > e.through }))
		trimmed += uint64(count)
	}
	require.EqualValues(t, lastOld, trimmed)
}

func TestANewerFolderIsRefusedBeforeItIsOpened(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, RefuseNewer(dir))
	stamp := func(version int) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, disk.StampFile), fmt.Appendf(nil, stampLines, version, 8), 0o600))
	}
	stamp(formatVersion)
	require.NoError(t, RefuseNewer(dir))
	stamp(newestFormat + 1)
	require.ErrorContains(t, RefuseNewer(dir), "run a newer one")
}
