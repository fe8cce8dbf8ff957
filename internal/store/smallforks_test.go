package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// forkBeside returns a node with a fork that has a commit of its own, and an empty one that has been given the parent at some moment.
func forkBeside(t *testing.T, beforeTheFork func(*node, *gittest.Repo)) (from, to *node, small *pb.Snapshot) {
	from, client := withBulk(t)
	to = newNode(t, Options{})
	to.create(demo, client.Format)
	to.stageHead(demo, client).commit()
	beforeTheFork(from, client)
	from.proposeFork().commit()
	client.Commit("its own", "own", "own")
	from.runHead(demoFork, client).commit()
	small = must(from.view(demoFork).Small())
	require.Less(t, small.SizeVT(), 4<<10)
	return from, to, small
}

func TestASmallForkBringsItsOwnObjectsAndLinksToTheRest(t *testing.T) {
	from, to, small := forkBeside(t, func(*node, *gittest.Repo) {})
	require.NoError(t, to.InstallFork(demoFork, small))
	require.False(t, to.keeper.queues[historyTask].Has(demoFork), "no peer has anything to add")
	require.Equal(t, 1, to.largePacks())
	to.requireSound(demoFork)
	require.Equal(t, from.ref(demoFork, main), to.ref(demoFork, main))
	require.ErrorContains(t, to.InstallFork(demoFork, small), "is not empty")
}

func TestASmallForkIsNotStoredBesideAParentThatLacksSomeOfItsHistory(t *testing.T) {
	_, to, small := forkBeside(t, func(from *node, client *gittest.Repo) {
		client.Commit("what the other node's parent has lost", "lost", "lost")
		from.runHead(demo, client).commit()
	})
	require.ErrorIs(t, to.InstallFork(demoFork, small), replica.ErrRecheck)
	require.Zero(t, to.row(demoFork).State.Position)
}

func TestASmallForkOffersNothingWhileItHasAPruneToFinish(t *testing.T) {
	from, _, _ := forkBeside(t, func(*node, *gittest.Repo) {})
	require.NoError(t, forksCore{from.Store}.InheritPurge(demoFork))
	require.Nil(t, must(from.view(demoFork).Small()))
}
