package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/forks"
)

// watchedCore calls listed after each listing of a family.
type watchedCore struct {
	forksCore
	listed func()
}

func (c watchedCore) Repos(prefix, after string, each func(string, *pb.Row) bool) error {
	defer c.listed()
	return c.forksCore.Repos(prefix, after, each)
}

func (n *node) linkTo(parent, fork string) {
	linked, _, err := n.Link(fork, &pb.Meta{Generation: 8, StorageId: 8, Head: main, ForkOf: parent}, false)
	require.NoError(n.t, err)
	require.True(n.t, linked)
}

func TestOnlyThePurgeOfAForkThatHasLentPacksSearchesItsFamily(t *testing.T) {
	n, client := withBulk(t)
	n.proposeFork().commit()
	n.grow(demoFork, client, 1)
	for i := range 20 {
		n.linkTo(demo, fmt.Sprint(demo, "~", i))
	}
	searches := 0
	n.forks = forks.New(watchedCore{forksCore{n.Store}, func() { searches++ }}, n.purges)
	for i := range 20 {
		require.NoError(t, n.unlink(fmt.Sprint(demo, "~", i)))
	}
	require.Equal(t, 1, searches, "the first after a start")

	stage := protocol.StageOf(demoFork)
	meta := &pb.Meta{Generation: 9, StorageId: 9, Head: main, ForkOf: demoFork}
	_, _, err := n.Link(stage, meta, false)
	require.NoError(t, err)
	n.forks = forks.New(watchedCore{forksCore{n.Store}, func() { searches++ }}, n.purges)
	require.NoError(t, n.unlink(stage))
	require.Equal(t, 1, searches, "a stage's, even after a start")

	n.linkTo(demoFork, demo+"~grandchild")
	require.NoError(t, n.unlink(demoFork))
	require.True(t, n.purges.Of(demo+"~grandchild").GetPrune())
	require.Nil(t, n.purges.Of(demo+"~0"))
	require.NoError(t, n.unlink(demo))
	require.True(t, n.purges.Of(demo+"~0").GetPrune(), "its links are from before the start")
}

func TestAForkThatIsMadeDuringASearchInheritsThePurge(t *testing.T) {
	n, _ := withBulk(t)
	n.proposeFork().commit()
	n.forks = forks.New(watchedCore{forksCore{n.Store}, func() { n.linkTo(demoFork, demo+"~late") }}, n.purges)
	require.NoError(t, n.unlink(demo))
	require.True(t, n.purges.Of(demo+"~late").GetPrune())
}
