package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/nodetest"
)

func TestAWantIsRefusedOnlyIfNoReplicaThatAnswersHasIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Commit(100)
	c.Push(nodetest.Main, c.Nodes...)
	onlyOnC := c.Commit(100)
	c.Push(nodetest.Main, c.C)
	fetched, err := c.client.Round(t.Context(), c.fetchOf(cloneOf(onlyOnC), "a", "b", "c"))
	require.NoError(t, err)
	require.Empty(t, fetched.Unknown)

	c.C.Stalled.Store(true)
	fetched, err = c.client.Round(t.Context(), c.fetchOf(cloneOf(onlyOnC), "a", "b", "c"))
	require.NoError(t, err)
	require.Equal(t, onlyOnC.Bytes(), fetched.Unknown)
}
