package clustermap

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
)

func TestABorrowedValueCountsAtOnceAndUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	table, before := NewTable[string](c, "hooks"), c.View()
	require.NoError(t, table.Copy(t.Context(), map[string]string{"written": "later"}))
	require.NoError(t, table.Borrow(before, map[string]string{"written": "earlier", "new": "borrowed"}))
	want := map[string]string{"written": "later", "new": "borrowed"}
	require.Equal(t, want, table.All())
	require.Nil(t, c.View().Row(table.prefix+"new"))

	require.NoError(t, table.StoreBorrowed(t.Context()))
	require.False(t, c.HasBorrowed())
	require.Equal(t, want, table.All())
}

func TestAFencedWriteDoesNotApplyOnceItsConditionHasEnded(t *testing.T) {
	t.Parallel()
	c, errYielded := startEtcd(t)(), errors.New("yielded")
	roles, hooks := NewTable[bool](c, "roles"), NewTable[string](c, "hooks")
	c.FenceTables(func(_ context.Context, _ string, write func(Condition) error) error {
		return write(roles.While("yielded", func(yielded bool) error {
			if yielded {
				return errYielded
			}
			return nil
		}))
	})
	err := hooks.Update(t.Context(), "hook", func(string, bool) (string, error) {
		return "late", roles.Copy(t.Context(), map[string]bool{"yielded": true}) // After the check, and before the write.
	})
	require.ErrorIs(t, err, errYielded)
	require.Empty(t, hooks.All())
}

func TestGatewaysThatStoreTheSameBorrowedValueWriteItOnce(t *testing.T) {
	t.Parallel()
	open := startEtcd(t)
	tables := []*Table[bool]{NewTable[bool](open(), "revoked"), NewTable[bool](open(), "revoked")}
	for _, table := range tables {
		require.NoError(t, table.Borrow(table.client.View(), map[string]bool{"token": true}))
	}
	for _, table := range tables {
		require.NoError(t, table.StoreBorrowed(t.Context()))
	}
	found, _, err := tables[0].client.link.Get(t.Context(), etcd.OpGet(RowKeys+tables[0].prefix+"token"))
	require.NoError(t, err)
	require.EqualValues(t, 1, found[0].Kvs[0].Version, "a second write would fail the other gateway's batch")
}
