package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/maintenance"
	"quorate/internal/store/objects"
)

func TestAFoldCopiesWhatWasPushedAndMergesOnlyIndexes(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		n, client := newNode(t, Options{}), gittest.New(t, format)
		n.create(demo, format)
		plain(client)
		text := "a first line that is stored once\n" + strings.Repeat("a line that stays\n", 600)
		for i := range 20 {
			client.Commit("more", "file", fmt.Sprint(text, i))
			n.runHead(demo, client).commit()
			n.foldNow(demo)
			if i%7 == 0 {
				n.restart()
			}
		}
		files := n.glob("packs/*/*")
		require.Len(t, files, 1)
		require.Equal(t, 1, bytes.Count(must(os.ReadFile(files[0])), []byte("stored once")))
		thin := n.view(demo).state.objects.Packs[0]
		require.EqualValues(t, 3*20, thin.Objects)
		require.LessOrEqual(t, len(thin.Indexes), 6)
		n.requireSound(demo)
	})
}

func TestAFullThinPackHasOneIndex(t *testing.T) {
	const commits, objectsPerCommit = 4, 3
	defer func(usual objects.Size) { objects.FullThinPack = usual }(objects.FullThinPack)
	objects.FullThinPack.Objects = commits*objectsPerCommit - 1
	n := newNode(t, Options{Turn: func(string) (int, int) { return 3, 3 }}) // No turn to complete it.
	client := gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	var indexes []int
	for i := range commits {
		client.Commit("more", "file", fmt.Sprint(i))
		n.runHead(demo, client).commit()
		n.foldNow(demo)
		indexes = append(indexes, len(n.view(demo).state.objects.Packs[0].Indexes))
	}
	require.Equal(t, []int{1, 2, 3, 1}, indexes)
	n.restart()
	n.requireSound(demo)
}

func TestStockGitGetsALargeThinPackCompletedOnce(t *testing.T) {
	n, client := started(t, Options{})
	commitMany(client, "many", int(maxTemporaryPack.Objects))
	n.runHead(demo, client).commit()
	n.foldNow(demo)
	early := n.view(demo)
	n.grow(demo, client, 1)
	requireFsck(t, must(early.GitDir()).Path)
	require.NoError(t, n.Sync())
	n.deleteRetired(objects.Retired.Held)
	require.NoError(t, early.Verify(t.Context()), "an open view keeps its files")

	early.Close()
	n.deleteRetired(objects.Retired.Held)
	require.Empty(t, n.glob("packs/*/*.thin"))
	n.requireSound(demo)
}

// openUnder counts the descriptors and mappings of this process for the files in a folder.
func openUnder(t *testing.T, dir string) (descriptors, mappings int) {
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); strings.HasPrefix(target, dir) {
			descriptors++
		}
	}
	maps, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	return descriptors, strings.Count(string(maps), dir)
}

func TestLoadingOpensNoPackAndReadingMapsNone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	n, client := started(t, Options{})
	n.packNow(demo)
	n.grow(demo, client, 1)
	n.foldNow(demo)
	n.restart()
	v := n.view(demo)
	require.Eventually(t, func() bool {
		descriptors, _ := openUnder(t, n.path(disk.PacksDir))
		return descriptors == 0
	}, timeout, time.Millisecond)
	require.NotEmpty(t, must(v.Fetch(&pb.Fetch{Wants: [][]byte{n.ref(demo, main).Bytes()}, Done: true})).Pack)
	descriptors, mappings := openUnder(t, n.path(disk.PacksDir))
	require.Equal(t, 3, descriptors)
	require.Zero(t, mappings)
}

func TestARepositoryStaysInMemoryWhileItsPushIsInFlight(t *testing.T) {
	n, client := started(t, Options{cacheBytes: 1})
	client.Commit("in flight", "new", "in flight")
	require.NoError(t, n.Sync())
	p := n.runHead(demo, client)
	r, found := n.repos.Peek(demo)
	require.True(t, found)
	r.inFlightUntil.Add(int64(timeout)) // However slow this machine is.
	require.NoError(t, p.record())
	require.NoError(t, n.forgetIdle())
	require.NoError(t, n.forgetIdle())
	require.Equal(t, 1, n.repos.Len())

	require.NoError(t, errors.Join(p.publish(), n.Sync(), n.forgetIdle(), n.forgetIdle()))
	require.Zero(t, n.repos.Len())
}

func (n *node) requireAncestors(client *gittest.Repo, least int) {
	n.t.Helper()
	ids := n.ancestors(demo)
	require.GreaterOrEqual(n.t, len(ids), least)
	line := client.Git("rev-list", "--first-parent", "HEAD~")
	for _, id := range ids {
		require.Contains(n.t, line, git.IDOf(id).String())
	}
}

