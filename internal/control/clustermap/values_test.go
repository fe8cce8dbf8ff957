package clustermap

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
	"pgregory.net/rapid"

	"quorate/internal/auth"
)

func datedID(seconds, n int) string { return fmt.Sprintf("t%010d-%026d", seconds, n) }
func floorAt(seconds int) string    { return fmt.Sprintf("expired by %010d", seconds) }

func revocations(keys ...string) (rows []*Row) {
	for _, key := range keys {
		rows = append(rows, &Row{Key: revokedRows + key, Version: 1, Value: []byte("{}")})
	}
	return rows
}

func TestFloorsMergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, highest := []string{"ssh key a", "UNDATED"}, -1
		for _, seconds := range rapid.SliceOf(rapid.IntRange(0, 9)).Draw(t, "floors") {
			keys, highest = append(keys, floorAt(seconds)), max(highest, seconds)
		}
		left := slices.Clone(keys[:2])
		for seconds := range 10 {
			if keys = append(keys, datedID(seconds, 1)); seconds > highest {
				left = append(left, datedID(seconds, 1))
			} else if seconds == highest {
				left = append(left, floorAt(seconds))
			}
		}
		got, want := new(View), viewOf(revocations(left...))
		for some := range slices.Chunk(rapid.Permutation(keys).Draw(t, "order"), rapid.IntRange(1, 20).Draw(t, "batch")) {
			got, _ = got.With(revocations(some...))
		}
		require.Equal(t, want.Digest(), got.Digest())
		require.Equal(t, want.values.digest, got.values.digest)
		require.Equal(t, want.sumsOfValues().Value, got.sumsOfValues().Value)
		require.Len(t, got.valuesUnlike(nil), len(left))
	})
}

func TestDroppedRowsLeaveEveryCopyAndAreNoLoss(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	c, other := connect(), connect()
	table, others := NewTable[auth.Revocation](c, RevokedTable), NewTable[auth.Revocation](other, RevokedTable)
	require.NoError(t, table.Copy(t.Context(), map[string]auth.Revocation{datedID(5, 1): {}, datedID(6, 1): {}, floorAt(1): {}}))
	require.NoError(t, others.Refresh(t.Context(), ""))
	require.NoError(t, others.Borrow(other.View(), map[string]auth.Revocation{datedID(4, 1): {}}))
	earlier, left := c.View(), []string{floorAt(5), datedID(6, 1)}

	require.NoError(t, table.Copy(t.Context(), map[string]auth.Revocation{floorAt(5): {}}))
	require.Equal(t, left, slices.Sorted(maps.Keys(table.All())))
	eventually(t, "dropped elsewhere", func() bool { return slices.Equal(left, slices.Sorted(maps.Keys(others.All()))) })
	require.NoError(t, c.discard(t.Context(), floorAt(9)), "control has no such floor")
	require.NoError(t, c.discard(t.Context(), floorAt(5)))
	require.NoError(t, table.Copy(t.Context(), map[string]auth.Revocation{datedID(5, 1): {}}), "as from an old backup")
	at, err := c.link.reconcile(t.Context(), earlier) // As by a process that was down meanwhile.
	require.NoError(t, err)
	require.Equal(t, earlier.Row(RecoveryRow).GetVersion(), at.View.Row(RecoveryRow).GetVersion())
	found, _, err := c.link.Get(t.Context(), etcd.OpGet(RowKeys+revokedRows, etcd.WithPrefix()))
	require.NoError(t, err)
	require.Len(t, found[0].Kvs, len(left))
}

func TestAnExchangeMovesOnlyTheBucketsThatDiffer(t *testing.T) {
	const many = 50_000
	keys := make([]string, many)
	for i := range keys {
		keys[i] = datedID(i, i)
	}
	shared, _ := placed(3, 4).With(revocations(keys...))
	copyWith := func(key string) *Client {
		c, err := newClient(Options{Endpoints: []string{"127.0.0.1:1"}})
		require.NoError(t, err)
		c.install(shared, nil)
		c.publish(revocations(key)...)
		return c
	}
	gateway, node, moved := copyWith("the gateway's"), copyWith("the node's"), 0
	self := Voter{Trusted: func() bool { return true }}
	relay := &Relay{Client: gateway, Ask: func(_ context.Context, _ string, digest uint64, offered []byte) ([]byte, error) {
		answer := node.Tables(self, digest, offered)
		for _, data := range [][]byte{offered, answer} {
			view, err := parseSnapshot(data)
			require.NoError(t, err)
			moved += view.len()
		}
		return answer, nil
	}}
	require.True(t, relay.exchange(t.Context(), "node1").hasOurs)
	require.Equal(t, gateway.View().Digest(), node.View().Digest())
	require.Len(t, node.View().valuesUnlike(nil), many+2)
	require.Less(t, moved, 200)

	require.Len(t, gateway.View().valuesUnlike(nil), many+2, "an earlier release sends no sums, and gets every row")
}
