package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
)

func TestOnePeersProofThatKeysHaveEndedIsEnough(t *testing.T) {
	t.Parallel()
	old, state := protocol.NextEntry(nil, nil, time.Now().AddDate(0, -1, 0).UnixMilli())
	for name, theirs := range map[string]*pb.Snapshot{"kept": {Entries: []*pb.Entry{old}, KeysFrom: 1}, "trimmed": {KeysFrom: 2}} {
		s := newNode(t, Options{}).Store
		afterAsking := func(theirs *pb.Snapshot) error {
			_, err := s.ExtendHistory(demo, func(uint64) (*pb.Snapshot, error) { return theirs, nil })
			require.NoError(t, err)
			require.NoError(t, s.Sync())
			v, err := s.Read(demo)
			require.NoError(t, err)
			defer v.Close()
			_, _, err = v.Keyed("key")
			return err
		}
		require.NoError(t, s.Install(demo, &pb.Snapshot{State: state, KeysFrom: 1}))
		require.ErrorIs(t, afterAsking(&pb.Snapshot{KeysFrom: 1}), replica.ErrShortHistory)
		require.NoError(t, afterAsking(theirs), name)
	}
}

// withOldAndYoungKeys returns a node whose demo has two entries that have left history, and then two young ones.
func withOldAndYoungKeys(t *testing.T) *node {
	t.Parallel()
	n := newNode(t, Options{History: minHistory})
	n.now = time.Now().Add(-2 * minHistory)
	n.create(demo, git.SHA1)
	n.grow(demo, gittest.New(t, git.SHA1), 1)
	n.now = time.Now()
	n.keyedPush("first", "refs/heads/a")
	n.keyedPush("second", "refs/heads/b")
	return n
}

func TestATrimThatASnapshotOvertakesLeavesItsHistoryShort(t *testing.T) {
	n := withOldAndYoungKeys(t)
	snapshot := snapshotOf(t, n.view(demo), 0)
	old := snapshot.Entries[:2]
	_, snapshot.State = protocol.NextEntry(snapshot.State, nil, n.now.UnixMilli())
	snapshot.Entries, snapshot.KeysFrom = nil, 3
	require.NoError(t, n.Install(demo, snapshot))

	require.NoError(t, n.update(demo, durably, func(c *change) error { return c.trim(old) }))
	_, _, err := n.view(demo).Keyed("first")
	require.ErrorIs(t, err, replica.ErrShortHistory)
}

// The release of level 8 knows of no such record, so its trim leaves it.
func TestARecordOfAShortHistoryThatOutlivesATrimLosesNoKey(t *testing.T) {
	n := withOldAndYoungKeys(t)
	require.NoError(t, n.trim(demo))
	for age, unused := range map[time.Duration]error{0: replica.ErrShortHistory, 2 * minHistory: nil} {
		require.NoError(t, n.update(demo, durably, func(c *change) error {
			c.batch.Put(c.r.keys.Part(db.KeysFromPart), &db.StoredKeysFrom{Position: 1, TimeMs: n.now.Add(-age).UnixMilli()})
			return nil
		}))
		n.restart()
		_, position, err := n.view(demo).Keyed("first")
		require.NoError(t, err)
		require.EqualValues(t, 3, position)
		_, _, err = n.view(demo).Keyed("unused")
		require.ErrorIs(t, err, unused)
		require.LessOrEqual(t, must(n.view(demo).KeysFrom()), position, "a copy must reach back to the key")
	}
}
