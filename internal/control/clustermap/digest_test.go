package clustermap

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
)

func TestADigestDependsOnTheRowsAndNotOnHowTheyCame(t *testing.T) {
	view := placed(3, 8)
	config := view.Configs()[0]
	next := GroupRow(view.Successor(config, config.Members[1:], nil))
	changed, _ := view.With([]*Row{next, {Key: "value/a", Version: 1, Value: []byte("x")}})
	changed, _ = changed.With([]*Row{{Key: "value/a", Version: 2}, GroupRow(config)})
	require.NotEqual(t, view.Digest(), changed.Digest())
	saved, err := parseSnapshot(changed.Snapshot())
	require.NoError(t, err)
	require.Equal(t, changed.Digest(), saved.Digest())

	// A control that went back in time can give one version to two rows.
	other, _ := changed.With([]*Row{{Key: "value/a", Version: 2, Value: []byte("y")}})
	require.NotEqual(t, changed.Digest(), other.Digest())
}

func TestAClientWithControlsDigestLoadsNoRows(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	// agreeAfter forgets the last comparison, as a restart does. With the spoilt checkpoint, any load fails.
	agreeAfter := func(writes ...etcd.Op) error {
		c.syncing <- struct{}{}
		defer func() { <-c.syncing }()
		_, err := c.link.Txn(t.Context(), nil, append(writes, etcd.OpPut(CheckpointKey, "spoilt"))...)
		require.NoError(t, err)
		c.agreed, c.agreedIn = agreement{}, 0
		_, err = c.agree(t.Context())
		return err
	}
	require.ErrorIs(t, agreeAfter(etcd.OpPut(DigestKey, "another")), errNoSnapshot)
	require.NoError(t, agreeAfter(etcd.OpPut(DigestKey, c.View().Digest())))
	require.ErrorIs(t, agreeAfter(TouchHead()), errNoSnapshot, "rows have changed since the digest was written")
}

func TestALoadReadsOnlyTheRowsThatChangedSinceTheCheckpoint(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	// Only the checkpoint has this row, so a load that has it has not read them all.
	base, _ := c.View().With([]*Row{{Key: "value/marker", Version: 1}})
	_, err := c.link.Txn(t.Context(), nil, etcd.OpPut(CheckpointKey, string(base.Snapshot())))
	require.NoError(t, err)
	config := base.Configs()[0]
	rows := []*Row{GroupRow(base.Successor(config, config.Members[1:], nil))}
	for i := range 2*batchRows + 1 {
		rows = append(rows, &Row{Key: "value/" + strconv.Itoa(i), Version: 1})
	}
	_, err = c.link.Swap(t.Context(), base, rows)
	require.NoError(t, err)

	at, err := c.link.Load(t.Context())
	require.NoError(t, err)
	want, _ := base.With(rows)
	require.Equal(t, want.Digest(), at.View.Digest())
}
