package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
)

// The gateway repeats such a read on another replica, so nothing else would fill this one's tables.
func TestAReplicaThatKeepsGivingUpASearchFinishesItAlone(t *testing.T) {
	n, client := started(t, Options{})
	objects, tip := []git.Object{gittest.Tree()}, n.ref(demo, main)
	for i := range 2000 { // A small read gives up after 600.
		objects = append(objects, gittest.Commit(gittest.Hash(git.SHA1, objects[0]), i+1, "more", tip))
		tip = gittest.Hash(git.SHA1, objects[i+1])
	}
	n.run(demo, main, tip, gittest.Pack(git.SHA1, objects...)).commit()
	n.restart()
	own := gittest.Hash(git.SHA1, gittest.Blob("the reader's own"))
	negotiate := func() (*pb.Fetched, error) {
		v := n.view(demo)
		defer v.Close()
		return v.Fetch(&pb.Fetch{Haves: git.RawIDs([]git.ID{own, client.ID("HEAD")}), WaitForDone: true, Confined: true})
	}
	r := must(n.pin(demo))
	defer r.unpin()
	for range 2 {
		_, err := negotiate()
		require.ErrorIs(t, err, git.ErrLarge)
	}
	require.Eventually(t, func() bool { return r.unfinishedSearches.Load() == 0 }, time.Minute, 5*time.Millisecond)
	require.Equal(t, git.RawIDs([]git.ID{client.ID("HEAD")}), must(negotiate()).Common)
}

func TestReadsShareAFolderForGitWhileItHasTheirCommits(t *testing.T) {
	n, client := started(t, Options{})
	client.Commit("attributes", ".gitattributes", patchesByGit)
	patch := func(commit git.ID) {
		t.Helper()
		v := n.view(demo)
		defer v.Close()
		answer, err := v.BrowseLarge(t.Context(), &pb.Browse{
			Revs: [][]byte{commit.AppendHex(nil)}, Limit: 1, What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: true}},
		})
		require.NoError(t, err)
		defer answer.Close()
		require.Contains(t, client.Git("show", "--full-index", commit.String())+"\n", string(answer.Comparison.Files[0].Patch))
	}
	folders := func() []string { return n.glob(disk.TempDir + "/*/HEAD") }
	first := n.grow(demo, client, 1)
	patch(first)
	shared := folders()
	require.Len(t, shared, 1)

	second := n.grow(demo, client, 1)
	patch(first)
	require.Equal(t, shared, folders())
	patch(second)
	require.Len(t, folders(), 1)
	require.NotEqual(t, shared, folders())

	_, err := n.Remains(demo, n.row(demo).State, nil)
	require.NoError(t, err)
	require.Empty(t, folders(), "an erased object must not stay behind in one")
}
