package store

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
	"quorate/internal/store/forks"
	"quorate/internal/store/objects"
)

// A node that returns after a parent's purge is given the forks that it missed while the others still have their links.
func TestAForkLinksToASiblingThatStillLinksToTheirPurgedParent(t *testing.T) {
	n, _ := withBulk(t)
	n.proposeFork().commit()
	n.alter(demo, func(m *pb.Meta) { m.StorageId, m.DeletedMs = 0, 1 })
	require.NoError(t, n.unlink(demo))
	require.True(t, n.view(demoFork).state.objects.HasLinks())

	const second = demo + "~second"
	linked, _, err := n.Link(second, &pb.Meta{Generation: 8, StorageId: 8, Head: main, ForkOf: demo}, false)
	require.NoError(t, err)
	require.True(t, linked)
	require.True(t, n.purges.Of(second).GetPrune(), "it must give up the purged packs too")
}

func TestAForkGoesOnSharingWhatOnlyItsSiblingHas(t *testing.T) {
	n, client := withBulk(t)
	n.proposeFork().commit()
	bulk := make([]byte, 2*forks.MinRelinkedBytes)
	_, _ = rand.Read(bulk)
	client.Commit("what the parent has lost", "lost", string(bulk))
	n.stageHead(demoFork, client).commit()
	const second = demo + "~second"
	n.proposeForkFrom(second, demoFork).commit()
	for _, repo := range []string{demo, demoFork, second} {
		require.NoError(t, n.repack(repo, nil))
	}
	require.Equal(t, 2, n.largePacks())
	n.requireSound(second)
}

// setAsideForLastPack damages a repository's newest pack, and has that found.
func (n *node) setAsideForLastPack(repo string) {
	v := n.view(repo)
	packs := v.state.objects.Packs
	flip(n.t, v.r.folder.Base(packs[len(packs)-1])+objects.PackExt, middle)
	require.NoError(n.t, n.QuarantineDamaged(n.t.Context(), repo))
	require.True(n.t, n.row(repo).Diverged)
}

func TestDamageToASharedPackIsToldOfTheRelativeToo(t *testing.T) {
	for found, other := range map[string]string{demo: demoFork, demoFork: demo} {
		t.Run(found, func(t *testing.T) {
			n, _ := withBulk(t)
			n.packNow(demo)
			var unsound []string
			n.Store.options.Unsound = func(repo string) { unsound = append(unsound, repo) }
			n.proposeFork().commit()
			n.setAsideForLastPack(found)
			require.Equal(t, []string{other}, unsound)
		})
	}
}

func TestAParentsRepairNeedsNoRoomForThePacksThatItsForkKeeps(t *testing.T) {
	n, client := withBulk(t)
	n.proposeFork().commit()
	shared := n.ref(demo, main)
	client.Commit("after the fork", "later", noise(1<<20))
	n.stageHead(demo, client).commit()
	n.setAsideForLastPack(demo)
	n.requireSound(demoFork)
	require.True(t, n.has(shared))
	require.NoError(t, n.view(demo).verifyObjects(t.Context(), [][]byte{shared.Bytes()}))
	require.Contains(t, must(n.CommitsOfForks(demo)), shared.Bytes())
}

func TestAParentTakesBackNoPackFromBeforeItsLastRepack(t *testing.T) {
	n, _ := withBulk(t)
	n.proposeFork().commit()
	shared := n.ref(demo, main)
	require.NoError(t, n.repack(demo, nil))
	n.setAsideForLastPack(demo)
	require.False(t, n.has(shared), "the fork's packs may have what the repack destroyed")
}

func TestAPackThatComesTwiceIsKeptOnce(t *testing.T) {
	n, client := withBulk(t)
	client.Commit("more", "later", noise(1<<20))
	data, meta := client.Pipe([]byte("HEAD\n^HEAD~\n"), "pack-objects", "--revs", "--stdout"), n.row(demo).State.Meta
	before := len(n.view(demo).state.objects.Packs)
	for range 2 {
		require.NoError(t, n.Import(t.Context(), demo, meta.StorageId, meta.Format, bytes.NewReader(data)))
		require.Len(t, n.view(demo).state.objects.Packs, before+1)
		require.True(t, n.has(client.ID("HEAD")))
	}
}
