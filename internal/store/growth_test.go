package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

func TestAPruneKeepsTheDeltasOfAFileThatIsTooLargeForGitsSearch(t *testing.T) {
	n, _ := started(t, Options{})
	base := git.Object{Kind: git.Blob, Data: slices.Concat([]byte(noise(1<<20)), make([]byte, stock.BigFileBytes))}
	edited := git.Object{Kind: git.Blob, Data: base.Data[1:]}
	baseID, editedID := gittest.Hash(git.SHA1, base), gittest.Hash(git.SHA1, edited)
	tree := gittest.Tree(gittest.Entry("100644 a", baseID), gittest.Entry("100644 b", editedID))
	commit := gittest.Commit(gittest.Hash(git.SHA1, tree), 1, "two versions")
	n.stage(demo, gittest.Hash(git.SHA1, commit), gittest.WritePack(git.SHA1, 4, func(w *pack.Writer) {
		w.Object(gittest.Hash(git.SHA1, commit), commit.Kind, commit.Data)
		w.Object(gittest.Hash(git.SHA1, tree), tree.Kind, tree.Data)
		w.Object(baseID, base.Kind, base.Data)
		w.Delta(editedID, baseID, pack.Diff(base.Data, edited.Data, 100))
	})).commit()
	require.NoError(t, n.update(demo, lazily, func(c *change) error {
		c.objectChange.Describe(mayTakeGraph, func(p *db.StoredPack) { p.Merged = true })
		return nil
	}))
	before := n.view(demo).SizeBytes()
	require.NoError(t, n.repack(demo, nil))
	require.Less(t, n.view(demo).SizeBytes(), before+before/100)
	require.True(t, n.has(editedID))
}

func TestForksShareTheFilesThatASmallPushHasEdited(t *testing.T) {
	n, client := withBulk(t)
	client.Commit("a line more", "bulk", string(client.Pipe(nil, "cat-file", "blob", "main:bulk"))+"more")
	n.runHead(demo, client).commit()
	for i := range 4 {
		linked, _, err := n.Link(fmt.Sprint(demo, "~", i), &pb.Meta{Generation: 7, StorageId: 7, ForkOf: demo}, false)
		require.NoError(t, err)
		require.True(t, linked)
	}
	require.LessOrEqual(t, n.largePacks(), 2)
}

func TestAForksPruneMayUseTheReserve(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	n.proposeFork().commit()
	base := n.ref(demoFork, main)
	n.pushNoise(demoFork, client, 400<<10)
	n.run(demoFork, main, base, nil).commit()
	n.leave(disk, testReserve*9/20)
	meta := n.row(demoFork).State.Meta.CloneVT()
	meta.PurgedMs = 5
	n.propose(demoFork, &pb.Push{Op: pb.Op_OP_PRUNE}, &pb.Outcome{Meta: meta}, nil).commit()
	require.NoError(t, n.purges.Prune(demoFork))
	require.Less(t, n.view(demoFork).SizeBytes(), uint64(10<<10))
}

func TestAFullDiskIsVerifiedWithoutGit(t *testing.T) {
	n, client, disk := onSmallDisk(t, Options{})
	n.packNow(demo)
	for range 4 {
		n.pushNoise(demo, client, 400<<10)
	}
	n.foldNow(demo)
	n.restart()
	n.leave(disk, testReserve/3)
	require.NoError(t, n.view(demo).Verify(t.Context()))
	flip(t, n.glob("packs/*/*.thin")[0], middle)
	require.ErrorIs(t, n.view(demo).Verify(t.Context()), git.ErrDamaged)
}

func TestObjectsThatARepairAndAPushHaveBothBroughtAreMerged(t *testing.T) {
	n, client := started(t, Options{})
	client.Commit("large", "large", noise(2<<20))
	pushed, meta := n.stageHead(demo, client), n.row(demo).State.Meta
	plain(client) // Other bytes, of the same objects.
	copied := client.Pipe([]byte("HEAD\n^HEAD~\n"), "pack-objects", "--revs", "--stdout")
	require.NoError(t, n.Import(t.Context(), demo, meta.StorageId, meta.Format, bytes.NewReader(copied)))
	pushed.commit()
	require.Len(t, n.view(demo).state.objects.Packs, 2)
	require.NoError(t, n.merge(demo))
	require.Len(t, n.view(demo).state.objects.Packs, 1)
	n.requireSound(demo)
}
