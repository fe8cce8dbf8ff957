package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/store/objects"
)

func TestLongWorkKeepsItsOwnPacksOnTheDiskAndNoLaterOnes(t *testing.T) {
	n, client := started(t, Options{})
	n.packNow(demo)
	r := must(n.pin(demo))
	defer r.unpin()
	_, release := r.view().forLongWork()
	packsLeft := func() int {
		require.NoError(t, n.Sync())
		n.deleteRetired(objects.Retired.Held)
		return len(n.glob("packs/*/*.pack"))
	}
	for range 3 {
		n.grow(demo, client, 1)
		require.NoError(t, n.repack(demo, nil))
	}
	require.Equal(t, 2, packsLeft())
	release()
	require.Equal(t, 1, packsLeft())
}
