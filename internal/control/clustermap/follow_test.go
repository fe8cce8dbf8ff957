package clustermap

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARecoveryThatControlHasForgottenBeginsAgain(t *testing.T) {
	t.Parallel()
	c := startEtcd(t)()
	for _, waiting := range []bool{false, true} {
		view, err := c.Fresh(t.Context())
		require.NoError(t, err)
		begun := Revise(RecoveryRow, view.Row(RecoveryRow))
		begun.Recovery = &Recovery{Waiting: waiting}

		at, err := c.link.reconcile(t.Context(), viewOf(append(view.all(), begun)))
		require.NoError(t, err)
		require.True(t, at.View.Recovery().GetWaiting())
		require.Greater(t, at.View.Row(RecoveryRow).Version, begun.Version)
	}
}

// There is no planner, so control has no digest, as in the middle of a drain.
func TestANodeGoesOnWithItsWatchUnlessControlMayHaveLostRows(t *testing.T) {
	t.Parallel()
	writer := startEtcd(t)()
	c, err := newClient(Options{Endpoints: writer.options.Endpoints, TLS: writer.options.TLS})
	require.NoError(t, err)
	defer c.link.Close()
	c.install(new(View), nil)
	agree := func() (at Loaded) {
		eventually(t, "agreed", func() bool {
			at, err = c.agree(t.Context())
			return err == nil
		})
		return at
	}
	move := func() uint64 {
		old := writer.View().Config(0)
		row := GroupRow(writer.View().Successor(old, old.Members, nil))
		eventually(t, "moved", func() bool {
			return writer.Amend(t.Context(), func(*View) ([]*Row, error) { return []*Row{row}, nil }) == nil
		})
		return row.Version
	}
	agree()

	missed := move()
	at := agree()
	require.Less(t, c.View().Config(0).Version, missed, "it has loaded nothing")
	ctx, cancel := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	watching.Go(func() { c.publishIncoming(ctx) })
	watching.Go(func() {
		for ctx.Err() == nil {
			_ = c.Watch(ctx, &at) // A stall of the machine may end it.
		}
	})
	eventually(t, "the watch brought the row", func() bool { return c.View().Config(0).Version == missed })
	cancel()
	watching.Wait()

	missed = move()
	c.agreedIn -= startGap
	agree()
	require.Equal(t, missed, c.View().Config(0).Version, "a member has started since")
}

func TestABystanderThatPausesItsWatchMissesNoRow(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	writer, bystander := connect(), connect()
	bystander.reporter.Store(new("node4"))
	require.True(t, bystander.isInFewGroups())
	for group := range uint32(20) {
		old := writer.View().Config(group)
		row := GroupRow(writer.View().Successor(old, old.Members, nil))
		eventually(t, "moved", func() bool {
			return writer.Amend(t.Context(), func(*View) ([]*Row, error) { return []*Row{row}, nil }) == nil
		})
	}
	eventually(t, "it has every row", func() bool { return bystander.View().Digest() == writer.View().Digest() })
}