func TestAncestorsAreStoredAndFollowTheDefaultBranch(t *testing.T) {
	n, client := started(t, Options{})
	for range 3 * maxFollowedCommits {
		client.Commit("unpushed")
	}
	n.runHead(demo, client).commit()
	n.restart()
	require.True(t, n.keeper.queues[ancestryTask].Has(demo), "a restart must not forget the task")
	require.NoError(t, n.traceAncestors(demo))
	n.grow(demo, client, 6)
	n.requireAncestors(client, 10)
	n.restart()
	n.requireAncestors(client, 10)

	client.Git("reset", "--hard", "HEAD~4")
	n.run(demo, main, client.ID("HEAD"), nil).commit()
	n.restart()
	n.requireAncestors(client, 7)

	n.askForPurge()
	require.Empty(t, n.ancestors(demo), "a purge may remove any that is out of date")
	require.NoError(t, n.traceAncestors(demo))
	n.run(demo, main, git.ID{}, nil).commit()
	require.Empty(t, n.ancestors(demo))
}

func TestAFetchFindsTheTagsOfWhatItSends(t *testing.T) {
	n, client := started(t, Options{})
	first := n.ref(demo, main)
	second := n.grow(demo, client, 1)
	tagsOf := func(id git.ID) (tags []git.ID) {
		require.NoError(t, n.view(demo).state.tables.Tags(id, nil, func(tag git.ID) { tags = append(tags, tag) }))
		return tags
	}
	tag := func(id git.ID) git.ID {
		client.Git("tag", "--force", "--message=release", "v1", id.String())
		n.run(demo, "refs/tags/v1", client.ID("v1"), client.Pack("v1", "^HEAD")).commit()
		return client.ID("v1")
	}
	require.Equal(t, []git.ID{tag(first)}, tagsOf(first))
	moved := tag(second)
	peer := newNode(t, Options{})
	peer.copyFrom(n)
	n.restart()
	for _, replica := range []*node{n, peer} {
		fetched := must(replica.view(demo).Fetch(&pb.Fetch{Wants: [][]byte{second.Bytes()}, Haves: [][]byte{first.Bytes()}, Done: true, IncludeTag: true}))
		require.EqualValues(t, 4, must(pack.ParseHeader(fetched.Pack, git.SHA1)), "a commit, a tree, a file and the tag")
	}
	require.Empty(t, tagsOf(first))
	require.Equal(t, []git.ID{moved}, tagsOf(second))
	n.run(demo, "refs/tags/v1", git.ID{}, nil).commit()
	require.Empty(t, tagsOf(second))
}

func TestTheLogIsKeptForAMemberThatIsDownWhileThereIsRoom(t *testing.T) {
	n, _, disk := onFaultyDisk(t, Options{MemberDown: func() bool { return true }})
	outage := time.Now().Add(-20 * time.Minute)
	for at := outage; at.Before(time.Now()); at = at.Add(maintenance.LogLifetime / 2) {
		n.keeper.retention.Cutoff(at, true)
	}
	require.True(t, n.logCutoff().Before(outage))
	disk.Usage.Store(&vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40})
	require.NoError(t, n.measureSpace())
	require.True(t, n.logCutoff().After(outage))
}

func TestCleaningLoadsARepositoryOnceHoweverManyZonesItWroteTo(t *testing.T) {
	n, client := started(t, Options{zoneBytes: 4 << 10})
	n.grow(demo, client, 20)
	require.NoError(t, n.Sync())
	zones := n.log.Zones(time.Now())
	require.Greater(t, len(zones), 2)

	for i, zone := range zones {
		require.True(t, must(n.emptyZone(zone, time.Now())))
		if i == 0 {
			require.NoError(t, errors.Join(n.Sync(), n.forgetIdle(), n.forgetIdle()))
		}
		require.Zero(t, n.repos.Len())
	}
	require.NoError(t, n.removeZones(zones, 0))
	n.restart()
	n.requireSound(demo)
}

func TestAFullThinPackWaitsForNoMergeAndNoOtherReplica(t *testing.T) {
	defer func(usual objects.Size) { objects.FullThinPack = usual }(objects.FullThinPack)
	objects.FullThinPack.Objects = 1
	// It changes a variable, so it may not run beside other tests.
	n, client := newNode(t, Options{Turn: func(string) (int, int) { return 3, 3 }}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	n.grow(demo, client, 3)
	n.foldNow(demo)
	hasThinPack := func() bool { return slices.ContainsFunc(n.view(demo).state.objects.Packs, objects.Pack.Thin) }
	require.True(t, hasThinPack())
	require.True(t, n.keeper.queues[completeTask].Has(demo))

	r := n.view(demo).r
	r.merging.Lock(n.ctx)
	defer r.merging.Unlock()
	require.NoError(t, n.completeLarge(demo))
	require.False(t, hasThinPack())
}

func TestARepackWaitsForThisReplicasTurn(t *testing.T) {
	n, _ := started(t, Options{Turn: func(string) (int, int) { return 3, 3 }})
	require.ErrorAs(t, n.repackIfDue(demo, always), new(maintenance.NotYet))
}

// A job is paused, and ended, only where it calls its meter.
func TestCompletingAThinPackOfWholeObjectsHeedsItsJob(t *testing.T) {
	n, client := started(t, Options{})
	n.grow(demo, client, 1)
	n.foldNow(demo)
	set := n.view(demo).state.published()
	require.True(t, set.Packs[0].Thin())
	err := set.WriteCompleted(filepath.Join(t.TempDir(), "pack"), set.Packs[0], nil, func(uint64) error { return context.Canceled })
	require.ErrorIs(t, err, context.Canceled)
}
