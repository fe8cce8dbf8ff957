package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestASnapshotWhoseReferencesDoNotFitIsRefused(t *testing.T) {
	n, _, disk := onSmallDisk(t, Options{})
	snapshot, tip := snapshotOf(t, n.view(demo), n.row(demo).State.Position), n.ref(demo, main).Bytes()
	for i := range 20_000 {
		snapshot.Refs = append(snapshot.Refs, &pb.Ref{Name: fmt.Sprintf("refs/tags/%0200d", i), Id: tip})
	}
	n.leave(disk, testReserve/2)
	require.ErrorIs(t, n.Install(demo, snapshot), ErrFull)
	require.Len(t, must(n.view(demo).Snapshot()).Refs, 1)

	n.leave(disk, 64<<20)
	require.NoError(t, n.Install(demo, snapshot))
	require.NoError(t, n.Sync())
	n.leave(disk, testReserve/2)
	require.NoError(t, n.Install(demo, snapshot), "those that it has take no room")
}

func TestHistoryThatWasNeverInstalledHidesNoKey(t *testing.T) {
	n, _ := started(t, Options{})
	keyed := func(key string) proposal { return n.propose(demo, &pb.Push{Key: key}, &pb.Outcome{}, nil) }
	first := keyed("other")
	second, _ := protocol.NextEntry(first.state, keyed("retried").entry.Pushes, n.now.UnixMilli())
	require.NoError(t, n.AddHistory(demo, []*pb.Entry{first.entry, second}))

	// A reopening loses those entries, and the group goes on from this replica.
	retry := keyed("retried").commit()
	keyed("next").commit()
	n.restart()
	_, position, err := n.view(demo).Keyed("retried")
	require.NoError(t, err)
	require.Equal(t, retry.entry.Position, position)
}
