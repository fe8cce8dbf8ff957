package clustermap

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
)

func TestANodeWaitsOnlyBehindManyOthersAndThenGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	var others []etcd.Op
	for i := range StartsAtOnce + 9 {
		others = append(others, etcd.OpPut(startingKeys+strconv.Itoa(i), ""))
	}
	ctx, leave := context.WithCancel(t.Context())
	require.Zero(t, c.TakeTurn(ctx, "node1"))
	leave()
	eventually(t, "left", func() bool {
		found, _, err := c.link.Get(t.Context(), etcd.OpGet(startingKeys+"node1"))
		return err == nil && len(found[0].Kvs) == 0
	})
	_, err := c.link.Txn(t.Context(), nil, others...)
	require.NoError(t, err)
	eventually(t, "tenth in line", func() bool { return c.TakeTurn(t.Context(), "node1") == 10*startTurn })
}

func TestAnyDoubtEndsTheWaitForATurn(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	beat := func(awaited ...string) {
		_, err := c.link.Txn(t.Context(), nil, PutAwaited(awaited))
		require.NoError(t, err)
	}
	// looks returns how often the node asked itself whether it is needed, before it gave up a wait that would outlast the test.
	looks := func(isNeeded func(look int) bool) (count int) {
		require.False(t, c.AwaitTurn(t.Context(), "node1", time.Hour, func() bool {
			count++
			return isNeeded(count)
		}))
		return count
	}
	require.Zero(t, looks(nil), "the planner is of an earlier release")
	beat("node10")
	require.Equal(t, 1, looks(func(int) bool { return true }))
	require.Positive(t, looks(func(int) bool { return false }), "the planner has stopped")
	require.Equal(t, 2, looks(func(look int) bool {
		beat("node2", "node"+strconv.Itoa(3-look))
		return false
	}))
}
