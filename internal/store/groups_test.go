package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestTheHalvesOfADoubledGroupShareOnlyItsEarlierPromise(t *testing.T) {
	n, client := started(t, Options{})
	half := protocol.GroupOf(demo, 2*testGroups)
	other, neighbour := (half+testGroups)%(2*testGroups), ""
	for i := 0; neighbour == "" || protocol.GroupOf(neighbour, 2*testGroups) != other; i++ {
		neighbour = fmt.Sprint("neighbour", i)
	}
	n.create(neighbour, git.SHA1)
	n.grow(neighbour, client, 1)
	require.NoError(t, n.Promise(n.group(demo), epoch))

	n.options.Doublings = 1
	n.restart()
	require.NoError(t, n.Start(1))
	later, lower, upper := &pb.Epoch{Version: 2, Node: "node2"}, min(half, other), max(half, other)
	require.NoError(t, n.Promise(lower, later))
	require.Len(t, must(n.List(half)), 1)
	require.NoError(t, n.Drop(half))
	n.restart()
	require.True(t, later.EqualVT(n.Promises()[lower]) && epoch.EqualVT(n.Promises()[upper]), "%v", n.Promises())
	require.Empty(t, must(n.List(half)))
	require.Zero(t, n.GroupDigest(half))
	require.Equal(t, neighbour, must(n.List(other))[0].Repo)
	require.Equal(t, client.ID("HEAD"), n.ref(neighbour, main))
	n.requireSound(neighbour)

	require.NoError(t, n.Close())
	n.options.Doublings = 0
	_, err := Open(n.options)
	require.ErrorContains(t, err, "restore a later snapshot")
}
